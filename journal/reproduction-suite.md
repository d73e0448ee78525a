# The suite of reproductions

## Problem

Independent tests of real processes (model-run) left 152 scripts on a dozen harness modules. An error of a harness
exited with the same status as the bug, several scripts could leave mounts and loop devices, and CI ran none of them.

## Design

| Question | Choice | Reason |
| --- | --- | --- |
| What counts as the bug | Only `BugReproduced`, from `check_outcome` | A failed set-up step or a timeout must not pass for an open bug |
| Isolation | Mount, network and PID namespaces, whose first process forks the test | That process can clean up after a test that is blocked in the kernel, and the namespaces own every mount and file |
| Parallelism | A pool in `conftest.py`, longest test first | Each test is a process anyway. pytest-xdist hands each worker consecutive tests, so one worker would get the longest ones |
| Release 0.1.0 | Stored directories (K50, K51, K161, K201, K292) | They need no second build. Seven tests once needed one, so CI skipped them. Three now start from a stored cluster. The four of K111, K158, K165 and K194 tested only a cluster with programs of 0.1.0, and went with the support for those |
| etcd 3.4.16 (K83) | A proxy that returns the error which that version was seen to return | Debian 12 has 3.4.23 |

With 24 tests at once on 32 cores, beside other work at a load average of 100, 223 tests took 372 s.

## What went wrong

- All sandboxes first shared the runner's process group. When that group was orphaned while one test had paused a node,
  the kernel sent `SIGHUP`, and that node stopped. Each sandbox now has its own session.
- `pytest --jobs 25 DIRECTORY` took `25` for the path, loaded no `conftest.py`, and so refused the option.
- The first test of K38 passed although every thread had reached its limit of connections. It showed the bug once the
  attacker kept taking the slots that became free.

## What the suite does not show

- K40 is a rate on 600 machines, and has no test.
- K28's test has not shown a stall, so it only watches for one.
- `test_killed_mount_never_exits` and `test_killed_watchdog_hangs_mount` (K33) passed on 282ee11 under Linux 7.3, as did
  the scripts from which they came. A pass there proves no fix.

**A write succeeded after `SIGSTOP` to both backups.** One run of K71's test failed in its setup. Threads continue until the one that takes the signal is
scheduled: a write right after `kill` succeeded in 11 of 693 attempts, and in 0 of 692 after a wait for the stopped state. Four tests now wait for it.

**K83's hung follower does not always stall the cluster.** One run had no stall, on the same product code as four that had one, so its mark is `sometimes`. The
test is unchanged. The probable reason, not confirmed, is which etcd member the last leader uses.

## Fixed sleeps

The tests outside the mount's had 340 sleeps. About 90 waited for a state, mostly for a checkpoint. On a busy machine the fault could then come too early, and the test would pass
without reaching its bug. They now use `testbed/conditions.py`, which reads the metrics. The others stay: the length of a fault, a period in which nothing may go wrong,
the pace of a load, or a timer of the product that no report shows, such as the delay before a node saves its records.

No metric says that a checkpoint has ended. So a test waits until each log holds no more than its snapshots, and then until the nodes have written nothing for 0.5 s.
`cleat inspect` would be exact, but needs a stopped node.

The slowest tests mostly wait for the product's own timeouts and rate limits, so shortening them would weaken them. Two waited for nothing:
K139's for a read whose result it ignored (93 s, now 43 s), and K221's for a reserve that was already empty (63 s, now 32 s).

## Expected failures that could pass

22 expected failures were once marked `sometimes`, so they passed whether or not their bug showed. Two of those tests had stopped failing, and the mark would have hidden a regression.
The mark is gone. A bug that needs exact timing is now a scenario in the simulator, and a latency is a row of the benchmarks.

The simulator's expected failures and the scheduler's mutations each had one seed, which any change could make pass. That seed is now only the first of a search for the same violation.
Without it, K24's read flood was found after 59 seeds, and `schedule_without_priority` after 12. `check_mutations.sh` already searched: its 43 mutations were all caught by seed 388, of 5,000.
