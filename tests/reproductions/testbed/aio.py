"""Linux AIO, through its system calls."""

import ctypes
import mmap
import struct
from typing import Sequence

LIBC = ctypes.CDLL(None, use_errno=True)
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
IOCB_CMD_PREAD, IOCB_CMD_PWRITE = 0, 1


class AioContext:
    def __init__(self, capacity: int = 64) -> None:
        self._context = ctypes.c_ulong()
        self._buffers: dict[int, mmap.mmap] = {}  # Of the requests in flight, by address.
        assert LIBC.syscall(SYS_IO_SETUP, capacity, ctypes.byref(self._context)) == 0

    def submit_read(self, descriptor: int, length: int, offset: int) -> None:
        self._submit_requests(IOCB_CMD_PREAD, descriptor, [(bytes(length), offset)])

    def submit_writes(self, descriptor: int, *writes: tuple[bytes, int]) -> None:
        """Submit `writes`, which are pairs of data and offset, in one call."""
        self._submit_requests(IOCB_CMD_PWRITE, descriptor, writes)

    def wait_for_result(self) -> int:
        """Return the byte count of the next request that completes."""
        event = ctypes.create_string_buffer(32)
        assert LIBC.syscall(SYS_IO_GETEVENTS, self._context, 1, 1, event, None) == 1
        address, _, result, _ = struct.unpack("QQqq", event)
        del self._buffers[address]
        if result < 0:
            raise OSError(-result, "AIO request")
        return int(result)

    def _submit_requests(self, opcode: int, descriptor: int,
                         transfers: Sequence[tuple[bytes, int]]) -> None:
        requests = []
        for data, offset in transfers:
            buffer = mmap.mmap(-1, len(data))
            buffer.write(data)
            address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
            self._buffers[address] = buffer
            requests.append(struct.pack("QIIHhIQQqQII", address, 0, 0, opcode, 0, descriptor,
                                        address, len(data), offset, 0, 0, 0))
        pointers = (ctypes.c_char_p * len(requests))(*requests)
        assert LIBC.syscall(SYS_IO_SUBMIT, self._context, len(requests), pointers) == len(requests)
