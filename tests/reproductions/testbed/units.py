"""Sizes in bytes, and the stall bound."""

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
BLOCK_SIZE = 4 * KIB
PAGE_SIZE = 16 * KIB
CHUNK_SIZE = 10 * GIB
STALL_BOUND_S = 15  # The default lease_duration plus 5 s.
