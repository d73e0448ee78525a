# A stall of 32 s beside a partition (K490)

## Questions for separate machines

1. Thirty machines: where do the writes wait, and which of two changes to the congestion window ends that? One machine did not reproduce it:
   four throttled chunkservers either stalled for 0.5 s, or were overloaded without any fault. The barrier delay needs 24 peers as well.
