# K942: a refused `rename` of a directory blocked a reader for 60 s

**Found by** an independent test of the clients (model-run). K730's fix covered only files.

**Symptom.** After the writer had moved a directory and changed its mode, a `rename` of it on a reader blocked for 59 s, and so did opens of other files.

**Cause.** The caller locks both parents and then asks for the directory's attributes. The child of that reload looks up the directory's earlier names, and so waits for those locks, twice for 30 s. The names were kept even after a reload had succeeded.

**Fix.** A reload that succeeds drops the earlier names. A child is given up once it has waited 1 s for a lock while the cluster answers, and the caller's own reply then does the reload.

**K1132.** The first such call still delayed the reader's opens of files that had grown, by 2.4 s: a raise of a size waited for any reload, and this one takes two timeouts.
A notification makes the kernel discard only its own inode's replies, and no directory gets one. So a directory's reload now excludes only other reloads.

**Left.** A call that needs a reload of its own still waits. A shorter timeout would give up children that wait behind an ordinary lookup, and so give `ESTALE`. Concurrent reloads were not built: they need state for each child, in the code whose races have given stale sizes and modes.

**Tests.** `test_refused_rename_deadlocks_reader` and `test_refused_rename_delays_other_opens`, whose variant `append` fails without K1132's fix. With it, the longest read of 20 runs on a busy machine took 42 ms. The variant `chmod` is an expected failure.
That mark is `intermittent`, because a read of the changed file must start during the reload, and nothing orders the two: an `fsync` of 2 s on the writer would make it miss.
