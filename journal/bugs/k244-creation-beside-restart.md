# K244: a creation failed beside a restart

**Found by** the setup of earlier reproduction scripts, on a busy machine: 9 of 40 runs.

**Symptom.** On three racks, `volume create` was refused while a chunkserver restarted, although a cluster without volumes reported itself healthy.

**Fix.** For 3 s after a node goes down, the lack of a rack is an error that the command retries. A resize has the same check.

**Cost.** A true refusal can take 3 s.

**Test.** `AdminTest.CreationWaitsOnlyForABriefRestart`.
