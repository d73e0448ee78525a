# K821: A full import that was killed early left a volume of zeros that opened

**Found by** an independent test of the operator's tools (model-run). A review of the design had inferred it.

**Cause.** The creation of the volume and that of its guard were separate requests.

**Fix.** The creation marks the volume as an import's target, and only an import can open it until then. That came with the controller's check of the guard (K665 to K667).

**Cost.** None.

**Test.** `test_killed_import_leaves_unguarded_volume`.
