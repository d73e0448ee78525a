# K330: a damaged store was erased just after another member had died

**Found by** a unit test, once another change let a node reach the leader a little sooner.

**Cause.** A dead member counts as in sync for up to 3 s, and the permission to erase relied on that.

**Fix.** Each other member must have been heard after the request. A registration already asks them for log positions, so that costs no message.

**Limit.** A member can still die just after it has answered. It was in sync then, so its disk has the data.

**Test.** `RepairTest.DamagedDirectoryIsKeptIfAnotherMemberHasJustDied`.
