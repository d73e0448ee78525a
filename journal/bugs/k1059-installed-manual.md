# K1059: the installed manual had dead links, and the program reported the last release's version

**Found by** reading the package's file list (model-run).

**How it showed.** The package held `docs/` without the README, so it lacked the known issues, and about 50 links led nowhere. `cleat --version` and the package still said 0.3.0, so neither `apt` nor the metrics could tell an upgraded node from an old one.

**Cause.** The manual links to pages beside the source, and was installed without its directory level.

**Fix.** The package keeps the repository's paths for all Markdown pages and for the files that the manual links to. The version is 0.4.0.
CMake's version file accepted only the same minor version, so that change would have broken `find_package(cleat 0.3)`. It now accepts the same major version, since the library's ABI is unchanged.

**Cost.** The package holds about 3 MB more text. Links from the journal and the rule files to source code are still dead in it.

**Tests.** `test_installed_manual_has_valid_links` and `test_project_that_requires_the_last_release_finds_this_one`. Each fails with the earlier `cmake/packaging.cmake`.
