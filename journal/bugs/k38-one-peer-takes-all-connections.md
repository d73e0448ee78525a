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
