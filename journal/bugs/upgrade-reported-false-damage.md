# An upgrade from 0.1.0 reported damage that did not exist

**Found by** `bench/upgrade.py` on a busy machine.

**How it showed.** Upgraded primaries logged `unknown method 36`, and status reported chunks with no good copy. No data was affected.

**Cause.** A backup reports its damage in a byte that the previous release left zero. Release 0.1.0 reports its contention there.

**Fix.** The byte counts only from a backup that knows floors, which 0.1.0 does not.

**Cost.** None.

**Tests.** `bench/upgrade.py`, which meets the case only under contention.
