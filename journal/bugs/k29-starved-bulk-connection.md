# K29: writers on a saturated link caused handovers

**Found by** an independent test of [K86's fix](k86-slow-requests.md) (model-run).

**Symptom.** Ten writers of 32 MiB on one link of 50 Mbit/s caused 3 to 13 handovers.

**Cause.** The link's queue holds four large packets, so some connections lost every retransmission for over 2 s. TCP then ended them, after up to 37 s of
transfer, and the client reported the primary. Starved and cut-off connections look alike.

**Fix.** A stalled bulk request makes the client probe the same server on the foreground connection. While that answers, the request may pause for 8 s. TCP allows as much
on a connection that has carried a client's bulk frame. A server that is cut off or hung is still reported after 2 s.

**Rejected.** A longer timeout for all requests delays every handover. The progress of the client's other connections proves nothing, since the writers can be separate processes.

**Cost.** If a path passes only small packets and a chunk's oldest request is over 128 KiB, the handover takes 8 s instead of 2. After a partition of under 8 s, a
bulk transfer can wait 3 s for its next retransmission.

**Test.** `test_writers_exceed_receive_memory[slow]`.
