"""Calls libpfsd."""

import ctypes
import os
from typing import Any

from harness.command import BUILD_DIRECTORY

PFS_RD = 0x11
PFS_RDWR = 0x13


def raise_for_failure(result: int, *_: object) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def load_libpfsd() -> Any:
    """The functions that are listed here raise OSError."""
    library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib/libpfsd.so.1"), use_errno=True)
    integer, offset, pointer = ctypes.c_int, ctypes.c_int64, ctypes.c_char_p
    for name, result_type, argument_types in (
            ("pfsd_mount", integer, [pointer, pointer, integer, integer]),
            ("pfsd_remount", integer, [pointer, pointer, integer, integer]),
            ("pfsd_open", integer, [pointer, integer, integer]),
            ("pfsd_pread", offset, [integer, pointer, ctypes.c_size_t, offset]),
            ("pfsd_pwrite", offset, [integer, pointer, ctypes.c_size_t, offset]),
            ("pfsd_lseek", offset, [integer, offset, integer])):
        function = getattr(library, name)
        function.restype, function.argtypes = result_type, argument_types
        function.errcheck = raise_for_failure
    return library
