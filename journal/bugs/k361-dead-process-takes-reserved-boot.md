# K361: a dead process's registration excluded its successor

**Found by** the simulator: seed 34409 of commit 1d2cdb5.

**Symptom.** A node erased its damaged store with the leader's permission, and was then refused as a foreign directory.

**Cause.** A new leader delays registrations for 1.2 s. It held one of a process that had died since, and one of its successor. It told the successor to reset the disk,
and reserved the next boot count for it. The dead process then registered with that count, which ended the reservation.

**Fix.** The leader refuses a registration that arrived before the node's last reset. A live sender repeats it.

**Second fix.** A request that the network delivered only after the reset still ended the reservation. The reserved boot count now exceeds the directory's own. A damaged identity file does not have the dead process's count, so after a reset the leader also
asks any other process on the old disk to raise its boot count first, which only a live one can do.

**Third fix (K1007).** The leader kept that reset only in memory, so a late request to its successor still ended the reservation. It is now in the node's record before the node hears of it, which costs one transaction for each such reset.

**Tests.** `DamagedStoreTest.RegistrationOfDeadProcessDoesNotExcludeItsSuccessor`, `RegistrationThatArrivesAfterTheResetDoesNotExcludeTheNode` and `LateRegistrationAtNewLeaderDoesNotExcludeDirectoryWithDamagedIdentity`.
