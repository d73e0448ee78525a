"""One client of `cleat nbd`, `mount` or `files`, with the same history as `cleat_history`.

It has one request outstanding. A write to a mount includes its sync, and a hole that NBD block
status reports is recorded as a read of zeros. So is the range after a file's size from `stat`.

On SIGUSR1, an NBD writer starts a second client of its server, which is killed with queued writes,
and then overwrites the same pages. The history has both as one writer, so that a late write of the
killed client violates the issue order. So does a writer that uses the file library.

On SIGUSR1, a mount's writer stops writing, and further threads read with `sendfile` and through a
mapping. A call that the mount refuses is not recorded, but any bytes that it returns are.
On SIGUSR2 the writer kills its mount, after which every error counts as a timeout."""

import argparse
import contextlib
import ctypes
import errno
import functools
import mmap
import os
import random
import signal
import struct
import threading
import time
import traceback
from pathlib import Path
from typing import Callable, TextIO

import nbd

from harness.command import run_cleat
from harness.file_daemon import serve_files
from harness.mount import mount_volume
from harness.nbd_server import serve_nbd
from harness.pfsd import PFS_RD, PFS_RDWR, load_libpfsd
from outside.load import CHUNK_BYTES, get_time_us

PAGE_BYTES = 8192
BLOCK_STATUS_UNIT_BYTES = 2 << 20
HOT_PAGE_COUNT = 8
SCAN_PAGE_COUNT = 5
KERNEL_PAGE_BYTES = 4096
MAX_NBD_REQUEST_BYTES = 32 << 20
NEW_PAGE_INTERVAL_US = 100_000
RUN_TIME_AFTER_FENCE_US = 1_000_000
PAGE_HEADER = struct.Struct("<QQQQ")  # Client ID, write index, offset, and the offset's complement.

# Values of cleat_status.
STATUS_OK = 0
STATUS_TIMEOUT = 7
STATUS_FENCED = 6
STATUS_NO_SPACE = 8


def encode_page(client_id: int, write_index: int, offset: int) -> bytes:
    header = PAGE_HEADER.pack(client_id, write_index, offset, ~offset % (1 << 64))
    return header * (PAGE_BYTES // len(header))


def decode_page(offset: int, page: bytes) -> str:
    """Return the page's source, as a history names it."""
    if page == bytes(PAGE_BYTES):
        return "zeros"
    client_id, write_index, _, _ = PAGE_HEADER.unpack_from(page.ljust(PAGE_BYTES))
    is_valid = page == encode_page(client_id, write_index, offset)
    return f"{client_id}.{write_index}" if is_valid else "corrupt"


def close_file(descriptor: int) -> None:
    with contextlib.suppress(OSError):  # The mount may be fenced or killed.
        os.close(descriptor)


def run_killed_child(function: Callable[[], None], paused_server_id: int | None) -> None:
    """`function` kills its process. Resume the server that it has paused 50 ms later."""
    process_id = os.fork()
    if process_id == 0:
        try:
            function()
        finally:
            os._exit(1)
    status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    assert status == -signal.SIGKILL, f"the second client exited with status {status}"
    if paused_server_id is not None:
        threading.Timer(0.05, os.kill, [paused_server_id, signal.SIGCONT]).start()


class NbdFrontEnd:
    """Each page has a unit of block status to itself, so its first write must fill a hole."""

    STATUS_BY_ERRNO = {errno.EPERM: STATUS_FENCED, errno.ENOSPC: STATUS_NO_SPACE}

    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        flags = ["--open-timeout=300s", *([] if arguments.writer else ["--read-only"])]
        self._server = stack.enter_context(serve_nbd(arguments.config, arguments.volume, *flags))
        self._chunk_count: int = arguments.chunk_count
        self.open_connection()

    def open_connection(self) -> None:
        self._handle = nbd.NBD()
        self._handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        self._handle.connect_uri(self._server.get_uri())

    def run_killed_client(self, pages: list[tuple[int, bytes]], pauses_server: bool) -> None:
        """Return once a process that sent `pages` to their offsets is dead. They stay in its socket
        because the server is paused for 50 ms, or because unread replies fill its memory limit."""
        def send_pages() -> None:
            handle = self._server.connect()
            if pauses_server:
                os.kill(self._server.process.pid, signal.SIGSTOP)
            else:
                for _ in range(3):
                    handle.aio_pread(nbd.Buffer(MAX_NBD_REQUEST_BYTES), 0)
            for offset, page in pages:
                handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(page)), offset)
            signal.raise_signal(signal.SIGKILL)

        run_killed_child(send_pages, self._server.process.pid if pauses_server else None)

    def get_offset(self, page_index: int) -> int:
        unit_index, chunk_index = divmod(page_index, self._chunk_count)
        return chunk_index * CHUNK_BYTES + unit_index * BLOCK_STATUS_UNIT_BYTES % CHUNK_BYTES

    def write_page(self, offset: int, page: bytes) -> None:
        self._handle.pwrite(page, offset)

    def read_run(self, offset: int) -> tuple[int, str]:
        """Return the length and the source of the bytes at `offset`."""
        entries: list[int] = []
        self._handle.block_status(
            min(4 * BLOCK_STATUS_UNIT_BYTES, CHUNK_BYTES - offset % CHUNK_BYTES), offset,
            lambda _context, _offset, extents, _error: entries.extend(extents))
        length, state = entries[:2]
        if state != 0:
            return length, "zeros"
        return PAGE_BYTES, decode_page(offset, bytes(self._handle.pread(PAGE_BYTES, offset)))


class MountFrontEnd:
    """The pages are in one file, so the first write of each is an append. Every second writer is a
    reader that is promoted with the file open."""

    STATUS_BY_ERRNO = {errno.EIO: STATUS_FENCED, errno.ENOSPC: STATUS_NO_SPACE}

    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        is_promoted = arguments.writer and arguments.client_id % 2 == 0
        flags = [] if arguments.writer and not is_promoted else ["--read-only"]
        mount = stack.enter_context(mount_volume(arguments.config, arguments.volume, *flags))
        stack.callback(mount.kill)  # A fenced mount exits with an error on SIGTERM.
        self.process = mount.process
        self._path = mount.path / "pages"
        self._read_descriptor = os.open(self._path, os.O_RDONLY)
        stack.callback(close_file, self._read_descriptor)
        if is_promoted:
            run_cleat("promote", mount.path)
        access_mode = os.O_RDWR if arguments.writer else os.O_RDONLY
        self._descriptor = os.open(self._path, access_mode)
        stack.callback(close_file, self._descriptor)
        self._direct_descriptor = os.open(self._path, access_mode | os.O_DIRECT)
        stack.callback(close_file, self._direct_descriptor)

    def get_offset(self, page_index: int) -> int:
        return page_index * PAGE_BYTES

    def write_page(self, offset: int, page: bytes) -> None:
        """A write with O_DIRECT needs no sync."""
        is_direct = offset // PAGE_BYTES % 2 == 1
        descriptor = self._direct_descriptor if is_direct else self._descriptor
        assert os.pwrite(descriptor, page, offset) == len(page), f"short write at {offset}"
        if not is_direct:
            os.fdatasync(descriptor)

    def read_run(self, offset: int) -> tuple[int, str]:
        """A page after the end of the file counts as zeros."""
        page = os.pread(self._read_descriptor, PAGE_BYTES, offset)
        return PAGE_BYTES, decode_page(offset, page or bytes(PAGE_BYTES))

    def get_file_size(self) -> int:
        return self._path.stat().st_size

    def list_page_cache_transfers(self) -> list[tuple[Callable[[int, int], int], int | None]]:
        """Each copies the kernel page at an offset to a pipe, and is paired with the errno of its
        refusal. The kernel accesses the mapping, and so reports EFAULT instead of SIGBUS."""
        mapping = memoryview(
            mmap.mmap(self._descriptor, HOT_PAGE_COUNT * PAGE_BYTES, access=mmap.ACCESS_COPY))

        def send_page(descriptor: int, pipe: int, offset: int) -> int:
            return os.sendfile(pipe, descriptor, offset, KERNEL_PAGE_BYTES)

        def write_mapped_page(pipe: int, offset: int) -> int:
            return os.write(pipe, mapping[offset:offset + KERNEL_PAGE_BYTES])

        return [(functools.partial(send_page, self._direct_descriptor), None),
                (functools.partial(send_page, self._descriptor), errno.EINVAL),
                (write_mapped_page, errno.EFAULT)]


class FileLibraryFrontEnd:
    """The same file through libpfsd. A writer is a reader that is promoted with the file open."""

    STATUS_BY_ERRNO = MountFrontEnd.STATUS_BY_ERRNO

    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        daemon = stack.enter_context(serve_files(arguments.config, arguments.volume, "--read-only"))
        self._daemon_id = daemon.process.pid
        os.environ["CLEAT_SOCKET_DIRECTORY"] = str(daemon.socket.parent)
        self._library = load_libpfsd()
        volume = arguments.volume.encode()
        self._library.pfsd_mount(None, volume, 1, PFS_RD)
        self._descriptor = self._library.pfsd_open(b"/%s/pages" % volume, os.O_RDWR, 0)
        if arguments.writer:
            self._library.pfsd_remount(None, volume, 1, PFS_RDWR)

    def run_killed_client(self, pages: list[tuple[int, bytes]], pauses_server: bool) -> None:
        """Return once a child that was writing `pages` is dead."""
        def write_pages() -> None:
            self.get_file_size()
            if pauses_server:
                os.kill(self._daemon_id, signal.SIGSTOP)
            killer = threading.Timer(0.003, signal.raise_signal, [signal.SIGKILL])
            killer.start()
            for offset, page in pages:
                self.write_page(offset, page)
            killer.join()

        run_killed_child(write_pages, self._daemon_id if pauses_server else None)

    def get_offset(self, page_index: int) -> int:
        return page_index * PAGE_BYTES

    def write_page(self, offset: int, page: bytes) -> None:
        assert self._library.pfsd_pwrite(self._descriptor, page, len(page), offset) == len(page)

    def read_run(self, offset: int) -> tuple[int, str]:
        """A page after the end of the file counts as zeros."""
        page = ctypes.create_string_buffer(PAGE_BYTES)
        self._library.pfsd_pread(self._descriptor, page, PAGE_BYTES, offset)
        return PAGE_BYTES, decode_page(offset, page.raw)

    def get_file_size(self) -> int:
        return int(self._library.pfsd_lseek(self._descriptor, 0, os.SEEK_END))


FileFrontEnd = MountFrontEnd | FileLibraryFrontEnd
FrontEnd = NbdFrontEnd | FileFrontEnd
FRONT_END_TYPES: dict[str, Callable[..., FrontEnd]] = {
    "nbd": NbdFrontEnd, "mount": MountFrontEnd, "files": FileLibraryFrontEnd}


class Workload:
    def __init__(self, arguments: argparse.Namespace, front_end: FrontEnd, history: TextIO) -> None:
        self._arguments = arguments
        self._front_end = front_end
        self._history = history
        self._random = random.Random(arguments.seed)
        self._write_count = 0
        self._stop_time_us = float("inf")
        self._history_lock = threading.Lock()
        self._page_cache_readers: list[threading.Thread] = []
        self._is_mount_killed = False
        self.has_pending_signal = False  # SIGUSR1.

    def run(self, stopping: threading.Event) -> None:
        while (now_us := get_time_us()) < self._stop_time_us:
            self._record_event("progress", now_us, now_us)
            if stopping.wait(self._random.expovariate(self._arguments.rate)):
                break
            if self.has_pending_signal:
                self.has_pending_signal = False
                if isinstance(self._front_end, MountFrontEnd):
                    self._start_page_cache_readers(self._front_end, stopping)
                else:
                    self._overwrite_killed_client(self._front_end)
            if not isinstance(self._front_end, NbdFrontEnd):
                self._read_file_size(self._front_end)
            may_write = self._arguments.writer and not self._page_cache_readers
            if may_write and self._random.random() < 0.7:
                is_new = self._random.random() < 0.5
                self._write_page(self._get_newest_page_index() if is_new
                                 else self._random.randrange(HOT_PAGE_COUNT))
            else:
                self._read_page(self._pick_page_to_read())
            if not isinstance(self._front_end, NbdFrontEnd) and self._random.random() < 0.05:
                self._scan_pages()
        stopping.set()
        for thread in self._page_cache_readers:
            thread.join()

    def kill_mount(self) -> None:
        assert isinstance(self._front_end, MountFrontEnd), "SIGUSR2 needs a mount"
        self._is_mount_killed = True
        self._front_end.process.kill()

    def read_all_pages(self) -> None:
        for page_index in range(self._get_newest_page_index() + 1):
            self._read_page(page_index)

    def _scan_pages(self) -> None:
        """Makes a writer read ahead, into pages that it or its successor then overwrites."""
        last_index = self._pick_page_to_read()
        for page_index in range(max(0, last_index - SCAN_PAGE_COUNT), last_index):
            self._read_page(page_index)

    def _get_newest_page_index(self) -> int:
        """It depends only on the time, so that readers know where the writer is."""
        start_time_us: int = self._arguments.start_time
        return HOT_PAGE_COUNT + (get_time_us() - start_time_us) // NEW_PAGE_INTERVAL_US

    def _pick_page_to_read(self) -> int:
        newest_index = self._get_newest_page_index()
        max_age = self._random.choice([0, 1, 2, 20, newest_index])
        if self._random.random() < 0.25:
            return self._random.randrange(HOT_PAGE_COUNT)
        return max(0, newest_index - self._random.randint(0, max_age))

    def _overwrite_killed_client(self, front_end: NbdFrontEnd | FileLibraryFrontEnd) -> None:
        page_indexes = list(range(HOT_PAGE_COUNT))
        writes = [self._record_write(page_index) for page_index in page_indexes * 2]
        front_end.run_killed_client(
            [(offset, encode_page(self._arguments.client_id, index, offset))
             for index, offset, _ in writes], pauses_server=self._random.random() < 0.5)
        for index, _, start_us in writes:
            self._record_event("result", index, start_us, get_time_us(), 0, STATUS_TIMEOUT)
        if self._random.random() < 0.5 and isinstance(front_end, NbdFrontEnd):
            front_end.open_connection()
        # In reverse, so that the first overwrite meets the last queued write. The pages that are
        # not overwritten show whether the queued writes were applied.
        for page_index in reversed(page_indexes[2:]):
            self._write_page(page_index)
        time.sleep(0.1)
        for page_index in page_indexes:
            self._read_page(page_index)

    def _start_page_cache_readers(self, front_end: MountFrontEnd,
                                  stopping: threading.Event) -> None:
        for transfer, refusal_errno in front_end.list_page_cache_transfers():
            thread = threading.Thread(target=self._read_page_cache,
                                      args=(transfer, refusal_errno, stopping), daemon=True)
            self._page_cache_readers.append(thread)
            thread.start()

    def _read_page_cache(self, transfer: Callable[[int, int], int], refusal_errno: int | None,
                         stopping: threading.Event) -> None:
        read_end, write_end = os.pipe()
        while not stopping.wait(0.005):
            offset = self._front_end.get_offset(self._random.randrange(HOT_PAGE_COUNT))
            start_us = get_time_us()
            try:
                data = os.read(read_end, transfer(write_end, offset))
                # Both halves of a page are equal.
                result = f"{STATUS_OK} {KERNEL_PAGE_BYTES}:{decode_page(offset, data * 2)}"
            except OSError as error:
                if error.errno == refusal_errno:
                    continue
                result = str(self._handle_error(error))
            self._record_event("leased_read", start_us, get_time_us(), offset, KERNEL_PAGE_BYTES,
                               result)

    def _record_write(self, page_index: int) -> tuple[int, int, int]:
        """Return the write's index, offset and start time."""
        index, self._write_count = self._write_count, self._write_count + 1
        offset, start_us = self._front_end.get_offset(page_index), get_time_us()
        self._record_event("write", index, start_us, offset, PAGE_BYTES)
        return index, offset, start_us

    def _write_page(self, page_index: int) -> None:
        index, offset, start_us = self._record_write(page_index)
        status = STATUS_OK
        try:
            self._front_end.write_page(
                offset, encode_page(self._arguments.client_id, index, offset))
        except (OSError, nbd.Error) as error:
            status = self._handle_error(error)
        self._record_event("result", index, start_us, get_time_us(), 0, status)

    def _read_page(self, page_index: int) -> None:
        offset, start_us = self._front_end.get_offset(page_index), get_time_us()
        try:
            length, source = self._front_end.read_run(offset)
            result = f"{length} {STATUS_OK} {length}:{source}"
        except (OSError, nbd.Error) as error:
            result = f"{PAGE_BYTES} {self._handle_error(error)}"
        # The writer of a file system answers from its cache, under its lease.
        is_leased = self._arguments.writer and not isinstance(self._front_end, NbdFrontEnd)
        self._record_event("leased_read" if is_leased else "read", start_us, get_time_us(), offset,
                           result)

    def _read_file_size(self, front_end: FileFrontEnd) -> None:
        start_us = get_time_us()
        try:
            offset = front_end.get_file_size()
            end_offset = front_end.get_offset(self._get_newest_page_index() + 1)
            length = max(PAGE_BYTES, end_offset - offset)
            result = f"{offset} {length} {STATUS_OK} {length}:zeros"
        except OSError as error:
            result = f"0 {PAGE_BYTES} {self._handle_error(error)}"
        event_type = "leased_read" if self._arguments.writer else "read"
        self._record_event(event_type, start_us, get_time_us(), result)

    def _handle_error(self, error: Exception) -> int:
        """Return the status that `error` stands for. An undocumented error ends the process."""
        if self._is_mount_killed:
            return STATUS_TIMEOUT
        number = error.errnum if isinstance(error, nbd.Error) else getattr(error, "errno")
        if number not in self._front_end.STATUS_BY_ERRNO:
            raise error
        status = self._front_end.STATUS_BY_ERRNO[number]
        if status == STATUS_FENCED:
            self._stop_time_us = min(self._stop_time_us, get_time_us() + RUN_TIME_AFTER_FENCE_US)
        return status

    def _record_event(self, *fields: object) -> None:
        with self._history_lock:
            self._history.write(" ".join(map(str, fields)) + "\n")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("front_end", choices=FRONT_END_TYPES)
    add("command", choices=["record", "scan"])
    add("--config", type=Path, required=True)
    add("--volume", required=True)
    add("--chunk-count", type=int, required=True)
    add("--client-id", type=int, required=True)
    add("--history", type=Path, required=True)
    add("--start-time", type=int, required=True, help="µs; the same for all clients of a volume")
    add("--site", default="default")
    add("--writer", action="store_true")
    add("--rate", type=float, default=50, help="requests per second")
    add("--seed", type=int, default=0)
    return parser.parse_args()


def exit_after_thread_error(arguments: threading.ExceptHookArgs) -> None:
    traceback.print_exception(arguments.exc_value)
    os._exit(1)


def main() -> None:
    arguments = parse_arguments()
    stopping = threading.Event()
    threading.excepthook = exit_after_thread_error
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    with arguments.history.open("w", buffering=1) as history, contextlib.ExitStack() as stack:
        role = "writer" if arguments.writer else "reader"
        history.write(f"cleat-history 1\nclient {arguments.client_id} {role} {arguments.site} "
                      f"{get_time_us()}\n")
        front_end = FRONT_END_TYPES[arguments.front_end](arguments, stack)
        history.write(f"opened {get_time_us()} {STATUS_OK}\n")
        workload = Workload(arguments, front_end, history)
        signal.signal(signal.SIGUSR1, lambda *_: setattr(workload, "has_pending_signal", True))
        signal.signal(signal.SIGUSR2, lambda *_: workload.kill_mount())
        if arguments.command == "scan":
            workload.read_all_pages()
        else:
            workload.run(stopping)


if __name__ == "__main__":
    main()
