"""statvfs(2) on a mount, beside the controller's limit for each credential."""

import os
import re
import time

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount, write_and_sync
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.processes import start_python

STATVFS_SOURCE = """
import os, sys, threading
os.setuid(65534)
def repeat_statvfs():
    while True:
        os.statvfs(sys.argv[1])
for _ in range(int(sys.argv[2])):
    threading.Thread(target=repeat_statvfs).start()
"""


def start_cluster_with_writer_credential():
    """Later processes use the volume's writer credential, as the deployment guide says."""
    cluster = start_cluster()
    create_file_system(cluster)
    directory = cluster.root / "client"
    cluster.run("credentials", "issue", "--dir", cluster.directory / "credentials", "--role",
                "writer", "--volume", "db", "--output", directory)
    text = cluster.config.read_text()
    text = re.sub(r'(certificate|key) = ".*"', rf'\1 = "{directory}/credential.pem"', text)
    text = re.sub(r'authority = ".*"', f'authority = "{directory}/authority.pem"', text)
    (directory / "client.toml").write_text(text)
    os.environ["CLEAT_CONFIG"] = str(directory / "client.toml")
    return cluster


def start_statvfs_load(path, thread_count):
    if not IS_CONTROL:
        start_python(STATVFS_SOURCE, path, thread_count)
    time.sleep(5)  # Exceeds the burst of the controller's limit.


def test_read_write_open_beside_statvfs():
    """K940: an unprivileged process repeats statvfs on the writer's mount, and a reader with the
    same credential opens a file with O_RDWR. Control: no statvfs."""
    cluster = start_cluster_with_writer_credential()
    writer, _ = start_mount(cluster, "writer")
    write_and_sync(writer / "table", b"page")
    reader, _ = start_mount(cluster, "reader", "--read-only")
    start_statvfs_load(writer, thread_count=64)
    results, start_time = [], time.monotonic()
    while time.monotonic() < start_time + 60 and "ok" not in results:
        try:
            os.close(os.open(reader / "table", os.O_RDWR))
            results.append("ok")
        except OSError as error:
            results.append(error.strerror)
    check_outcome(results == ["ok"], f"""expected the first open to succeed; got {results} in
                  {time.monotonic() - start_time:.1f} s""")
