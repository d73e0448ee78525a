# K370: a chunkserver without relays divided by zero

**Found by** the long outside check, seed 1. A chunkserver that was cut off, with a slow clock, ended with `SIGFPE`. The code was that of 0.2.0.

**Cause.** `StartupRelayChannel` tries its peers until a deadline, and divides its delay by their number. With no peer, it relied on a deadline of
"now" having passed at the next reading. The check's clock shim rounds its correction to microseconds, so a slow clock can go back by under 1 µs.

**Fix.** The channel makes no attempt without a peer. The shim is unchanged, since it tests that assumption elsewhere too.

**Test.** The same run. The simulator's clocks never go back, so there is no deterministic one.
