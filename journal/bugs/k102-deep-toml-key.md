# K102: a deeply dotted key crashed the program

**Found by** an independent test of bad input (model-run).

**Symptom.** A key of 200,000 parts gave `SIGSEGV`, also in an application that called `cleat_connect`.

**Cause.** toml++ limits nested values, but not dotted keys, and recurses over the tables.

**Fix.** A file with over 4,096 dots is refused before it is parsed. A limit for each key would need a second parser for quoted keys, and nested inline tables would multiply it.

**Cost.** None for a real configuration, which has tens of dots.

**Tests.** `test_deep_toml_key_crashes` fails without the fix. `ConfigTableTest.DeeplyDottedKeyIsRefused` checks both sides of the limit.
