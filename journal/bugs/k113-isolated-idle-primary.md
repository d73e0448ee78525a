# K113: An isolated idle primary kept its lease

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** With one backup cut off from the controllers, a primary that reached only the controllers was never replaced.

**Cause.** `GetGrantStatus` needs both backups' withdrawals or an expired lease. Only one withdrawal arrives, and `RenewLease` continues. The primary
releases its epoch only on a request, and none reaches it.

**Fix.** The primary itself reports that it hears neither backup. The controller then asks it for a planned handover, so no rule for takeovers changes.

**Cost.** None. The handover waits until the cut-off backup counts as down, for up to 3 s.

**Tests.** `PartialPartitionTest.IdlePrimaryThatReachesOnlyTheControllersIsReplaced`, `test_isolated_idle_primary_is_never_replaced`.
