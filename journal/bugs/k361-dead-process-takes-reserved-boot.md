# K361: a dead process's registration excluded its successor

**Found by** the simulator: seed 34409 of commit 1d2cdb5.

**Symptom.** A node erased its damaged store with the leader's permission, and was then refused as a foreign directory.

**Cause.** A new leader delays registrations for 1.2 s. It held one of a process that had died since, and one of its successor. It told the successor to reset the disk,
and reserved the next boot count for it. The dead process then registered with that count, which ended the reservation.

**Fix.** The leader refuses a registration that arrived before the node's last reset. A live sender repeats it.

**Second fix.** A request that the network delivered only after the reset still ended the reservation. The reserved boot count now exceeds the directory's own. A damaged identity file does not have the dead process's count, so after a reset the leader also
asks any other process on the old disk to raise its boot count first, which only a live one can do.

**Limit.** With a damaged identity file, a change of leader between the reset and the late request still ends the reservation, by reading (K1007). `cleat status` then gives `cleat node replace-disk`.

**Tests.** `DamagedStoreTest.RegistrationOfDeadProcessDoesNotExcludeItsSuccessor` and `RegistrationThatArrivesAfterTheResetDoesNotExcludeTheNode`.
