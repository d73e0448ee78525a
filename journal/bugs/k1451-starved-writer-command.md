# K1451: refused commands starved a writer's command

**Found by** an independent test of the controller's fixes (model-run), on real processes. No release had it.

**How it showed.** `snapshot create` with a writer's credential and a round trip of 300 ms failed after 30 s, beside two loops of an administrator's refused command on that volume.

**Cause.** The fix of [K1366](k1366-killed-command-of-writer.md) refused a writer's attempt after any later attempt of an administrator, or any later open. Nothing yielded to its next attempt.

**Fix.** That fix is undone. Ignoring only refused commands was rejected: successful ones would still starve the writer.

**Cost.** All of K1366 is open again. It takes a killed command whose request is delayed.

**Test.** `test_refused_commands_starve_writer_command` fails without the fix.
