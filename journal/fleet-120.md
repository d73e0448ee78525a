# The fleet at 120 machines

**Choice: no run of 600, because 120 machines have no CPU to spare at the target rate.** [Scale](../docs/scale.md) has the published figures.

## Questions for separate machines

1. Does 2,000 writes/s hold on 120 machines, with CPU to spare for 600? A client waits for the slowest of its machines, so thirty cannot tell.
2. It does not. Which rate holds for five minutes and through the faults, on the code of the release?

## The first run

With the [fix of K490](fleet-stall.md) and the later barriers, 120 machines completed 203,000 of 240,000 writes/s over seven minutes. The median machine was busy for 2.1 of its three cores, and lost 0.3 to steal time.
The steady p50 was 89 ms, and the p99 271 s: a few clients never drained their backlog. No request failed, no read was wrong, no lease was lost, and the histories' longest stall was 2.3 s.

The floor of that run is void. I left 25 s for creating the volumes, and some relays started late. That also delayed the load by up to 33 s.
