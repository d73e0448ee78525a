# K814: One lost link to the controller leader failed a reader's `O_RDWR` open

**Found by** an independent test of the mount (model-run). The open gave `EROFS` for 13 to 15 s after the cut, although both standbys could relay.

**Cause.** A client starts to use a relay when a call to a controller fails. The calls for the readers' states did not report their failures, so the relay began only with the next report of use.

**Fix.** They report them, as the other callers of the leader do.

**Cost.** None.

**Test.** `test_read_write_open_fails_without_link_to_leader`, for the reader's link and the writer's.
