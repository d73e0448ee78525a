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
| **A write waits for the unread requests of closed connections** | Chosen. It costs one `poll` of all connections for each write, and none with one connection ([measurements](front-ends.md)) |

`POLLRDHUP` is not enough for TCP: the FIN of a closed socket waits behind the data that the server does not read.
A closed socket answers data with a reset, so a reply that is acknowledged (`SIOCOUTQ` is 0) shows that the client exists.

The first fix waited for that only after the memory limit, where a reply has just been sent. A paused server and a paced
sender both hid a hangup without it, and the old write won. In those cases no reply is outstanding, and NBD has no ping.

| Option | Result |
| --- | --- |
| TCP keepalive | Rejected. The kernel acknowledges it for a closed socket too |
| Check before every write that another connection has overtaken | Rejected. Each would wait for a delayed ACK, up to 40 ms, with any client that has several connections |
| **Send the first byte of the next reply early, after a new connection or a stall of 50 ms** | Chosen. All replies share that byte, if the next one is structured whenever those were negotiated. The cost was not measured |

`tcpi_last_data_recv` tells stalled input from an idle client, also after `SIGSTOP`. A write that the network delays still cannot be
told from a new one if the successor's connection is older, since NBD has no client identity or sequence number.

## Other front ends

| Front end | Finding |
| --- | --- |
| C API | A timed-out write keeps its position in the order, a write that timed out in the queue is never sent, and a close cancels the queue. The next writer's open fences what was already sent |
| Mount | It ignores `FUSE_INTERRUPT`, so the kernel keeps a killed caller waiting until its request is answered |
| Admin API | A command that timed out can still take effect. A late `volume delete` could have deleted a later volume of the same name, so it now carries the volume's ID |
