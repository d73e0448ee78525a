"""The work of a promotion, after the writer has deleted many files below a wide directory."""

import concurrent.futures
import os
from pathlib import Path

from testbed.cluster import start_cluster
from testbed.mounts import create_file_system, start_mount
from testbed.outcome import IS_CONTROL, check_outcome

FILE_COUNT = 25_000
DIRECTORY_COUNT = 8
MAX_USER_TIME_S = 2


def get_user_time_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    return int(fields[11]) / os.sysconf("SC_CLK_TCK")


def test_promotion_searches_wide_directory_for_each_deleted_file():
    """K1347: a reader has looked up many files, whose directories follow as many other names in
    their parent. The writer deletes those files, and the reader is promoted. Control: the other
    names follow the directories."""
    cluster = start_cluster("--controllers", 1)
    create_file_system(cluster)
    writer, _ = start_mount(cluster, "writer")
    reader, mount = start_mount(cluster, "reader", "--read-only")
    for index in range(DIRECTORY_COUNT):
        (writer / f"m{index}").mkdir()
    names = [f"m{index % DIRECTORY_COUNT}/{index}" for index in range(FILE_COUNT)]
    other_names = [f"{'z' if IS_CONTROL else 'a'}{index}" for index in range(FILE_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        list(executor.map(lambda name: os.mknod(writer / name), names + other_names))
        list(executor.map(lambda name: os.close(os.open(reader / name, os.O_PATH)), names))
        list(executor.map(lambda name: os.unlink(writer / name), names))
    assert os.listdir(reader / "m0") == []
    initial_time_s = get_user_time_s(mount.pid)
    cluster.run("promote", reader)
    user_time_s = get_user_time_s(mount.pid) - initial_time_s
    check_outcome(user_time_s < MAX_USER_TIME_S, f"""expected the promotion to take under
                  {MAX_USER_TIME_S} s of user CPU time; it took {user_time_s:.2f} s""")
