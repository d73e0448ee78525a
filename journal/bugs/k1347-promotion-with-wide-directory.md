# K1347: a promotion blocked its mount for a time that was quadratic in a directory's width

**Found by** an independent test of the clients (model-run). It was a regression of [K735's fix](k735-unfreed-files.md), and no release had it.

**Symptom.** A reader had looked up a file in each of 80,000 subdirectories of one directory, and the writer deleted those files. After a promotion, the first write took 20 s and 30 s.

**Cause.** The loop thread built a path for each outdated name, and each time searched the ancestors' entries linearly.

**Fix.** That pass indexes each ancestor's entries once. The finder's reproduction then took 0.5 s, in one run.

**Cost.** That index, for the duration of the pass.

**Test.** `test_promotion_searches_wide_directory_for_each_deleted_file` bounds the promotion's user CPU time at 2 s. It took 3.7 s without the fix, and 0.2 s with it.
