# K361: a dead process's registration excluded its successor

**Found by** the simulator: seed 34409 of commit 1d2cdb5.

**Symptom.** A node erased its damaged store with the leader's permission, and was then refused as a foreign directory.

**Cause.** A new leader delays registrations for 1.2 s. It held one of a process that had died since, and one of its successor. It told the successor to reset the disk,
and reserved the next boot count for it. The dead process then registered with that count, which ended the reservation.

**Fix.** The leader refuses a registration that arrived before the node's last reset. A live sender repeats it.

**Rejected.** Reserving the successor's own boot count. A damaged or rolled-back identity file does not have the dead process's count.

**Limit.** A request that the network delivers only after the reset, and before the new disk has registered, still ends the reservation. `cleat status` then gives `cleat node replace-disk`.

**Test.** `DamagedStoreTest.RegistrationOfDeadProcessDoesNotExcludeItsSuccessor`.
