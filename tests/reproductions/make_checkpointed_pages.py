#!/usr/bin/python3
"""Writes fixtures/checkpointed-pages.tar.xz, with release 0.1.0 (commit 9f2d265). Never regenerate
it. Volume `db` has the page "old" at each of OFFSETS, in the images of all three members.

Usage: CLEAT_BUILD_DIRECTORY=BUILD_OF_RELEASE PYTHONPATH=tests/integration SCRIPT
"""

import shutil
import time

from harness.stored_cluster import save_archive
from testbed.client import make_page, write_and_close
from testbed.cluster import CHUNKSERVERS, start_cluster
from testbed.fixtures import get_fixture_path
from testbed.store_files import wait_for_checkpoint
from testbed.units import MIB

OFFSETS = [*range(2 * MIB, 32 * MIB, 2 * MIB), *range(0, 20 * 128 * MIB, 128 * MIB)]


def main() -> None:
    cluster = start_cluster("--plaintext", "--controllers", 1, "--shards", 1, "--log-size", "16MiB",
                            "--lease-duration", "3s")
    try:
        cluster.create_volume()
        cluster.wait_until_healthy()
        write_and_close(dict.fromkeys(OFFSETS, "old"))
        for offset in OFFSETS:
            wait_for_checkpoint(cluster, offset, make_page("old"))
        time.sleep(3)  # The release reports no end of a checkpoint.
        cluster.stop_nodes(CHUNKSERVERS)
        contents = cluster.root / "contents"
        contents.mkdir()
        save_archive(cluster, contents, get_fixture_path("checkpointed-pages"))
    finally:
        cluster.stop()
        shutil.rmtree(cluster.root)


if __name__ == "__main__":
    main()
