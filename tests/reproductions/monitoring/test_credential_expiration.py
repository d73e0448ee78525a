"""The warning of `cleat status` before a credential expires."""

import time

from testbed.client import Volume, make_page, write_pages
from testbed.cluster import start_cluster
from testbed.outcome import IS_CONTROL, check_outcome, log_step

LIFETIME_S = 25
WARNING_DELAY_S = 12


def test_status_does_not_warn_of_expiring_writer():
    """K692: the credential of an open volume's writer expires in 25 s. Control: a chunkserver's
    does."""
    cluster = start_cluster()
    cluster.create_volume()
    bundle = cluster.root / "writer"
    cluster.run("credentials", "issue", "--role", "writer", "--volume", "db", "--output", bundle)
    config = bundle / "client.toml"
    config.write_text(config.read_text() + "polling = false\n")
    cluster.run("credentials", "rotate", "--lifetime", f"{LIFETIME_S}s",
                cluster.directory / "chunkserver-1" if IS_CONTROL else bundle)
    writer = Volume(is_writer=True, config=config, timeout_s=5)
    write_pages(writer, {0: "before"})
    time.sleep(WARNING_DELAY_S)
    warnings = cluster.get_status_field("warnings")
    log_step("open by", cluster.wait_for_field("users", "volume", "info", "db"))
    time.sleep(LIFETIME_S - WARNING_DELAY_S + 5)
    write_status = writer.write_range(0, make_page("after"))
    check_outcome(any("expires" in warning for warning in warnings),
                  f"expected a warning before the expiration, got {warnings}. After it, a write "
                  f"gave '{write_status[:160]}', and the status is: {cluster.get_status_text()}")
