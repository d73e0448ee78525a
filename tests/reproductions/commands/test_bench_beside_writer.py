"""`cleat bench` without `--overwrite`, on a volume that is in use."""

from testbed.client import Volume, make_page, write_pages
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome
from testbed.units import GIB


def test_bench_fences_writer_of_volume_with_data():
    """K822: a running writer has data at 5 GiB only, outside the benchmark's working set.
    Control: it also has data at offset 0."""
    cluster = start_cluster()
    cluster.create_volume()
    writer = Volume(is_writer=True)
    write_pages(writer, {offset: "data" for offset in ((0, 5 * GIB) if IS_CONTROL else (5 * GIB,))})
    result = cluster.run("bench", "db", "--duration", "1s", "--warmup", "0s", "--rate", "100",
                         "--working-set", "16MiB", check=False)
    status = writer.write_range(5 * GIB, make_page("later"))
    check_outcome((result.returncode, status) == (1, "ok"),
                  f"expected a refusal and a working writer; got exit status {result.returncode}, "
                  f"and from the writer: {status}")
