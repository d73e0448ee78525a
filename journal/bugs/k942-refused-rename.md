# K942: a refused `rename` of a directory blocked a reader for 60 s

**Found by** an independent test of the clients (model-run). K730's fix covered only files.

**Symptom.** After the writer had moved a directory and changed its mode, a `rename` of it on a reader blocked for 59 s, and so did opens of other files.

**Cause.** The caller locks both parents and then asks for the directory's attributes. The child of that reload looks up the directory's earlier names, and so waits for those locks, twice for 30 s. The names were kept even after a reload had succeeded.

**Fix.** A reload that succeeds drops the earlier names. A child is given up once it has waited 1 s for a lock while the cluster answers, and the caller's own reply then does the reload.

**Left (K1132).** The first such call still delays the reader's opens of files that have grown, by 2.4 s in one run. A raise of a size waits for any reload, and this one takes two timeouts.
No fix was built. A shorter timeout would give up children that wait behind an ordinary lookup, and so give `ESTALE`. Raising sizes beside the reload of another inode needs a lock for each inode, in the code whose races have given stale sizes and modes.

**Tests.** `test_refused_rename_deadlocks_reader`, and the expected failure `test_refused_rename_delays_other_opens`. The latter showed a delay of 2.4 s in 10 of 10 runs on a busy machine.
Its mark is `intermittent`, because a read of the grown file must start during the reload, and nothing orders the two: an `fsync` of 2 s on the writer would make it miss.
