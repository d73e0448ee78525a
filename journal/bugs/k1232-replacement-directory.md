# K1232: a replacement directory refused to rotate its chunkservers' bundles (fixed)

**Found by** an independent test of the operator's tools (model-run). It was a regression of K1190.

**How it showed.** The manual replaces a lost credential directory by writing its ID into a new one, and rotating the bundles inside it. Those of the chunkservers gave "belongs to another cluster".

**Cause.** The check of the ID exempted only the directory's children, and `create` puts these bundles in `chunkservers/`.

**Fix.** It exempts those too. Other subdirectories are not exempt, because one could be another cluster's directory. It has no cost.

**Test.** `test_replacement_directory_rotates_its_bundles`, which fails without the fix.
