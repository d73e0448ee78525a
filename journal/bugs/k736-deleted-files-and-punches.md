# K736: deleted open files after an election, the 65th reader, and partial punches (partly fixed)

**Found by** independent tests of the mount (model-run).

**Symptom.** A reader that was paused for 23 s across an election lost a deleted open file, although the manual gives it 30 s.

**Cause.** A new leader called its list of readers complete after 15 s.

**Fix.** It waits for a state's whole lifetime, 30 s. The test is `test_new_leader_forgets_deleted_file_of_paused_reader`.

**Cost.** After an election, deleted files keep their space for 15 s longer, and a new mount writes through for as long.

**Open.** No fix was built for these two:

- A punch in a series only discards, with one request for each extent. Unmapping at once costs an entry with all of the file's later extents, for each punch. The two partial units at its ends would also need a copy, which a full file system cannot make.
- The leader lists 64 readers of a volume. A higher limit only moves the bug, and refusing a further mount would end uses that work.
