# K164: a member in a crash loop blocked every grant

**Found by** an independent test of recorded histories (model-run).

**Symptom.** One member died after each registration, and another restarted once. The two healthy members got no primary.

**Cause.** [K2's](k2-undetected-rollback.md) wait of 3 s for a starting member began again at each of its registrations.

**Fix.** It counts from the first registration since the node's last heartbeat. It costs nothing.

**Test.** `DiskHistoryTest.MemberThatCrashesAfterEachRegistrationDelaysOneGrantOnly`.

The [witness](k2-undetected-rollback.md#the-witness) has since replaced that wait. The test is now `MemberThatCrashesAfterEachRegistrationDelaysNoGrant`.
