# Requests that outlive an NBD connection

## Problem

A client was killed during an outage with over 65 MiB queued. Its connection was at the memory limit, so its
last write was still unread. A new client's write to the same block was acknowledged, and the old one then overwrote it.

## Options

| Option | Result |
| --- | --- |
| Drop unread requests at a hangup | Rejected. `NBD_CMD_DISC` may follow them, and the specification then requires that they are handled. A half-close after it is normal |
| A new connection waits until the older ones have no unread input | Rejected. A live client that reads no replies would block every writer, and a client that retries on an existing connection is not covered |
| Read a closed connection to its end at once | Rejected. A 28-byte request can need 32 MiB |
| **A write waits for the unread requests of closed connections** | Chosen. It costs one `poll` for each other connection, and none with one connection. The cost was not measured |

`POLLRDHUP` is not enough for TCP: the FIN of a closed socket waits behind the data that the server does not read.
NBD has no ping, but a connection resumes from the memory limit only after it has sent a reply, and a closed socket
answers data with a reset. So the next write waits until the reply is acknowledged (`SIOCOUTQ` is 0), and a reset
drops the remaining input.

A write that the network delays cannot be told from a new one, since NBD has no client identity or sequence number.

## Other front ends

| Front end | Finding |
| --- | --- |
| C API | A timed-out write keeps its position in the order, a write that timed out in the queue is never sent, and a close cancels the queue. The next writer's open fences what was already sent |
| Mount | It ignores `FUSE_INTERRUPT`, so the kernel keeps a killed caller waiting until its request is answered |
| Admin API | A command that timed out can still take effect. A late `volume delete` could have deleted a later volume of the same name, so it now carries the volume's ID |
