# One peer could take all connections

**Found by** the project's manual, which listed it as a limit.

**Symptom.** A reader's credential opened 8,192 connections to each chunkserver, and the administrator could no longer write. A peer without
any credential could claim to be a daemon in its preamble, and fill the daemons' handshake queue.

**Cause.** Both limits refused whoever came last.

**Fix.** At a limit, the largest holder loses instead: the credential with the most connections, or the source address with the most queued
handshakes. Source addresses also take turns in each queue.

**Options not taken.** A fixed quota for each credential would refuse a fleet that shares one while connections are free. Giving the daemons'
queue only to addresses that have authenticated as daemons fails just after a restart, when it is needed.

**Left.** Connections that never send a preamble still delay new ones, and so do floods from many addresses.

**Cost.** One hash table entry for each inbound connection.

**Tests.** `TransportLimitsTest.CredentialWithEveryConnectionLosesOneToAnother` and `DaemonDoesNotQueueBehindAHostThatClaimsToBeOne`.

## Silent connections

The listener accepted nothing while 1,024 connections lacked a preamble, until the oldest had waited for 1 s. It now closes the oldest at once.
Accepting and closing 3,500 still took 0.2 to 0.3 s on a busy machine, so `TCP_DEFER_ACCEPT` also keeps them in the kernel until their first byte, or for 3 s.
`test_silent_connections_delay_a_handshake` and `TransportLimitsTest.IncompletePreamblesDoNotDelayAnother` show it. The silent client of `OldestHandshakeIsDroppedAtTheHandshakeLimit` now sends one byte, to be accepted.

**Cost.** A silent connection is closed 3 s later. A client whose preamble is incomplete while 1,024 others become so has to connect again.

**Still open** (`test_stalled_handshakes_delay_another`). The same rule does not suit the TLS handshake. Before it ends, a peer that stalls equals one of a reconnecting fleet, whose handshakes would evict each other.

## Stalled handshakes of one address

Addresses took turns in the queue, but not for the slots, so each connection of any other address still waited up to 1 s for a stalled handshake to expire.
An address with over a quarter of the slots now loses its oldest at once to one with under half as many. `TransportLimitsTest.StalledHandshakesOfOneHostDelayNoOther` shows it.

**Cost.** A host with over 256 honest handshakes in progress on one thread may have to repeat some.

**Still open.** The reproduction's connections all have one address, and it still fails, with 1.7 s. Nothing that a server sees before the certificate tells them apart: a stalling peer can replay a ClientHello.
