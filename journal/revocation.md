# Keeping revocations, and retrying rejected certificates

## Problem

- `SocketStream::StartTls` dropped the expiration time that the handshake returns, so an NBD connection
  outlived its client's certificate. Nothing ended it with the server's certificate either: between Cleat's
  processes each side watches the other, but an NBD client checks only in the handshake.
- etcd had the only durable revocation list, and each chunkserver *replaced* its list by the controller's. A
  restore after the loss of etcd so revived every credential that was revoked after the backup.
- Clients had no list, so a revoked server stayed trusted until its certificate expired, for up to 825 days.
- A rejected handshake had the same status code as a server's "permission denied", which is final. One expired
  standby controller stalled all writes, and a mount failed for good when its chunkservers' certificates expired.

## Surviving a restore

Nothing un-revokes a credential, so the list only grows, and the union of any two copies is right. Chunkservers
now save theirs, and the question was how it returns to the controller.

| Option | Result |
| --- | --- |
| Keep a copy beside the authority's key, and send it with the restore | `revoke` and `restore` need only an administrator's credential, and may run on other machines |
| Send the list in every heartbeat that follows a failure | Up to 512 KiB from 600 nodes every 100 ms during an election |
| Send the IDs that the controller's list lacks | An empty etcd refuses heartbeats, so a revoked administrator is accepted until after the restore, and may run it |
| **Send an 8-byte digest; the leader fetches a list whose digest it has not seen** | Chosen. One fetch for each distinct list, and it works before the restore |

The cost is that a chunkserver's credential can now revoke others. It could already destroy any chunk.

## Clients

| Option | Result |
| --- | --- |
| Add the list to the routes | A client asks for routes only when it stalls, and a revoked controller would omit its own ID |
| Poll only while requests are in progress | Keeps an idle client free of timers, but its next request trusts a server that was revoked any time before |
| A call that the controller holds until the list changes | No idle traffic, but one lost message ends the updates without a sign |
| **Poll every controller every 5 s, for the IDs since the last digest** | Chosen. For 5,000 clients, 1,000 small requests a second at each controller |

The test that an idle volume schedules nothing became a test that it schedules only this poll. An open waits for
the lists of a majority, which includes an honest controller if one of three is revoked, and not for a paused one.
The check is at the end of the handshake, because a check of the response would come after the data was sent.

Refusing revoked servers made an outage easier to cause: a revoked or expired leader still held the leader key in etcd, where its
certificate is a different one. It now resigns, and does not campaign until its file is replaced.

## Retrying

Treating only "the server's certificate expired" as transient would leave the same stall for a standby with an old
authority file or a wrong clock, which rejects the *client's* certificate. So every rejected handshake is now
`kPeerRejected` and is retried. A wrong configuration is told apart by its extent: if the handshake with every controller is
rejected before a volume is open, the call fails at once with each cause. A server's own answer, such as "revoked", stays final.

## etcd's connections, and warnings

The controller's connections to etcd are persistent, so they too outlived both certificates. The expiration then struck at the
next reconnection, at any later time. libcurl's `CURLOPT_MAXLIFETIME_CONN` would not end a watch. The client now reads the times
from the connection before each request, and moves the request to a new connection if one has passed.

A warning that is taken from an established connection would remain after the renewal. So each process reports its own files, which
it reads on the connector's thread, and a controller opens a new connection to each etcd member every 5 s. `cleat status` groups the
warnings by kind, because the credentials of `credentials create` all expire in the same second.
