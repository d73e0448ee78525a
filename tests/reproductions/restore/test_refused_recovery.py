"""A forced recovery that fails after its first step."""

import signal
import time

from testbed.client import Volume, describe_page, write_and_close
from testbed.cluster import start_cluster
from testbed.disks import FaultyDisk
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.processes import get_output
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE


def test_refused_recovery_deletes_snapshot():
    """K954: two members are taken for lost, and the outdated survivor's disk hangs as the forced
    recovery starts. The command is refused. The two members then return with every write.
    Control: the survivor is stopped instead, which also refuses the command."""
    cluster = start_cluster("--controllers", "1", "--lease-duration", "3s",
                            "--balance-interval", "1h")
    survivor, *absent_names = cluster.list_names("chunkserver")
    disk = FaultyDisk(cluster, survivor)
    cluster.wait_until_healthy()
    cluster.create_volume()
    write_and_close({0: "old"})
    for name in absent_names:
        cluster.add_chunkserver(cluster.get_node(name).rack)
    cluster.stop_node(survivor)
    write_and_close({0: "new"})
    cluster.run("snapshot", "create", "db", "tuesday")
    cluster.kill_nodes(absent_names)
    cluster.start_node(survivor)
    for name in absent_names:
        cluster.run("node", "remove", name, "--no-wait")
    time.sleep(4)
    if IS_CONTROL:
        cluster.kill_node(survivor)
    else:
        disk.server.send_signal(signal.SIGSTOP)
    recovery = cluster.run("volume", "force-recover", "db", "--accept-data-loss", check=False)
    log_step(get_output(recovery))
    disk.server.send_signal(signal.SIGCONT)
    assert recovery.returncode == 1
    cluster.try_start_nodes([*absent_names, *([survivor] if IS_CONTROL else [])])
    assert poll_until(cluster.is_healthy), cluster.get_status_text()
    assert describe_page(Volume().read_range(0, PAGE_SIZE)[1]) == "'new'"
    names = [entry["name"] for entry in cluster.get_report("snapshot", "list", "db")["snapshots"]]
    check_outcome(names == ["tuesday"], f"""expected snapshot tuesday to survive the refusal
                  '{get_output(recovery)}'; got the snapshots {names}""")
