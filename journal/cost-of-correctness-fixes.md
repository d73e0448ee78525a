# What the fixes on the data path cost

The fixes for K3, K7, K17, K45, K46 and K52 add work to each write: sector checksums in the log, a second hash of each block, and a check that a file still has its name.
They were timed together, alternately with `282ee11`, on an idle virtual machine with 32 cores and one disk. Each run used a new `cleat dev up` cluster with defaults, and one volume of 40 GiB:

```sh
cleat bench a --working-set 512MiB --workload database --rate 2000 --duration 10s
cleat bench a --working-set 512MiB --workload t6 --duration 5s
cleat bench a --working-set 512MiB --workload database --rate 500 --duration 5s   # A primary is killed after 2 s
```

| Measure | `282ee11` | `f46b292` |
| --- | --- | --- |
| Small writes in the mix: p50, µs | 514, 496, 502 | 532, 528, 565 |
| p99, ms | 2.0, 2.7, 1.9 | 2.2, 2.0, 2.7 |
| 16 KiB writes/s at depth 64 | 15,839, 14,597, 13,494 | 15,162, 13,646, 15,400 |
| Longest write stall after the kill, ms | 66, 63, 54 | 65, 58, 61 |

The median write takes about 30 µs, or 6%, longer. The other differences are within the spread of the runs. The disk limits this peak, so it says little about the cost in CPU time on faster disks.
