"""Clusters whose stored state an earlier release wrote."""

import json
import re
from pathlib import Path

from harness.command import Argument
from harness.stored_cluster import replace_stored_state, write_metadata
from testbed.cluster import Cluster, start_cluster
from testbed.open_bugs import SUITE_DIRECTORY


def get_fixture_path(name: str) -> Path:
    return SUITE_DIRECTORY / "fixtures" / f"{name}.tar.xz"


def load_fixture(name: str, *flags: Argument) -> Cluster:
    """Return a cluster with the state of fixture `name`, in which only etcd runs."""
    cluster = start_cluster("--plaintext", "--controllers", "1", *flags)
    contents = cluster.root / "contents"
    contents.mkdir()
    replace_stored_state(cluster, get_fixture_path(name), contents)
    write_metadata(cluster, json.loads((contents / "etcd.json").read_text()))
    # The fixture has another cluster ID, and its release wrote none into the configuration.
    cluster.config.write_text(re.sub(r"(?m)^cluster_id = .*", "", cluster.config.read_text()))
    return cluster
