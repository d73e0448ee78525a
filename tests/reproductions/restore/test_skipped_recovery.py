"""`volume force-recover` lists the chunks in one request, and recovers them in a second."""

import fcntl
import os
import signal

from harness.command import CLEAT
from testbed.client import Volume, write_and_close
from testbed.cluster import start_cluster
from testbed.conditions import wait_until_ready
from testbed.outcome import IS_CONTROL, check_outcome, log_step
from testbed.timing import poll_until
from testbed.units import PAGE_SIZE


def test_forced_recovery_reports_success_without_effect():
    """K1322: two disks are replaced. One of those nodes restarts between the two requests of the
    forced recovery. Control: the command is delayed there too, but the node keeps running."""
    cluster = start_cluster("--controllers", "1", "--chunkservers", "4", "--racks", "4",
                            "--lease-duration", "3s")
    cluster.create_volume("db")
    write_and_close({0: "data"})
    cluster.wait_until_healthy()
    cluster.kill_nodes(lost_names := cluster.get_backups())
    for name in lost_names:
        cluster.replace_disk(name)
        cluster.start_node(name)
    assert poll_until(lambda: "SOURCE" in cluster.run("volume", "force-recover", "db",
                                                      check=False).stdout)
    # The command opens this file between its requests. A file lease delays that open.
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    descriptor = os.open(f"{cluster.config}.recovery", os.O_RDWR | os.O_CREAT)
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    command = cluster.spawn_process(CLEAT, "volume", "force-recover", "db", "--accept-data-loss")
    assert poll_until(lambda: fcntl.fcntl(descriptor, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
    if not IS_CONTROL:
        cluster.kill_node(lost_names[0])
        assert poll_until(lambda: cluster.get_node_states()[lost_names[0]]["state"] == "down")
    os.close(descriptor)
    exit_status = command.wait(90)
    log_step(exit_status, command.read_log())
    if not IS_CONTROL:
        cluster.start_node(lost_names[0])
        wait_until_ready(cluster, lost_names[0])
    if exit_status != 0:
        assert not IS_CONTROL and "were not recovered" in command.read_log()
        assert "being rebuilt" not in command.read_log()
        assert poll_until(lambda: cluster.run("volume", "force-recover", "db", "--accept-data-loss",
                                              check=False).returncode == 0)
    status = Volume(timeout_s=20).read_range(0, PAGE_SIZE)[0]
    check_outcome(status == "ok", f"""expected a readable volume after `force-recover` has printed
                  '{command.get_last_log_line()}'; got {status}. {cluster.get_status_text()}""")
