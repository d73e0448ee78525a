"""Ceph RBD on loopback: one monitor, one manager and three BlueStore OSDs.

Authentication and encryption are off, so any local user can reach the cluster while it runs.
"""

import json
import os
import signal
import socket
import subprocess
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from .fio_peer import FioPeer
from .model import BenchmarkError, Fault, Load, RunResult, RunSettings
from .processes import format_arguments, install_packages, run_command, wait_until

OSD_IDS = ("0", "1", "2")
PLACEMENT_GROUP_COUNT = 64
# Space for BlueStore's metadata and for copy-on-write, beyond the image.
OSD_SPARE_MIB = 3072
# These subsystems format debug messages into memory by default, which costs latency.
DEBUG_SUBSYSTEMS = """asok auth bdev bluefs bluestore buffer context crush filer finisher
    heartbeatmap lockdep mon monc ms objclass objecter optracker osd paxos perfcounter rados rbd
    rocksdb throttle timer tp""".split()


def find_free_port() -> int:
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return int(listener.getsockname()[1])


def format_configuration(directory: Path, cluster_id: str, monitor_address: str) -> str:
    debug_levels = "\n".join(f"debug_{name} = 0/0" for name in DEBUG_SUBSYSTEMS)
    return f"""[global]
fsid = {cluster_id}
mon_host = {monitor_address}
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
ms_bind_msgr1 = false
ms_mon_client_mode = crc
auth_client_required = none
auth_cluster_required = none
auth_service_required = none
auth_allow_insecure_global_id_reclaim = false
keyring = {directory}/keyring
run_dir = {directory}
crash_dir = {directory}
admin_socket =
log_file =
mon_cluster_log_to_file = false
osd_pool_default_size = 3
osd_pool_default_min_size = 2
osd_pool_default_pg_autoscale_mode = off
rbd_cache = false
{debug_levels}

[mon]
mon_data = {directory}/mon
mon_data_avail_crit = 1
# These only shorten the start.
mgr_tick_period = 1
mgr_stats_period = 1

[mgr]
mgr_data = {directory}

[osd]
osd_data = {directory}/osd-$id
# The monitor marks an OSD down only after reports from two hosts.
crush_location = root=default host=host-$id
osd_class_update_on_start = false
osd_enable_op_tracker = false
osd_memory_target = {4 << 30}
# A virtual disk often claims to be rotational, which would select slower defaults.
bluestore_debug_enforce_settings = ssd
osd_op_num_shards = 8
osd_op_num_threads_per_shard = 2
osd_recovery_sleep_hdd = 0
osd_recovery_sleep_hybrid = 0
"""


class CephCluster:
    name = "Ceph"

    def __init__(self, directory: Path, settings: RunSettings) -> None:
        self._directory = directory
        self._image_mib = settings.working_set_mib
        self._configuration = directory / "ceph.conf"
        self._daemons: dict[str, subprocess.Popen[bytes]] = {}  # By ID, such as "0" for osd.0.
        self._peer = FioPeer(
            self.name, ["--ioengine=rbd", "--clientname=admin", "--pool=rbd", "--rbdname=bench"],
            lambda: [self._daemons[osd_id].pid for osd_id in OSD_IDS], settings)

    @contextmanager
    def start_cluster(self) -> Iterator["CephCluster"]:
        if set(str(self._directory)) & set("#;$\\\"'\n"):
            raise BenchmarkError(f"ceph.conf cannot express the path {self._directory}")
        install_packages("ceph-common", "ceph-mon", "ceph-mgr", "ceph-osd", "fio")
        self._directory.mkdir()
        # Every Ceph program reads this variable, and so does fio's rbd engine.
        os.environ["CEPH_CONF"] = str(self._configuration)
        try:
            self._create_monitor_and_manager()
            with ThreadPoolExecutor() as executor:
                list(executor.map(self._create_osd, OSD_IDS))
            self._create_image()
            wait_until(self._is_clean, "Ceph's placement groups are clean")
            # The manager loads this module some time after its start.
            wait_until(lambda: "balancer off" in run_command("ceph", "balancer", "--help"),
                       "Ceph's balancer has started")
            run_command("ceph", "balancer", "off")
            yield self
        finally:
            for daemon in self._daemons.values():
                daemon.kill()
                daemon.wait()

    def supports_load(self, load: Load) -> bool:
        return load.runs_on_fio_peers

    def prepare_volumes(self, load: Load) -> None:
        self._peer.prepare_volumes(load)

    def release_volumes(self) -> None:
        """The one image serves every load."""

    def run_load(self, load: Load) -> RunResult:
        # Only now, because the last load needs no recovery.
        if self._daemons[OSD_IDS[0]].poll() is not None:
            self._start_daemon("osd", OSD_IDS[0])
            wait_until(self._is_clean, "Ceph has recovered")
        if load.fault is None:
            return self._peer.run_load(load)
        osd = self._daemons[OSD_IDS[0]]
        signal_number = signal.SIGKILL if load.fault is Fault.KILL else signal.SIGSTOP
        try:
            return self._peer.run_load(load, lambda: osd.send_signal(signal_number))
        finally:
            osd.kill()
            osd.wait()

    def _start_daemon(self, role: str, daemon_id: str, *arguments: str) -> None:
        with open(self._directory / f"{role}.{daemon_id}.log", "ab") as log:
            self._daemons[daemon_id] = subprocess.Popen(
                format_arguments([f"ceph-{role}", "-d", "-i", daemon_id, *arguments]),
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def _create_monitor_and_manager(self) -> None:
        cluster_id = str(uuid.uuid4())
        address = f"v2:127.0.0.1:{find_free_port()}"
        monitor_map = self._directory / "monmap"
        self._configuration.write_text(format_configuration(self._directory, cluster_id, address))
        run_command("ceph-authtool", "--create-keyring", self._directory / "keyring",
                    "--gen-key", "-n", "mon.")
        run_command("monmaptool", "--create", "--fsid", cluster_id, "--addv", "a", f"[{address}]",
                    monitor_map)
        run_command("ceph-mon", "-i", "a", "--mkfs", "--monmap", monitor_map)
        # The default modules include a REST server that listens on every address.
        self._start_daemon("mon", "a", "--mgr-initial-modules", "iostat")
        run_command("ceph", "osd", "set", "noscrub")
        run_command("ceph", "osd", "set", "nodeep-scrub")
        self._start_daemon("mgr", "x")

    def _create_osd(self, osd_id: str) -> None:
        data_directory = self._directory / f"osd-{osd_id}"
        data_directory.mkdir()
        # Written, not merely allocated: a raw device needs no extent conversion on first write.
        run_command("dd", "if=/dev/zero", f"of={data_directory}/block", "bs=1M", "conv=fsync",
                    f"count={self._image_mib + OSD_SPARE_MIB}", "oflag=direct")
        osd_uuid = str(uuid.uuid4())
        run_command("ceph", "osd", "new", osd_uuid, osd_id)
        run_command("ceph-osd", "-i", osd_id, "--mkfs", "--osd-uuid", osd_uuid)
        self._start_daemon("osd", osd_id)

    def _create_image(self) -> None:
        run_command("ceph", "osd", "pool", "create", "rbd", PLACEMENT_GROUP_COUNT)
        run_command("rbd", "pool", "init", "rbd")
        # Without the exclusive-lock feature, several fio jobs can write concurrently.
        run_command("rbd", "create", "rbd/bench", "--size", f"{self._image_mib}M",
                    "--image-feature", "layering")

    def _is_clean(self) -> bool:
        groups = json.loads(run_command("ceph", "pg", "ls-by-pool", "rbd", "--format=json"))
        states = [group["state"] for group in groups.get("pg_stats", [])]
        return states.count("active+clean") == PLACEMENT_GROUP_COUNT
