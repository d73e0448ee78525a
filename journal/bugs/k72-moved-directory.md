# K72: `..` led to the old parent on a reader

**Found by** an independent test of the mount (model-run).

**Symptom.** After a synced rename of a directory that a reader held, `../name` opened the file in the old parent.

**Cause.** The kernel resolves `..` from its own entries, and FUSE has no notification that moves one.

**Fix.** The kernel asks for a directory's attributes before it leaves it. A reader records the parent of each lookup, and answers
`ESTALE` while the directory has another. `getcwd` sends no request, and still gives the old path.

**Cost.** A process on a reader loses a directory that it holds when the writer moves that to another parent, until something uses
the new path.

**Tests.** `test_reader_resolves_old_parent`.
