#!/usr/bin/python3
"""Writes fixtures/upgraded-pages.tar.xz, with release 0.3.0 (commit c03c3123). Never regenerate
it. It is `checkpointed-pages` after that release has upgraded its images and verified them.

Usage: CLEAT_BUILD_DIRECTORY=BUILD_OF_RELEASE PYTHONPATH=tests/integration SCRIPT
"""

import shutil
import time

from harness.stored_cluster import save_archive
from testbed.cluster import CHUNKSERVERS
from testbed.fixtures import get_fixture_path, load_fixture
from testbed.timing import poll_until


def main() -> None:
    cluster = load_fixture("checkpointed-pages", "--log-size", "16MiB")
    try:
        for name in ("controller-1", *CHUNKSERVERS):
            cluster.start_node(name)
        cluster.wait_until_healthy()
        assert poll_until(lambda: cluster.count_log_lines("the images are upgraded") == 3)
        cluster.verify_volume()
        time.sleep(3)  # The release saves the time of the scrub in the background.
        cluster.stop_nodes(CHUNKSERVERS)
        contents = cluster.root / "upgraded"
        contents.mkdir()
        save_archive(cluster, contents, get_fixture_path("upgraded-pages"))
    finally:
        cluster.stop()
        shutil.rmtree(cluster.root)


if __name__ == "__main__":
    main()
