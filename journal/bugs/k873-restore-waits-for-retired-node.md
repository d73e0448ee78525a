# K873: a restore waited for an unlisted node whose removal had finished

**Found by** an independent test of the fix of [K640](k640-planned-removal-counts-as-loss.md) (model-run). That fix caused it.

**How it showed.** The backup was taken during a planned removal, and the machine was then retired. The restore accepted a list without it, and the chunk waited until `cleat node remove`.

**Cause.** The check of `--nodes` excused a node that is being removed, whereas the verification now excused only one that is declared lost.

**Fix.** The restore declares such a node lost if the list has neither it nor its chunkserver, as in 0.3.0. The declaration ends if the node runs. This also covers a backup of 0.3.0, which has no such field.

**Cost.** An operator who omits a node that is still being removed, and leaves it stopped, gives up its replicas. The runbook says so. A retired disk of a listed chunkserver is still awaited until `cleat node remove`.

**Tests.** `test_restore_waits_for_retired_node`, with real processes.
