"""Requests that outlive their client or their writer epoch in a gateway."""

import os
import signal

from outside.front_end_load import FILES, MOUNT, NBD
from outside.load import Client, VolumeLoad, list_child_process_ids
from outside.nemesis import Nemesis
from outside.scenario import register_scenario


def list_loads(nemesis: Nemesis, front_end: str) -> list[VolumeLoad]:
    """Empty if the run excludes `front_end`."""
    return [load for load in nemesis.loads if load.volume == front_end]


def kill_clients_with_queued_writes(nemesis: Nemesis, load: VolumeLoad, client_count: int) -> None:
    for _ in range(client_count):
        nemesis.count_fault(f"kill_{load.volume}_client", load.volume)
        load.writer.process.send_signal(signal.SIGUSR1)  # See front_end_client.py.
        nemesis.wait_for_progress()


@register_scenario(weight=2, needs_namespaces=True)
def kill_nbd_clients(nemesis: Nemesis) -> None:
    """One dies while a chunk has no primary, so the server also holds its accepted writes.

    The clients of the file daemon die likewise."""
    for load in list_loads(nemesis, NBD) + list_loads(nemesis, FILES):
        kill_clients_with_queued_writes(nemesis, load, client_count=3)
        chunks = [chunk for chunk in nemesis.list_chunks() if chunk.volume == load.volume]
        with nemesis.stop_or_pause_nodes(nemesis.random.choice(chunks).primary):
            kill_clients_with_queued_writes(nemesis, load, client_count=1)


@register_scenario(needs_namespaces=True)
def fence_running_and_paused_mount(nemesis: Nemesis) -> None:
    """The paused mount's application resumes first, so only the kernel can answer it."""
    for load in list_loads(nemesis, MOUNT) + list_loads(nemesis, FILES):
        nemesis.replace_writer(load)
        nemesis.hold_fault(1)
        writer = load.writer
        nemesis.count_fault("pause_writer", load.volume)
        writer.signal_group(signal.SIGSTOP)
        nemesis.replace_writer(load)
        writer.process.send_signal(signal.SIGCONT)
        nemesis.hold_fault(1)
        writer.signal_group(signal.SIGCONT)


def start_page_cache_readers(nemesis: Nemesis, load: VolumeLoad) -> Client:
    nemesis.count_fault("page_cache_readers", load.volume)
    load.writer.process.send_signal(signal.SIGUSR1)  # See front_end_client.py.
    nemesis.wait_for_progress()
    return load.writer


@register_scenario(needs_namespaces=True)
def fence_mount_with_cached_pages(nemesis: Nemesis) -> None:
    """An application uses `sendfile` and a mapping, on a running, a paused and a killed mount."""
    for load in list_loads(nemesis, MOUNT):
        start_page_cache_readers(nemesis, load)
        nemesis.replace_writer(load)
        nemesis.hold_fault(1)

        (mount_id,) = list_child_process_ids(start_page_cache_readers(nemesis, load).process.pid)
        nemesis.count_fault("pause_mount", load.volume)
        os.kill(mount_id, signal.SIGSTOP)
        nemesis.replace_writer(load)
        nemesis.hold_fault(1)
        os.kill(mount_id, signal.SIGCONT)

        writer = start_page_cache_readers(nemesis, load)
        nemesis.count_fault("kill_mount", load.volume)
        writer.process.send_signal(signal.SIGUSR2)
        nemesis.replace_writer(load)
        nemesis.hold_fault(1)
        writer.process.terminate()
