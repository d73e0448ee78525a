"""A refused import beside a running one."""

import subprocess
import time

from harness.command import CLEAT
from testbed.client import write_and_close
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.timing import poll_until

END_RECORD_SIZE = 28


def export_snapshot(cluster, name, *flags):
    path = cluster.root / f"{name}.cleat"
    write_and_close({0: name})
    cluster.run("snapshot", "create", "db", name)
    cluster.run("snapshot", "export", f"db@{name}", path, *flags)
    return path


def test_refused_import_ends_running_import_after_election():
    """K950: the import of `tuesday` runs. The leading controller is restarted, and the import of
    `wednesday`, whose base does not exist yet, is refused just then. Control: no restart."""
    cluster = start_cluster("--controllers", "3")
    cluster.create_volume()
    monday = export_snapshot(cluster, "monday")
    tuesday = export_snapshot(cluster, "tuesday", "--since", "monday")
    wednesday = export_snapshot(cluster, "wednesday", "--since", "tuesday")
    cluster.run("snapshot", "import", monday, "restored")
    leader = cluster.get_leader()
    importer = cluster.spawn_process(CLEAT, "snapshot", "import", "-", "restored",
                                     stdin=subprocess.PIPE)
    importer.stdin.write(tuesday.read_bytes()[:-END_RECORD_SIZE])
    importer.stdin.flush()
    assert poll_until(
        lambda: "unfinished-import" in cluster.run("snapshot", "list", "restored").stdout)
    time.sleep(1)
    if not IS_CONTROL:
        cluster.stop_node(leader)
    refusal = cluster.run("snapshot", "import", wednesday, "restored", check=False)
    assert refusal.returncode == 1, get_output(refusal)
    log_step(get_output(refusal))
    importer.communicate(tuesday.read_bytes()[-END_RECORD_SIZE:], timeout=90)
    check_outcome(importer.returncode == 0,
                  f"""expected the running import to succeed; got status {importer.returncode}:
                  {importer.get_last_log_line()}. The refused one said: {get_output(refusal)}""")
