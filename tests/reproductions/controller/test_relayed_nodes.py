"""A node whose heartbeats go through a peer."""

import time

from harness.command import CLEAT
from testbed.cluster import start_cluster
from testbed.loads import create_serving_chunks, start_write_probe
from testbed.network import Network, become_client, filter_packets
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.timing import measure_call, poll_until
from testbed.units import CHUNK_SIZE


def test_relayed_primary_blocks_resize():
    """K243: a backup is cut off from the controllers, and a writer's network fails once for 3 s.
    Another volume is then resized. Control: the writer's network does not fail."""
    cluster = start_cluster("--lease-duration", "3s", "--balance-interval", "1s",
                            "--chunkservers", 4, "--racks", 4)
    network = Network(cluster)
    become_client("writer")
    probe = start_write_probe(create_serving_chunks(cluster, 1), interval_s=0.1)
    volumes = [cluster.create_volume(f"other-{index}") for index in range(8)]
    name = cluster.get_backups()[0]
    network.cut_links(name, cluster.list_names("controller"))
    time.sleep(10)
    conditions = [condition for server in cluster.list_names("chunkserver")
                  for condition in network.match_packets("writer", server)]
    with filter_packets("outage", *([] if IS_CONTROL else conditions)):
        time.sleep(3)
    assert probe.wait_for_successes(10, 30)
    time.sleep(8)  # The balancer moves primaries.
    volume = max(volumes, key=lambda volume: cluster.get_primary(volume) == name)
    resize = cluster.spawn_process(CLEAT, "volume", "resize", volume, "--size", "20GiB")
    poll_until(lambda: resize.poll() is not None, 15)
    check_outcome(resize.poll() == 0,
                  f"expected a resize within 15 s; got exit status {resize.poll()}; the primary is"
                  f" {cluster.get_primary(volume)}; status: {cluster.get_status_text()}")


def test_relayed_node_repeats_write_stalls():
    """K243: a node is cut off from the controllers and the writer, which writes to 60 chunks in
    turn. Control: the node is cut off from its peers too."""
    chunk_count, name = 60, "chunkserver-1"
    cluster = start_cluster()
    network = Network(cluster)
    become_client("writer")
    volume = create_serving_chunks(cluster, chunk_count)
    network.cut_links(name, ["writer", *cluster.list_names("controller"),
                             *(cluster.list_names("chunkserver") if IS_CONTROL else [])])
    start_time, write_count, stalls_s = time.monotonic(), 0, []
    while (elapsed_s := time.monotonic() - start_time) < 40:
        offset = write_count % chunk_count * CHUNK_SIZE
        stall_s = measure_call(volume.write_checked, offset, b"data")[1]
        if elapsed_s > 15 and stall_s > 1.5:
            stalls_s.append(round(stall_s, 1))
        write_count += 1
        time.sleep(0.01)
    check_outcome(len(stalls_s) < 3,
                  f"expected no stalls from 15 s after the fault; got {stalls_s}, and {write_count}"
                  f" writes in 40 s; {name}: {cluster.get_node_states()[name]}")
