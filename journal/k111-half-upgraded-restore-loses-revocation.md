# A half-upgraded cluster loses a revocation with etcd

**Found by** an independent test of the operator's tools (model-run). **Open.**

**Symptom.** With only the controllers, or only the chunkservers, upgraded from 0.1.0, a credential that was revoked after the last backup works
again once etcd is lost and restored.

**Cause.** A chunkserver of 0.1.0 neither stores nor serves its list, and a controller of 0.1.0 asks for none.

**Why it is not fixed.** If only the controllers are upgraded, no upgraded process holds the list once they have restarted. If only the chunkservers are,
they keep it, but the controller cannot take it. Either fix is a change to 0.1.0. The changelog has the upgrade step: back up after each revocation until the upgrade is complete.
