# Two tests failed on a busy machine

Both failed once at a load average of 280, and passed otherwise.

## `io_test` aborted under TSan

The test waited 60 s for a message, and printed no cause. `Connection` also dropped the error of a failed `send`, which the kernel reports only once, and
did not read the socket's error after a hang-up. Every such failure read "the peer closed the connection". It now names the error.

| Attempt to reproduce it | Aborts |
| --- | --- |
| 16 processes on one core of a busy machine | 6, all in `MessagesOfAllSizesAreEchoedIntact`, all with "Connection timed out" |
| 8 processes, each paused for 3 s at random times | 2 before the attempt was ended, with the same error |

`TCP_USER_TIMEOUT` ends a connection whose receiver accepts nothing for 2 s. That is intended, and every caller in the product repeats its messages. The transport's tests
repeat none. The timeout is now one of `TransportLimits`, and those tests use 60 s. The test of the timeout itself keeps 2 s, and now checks the error.
With that, 16 processes on one core all passed.

Repeating the messages in the tests was rejected: it would hide a connection that the transport ends by mistake.

## `test_full_disks_refuse_writes_until_space_returns`

It read the status and 4 MiB, and freed the disks, while a write waited. A write reports `ENOSPC` after 5 s, so the test failed if those steps took longer.
It now waits for that error, reads all that was acknowledged, frees the disks, and requires the client's own retry to apply the write. `WriteOrderTest.WriteSucceedsIfSpaceReturnsWithinFiveSeconds`
checks the other case on a simulated clock.
