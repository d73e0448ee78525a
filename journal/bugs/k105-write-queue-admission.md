# K105: a deep AIO queue hung a full mount

**Found by** an independent test of the connectors (model-run).

**Symptom.** fio with a queue depth of 256 filled the cluster, and the mount answered nothing more. With space left, other files'
commits waited for 240 MiB to drain.

**Cause.** The capacity was tested in one coroutine and used in its caller, which resumes later. One completion therefore admitted
every waiter, each of which had passed the test for space before it waited. The wait for a durable truncation had the same gap.

**Fix.** `Writer::RunDataChange` tests every condition and runs the change without suspending in between. It tests for space again
after each wait.

**Cost.** None measured.

**Tests.** `OneCompletionAdmitsOneWaitingWrite`, `test_deep_aio_queue_hangs_full_mount` and `test_deep_aio_queue_delays_commits`.
