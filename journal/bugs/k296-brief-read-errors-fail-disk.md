# K296: brief read errors take a disk out of service

**Found by** the simulator: seed 71864.

**Symptom.** All reads of three disks failed for a short time. After 0.52 s, one disk counted as failed: `6 consecutive reads failed`.

**Cause.** That node's clock ran five times too fast, so it had measured the usual 2.5 s. No limit is safe against that. The fault was that the
decision was final: the shard stopped until an operator restarted it.

| Option | Result |
| --- | --- |
| A longer limit | The store takes a block for a bad sector after 10 s |
| Restart the node once reads succeed | A daemon with one disk would exit. A restart inside it must first wait for the old shard's writes |
| Only report the disk | It would acknowledge writes that it may never read, and retire its replicas after 10 s |
| Treat it as hung (chosen) | Reads, durable writes and syncs wait until the monitor's read succeeds. Hung disks already return to service |

Only the last was built. The simulator no longer restarts such a node before its final checks.

**Test.** `TransientDriveFaultTest`.
