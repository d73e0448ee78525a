# K119: a start through a peer took over 15 s

**Found by** an independent test (model-run) of [the start through a peer](k119-restart-without-leader.md).

**Symptom.** If the controllers accepted connections and never answered, a write waited for 15.6 s with three of them, and 20.5 s with five.

**Cause.** Each failed relay cost another round of timeouts, and two failed in each start. The leader refused to take the check for a running node from a relay. And the
peers reconnect when they learn of the registration, just when the first heartbeat needs them.

**Fix.** The leader accepts that check. After the registration, the node tries its peers for up to 1 s. It turns to them after at most three controllers.

**Test.** `test_start_through_peer_waits_for_silent_controllers`.
