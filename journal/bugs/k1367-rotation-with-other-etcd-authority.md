# K1367: `rotate` gave a controller an etcd credential that etcd does not trust

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A lost credential directory was replaced as the manual says, with the same external authority. `credentials rotate` of the running controllers' bundles succeeded.
Each controller lost etcd within about 6 s, and after the third, none led.

**Cause.** The new directory has a new etcd authority. `rotate` checked only the origin of the bundle's cluster credential, and then replaced both credentials.

**Fix.** It checks the origin of each credential that it replaces, and refuses before it writes. The manual has the step that installs the new etcd authority. There is no cost.

**K1452, a regression of the first version,** was found by an independent test of the commands' fixes (model-run). The check included the directory ID. A rotated etcd credential keeps the ID that a replacement directory had at first,
so `rotate` refused that directory's own credential. For etcd's authority, the signature now suffices. The test below has that rotation, and fails with the first version.

**Test.** `test_replacement_directory_keeps_a_controllers_etcd_credential` fails without the fix.
