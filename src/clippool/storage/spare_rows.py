"""A second copy of a growing segment's table, so that records which are lost can still be named.

Rows are added once their records are durable, and are not synced. Each has a check of its own.
"""

import numpy as np

from clippool.model.rows import Rows
from clippool.storage.index import row_hashes
from clippool.storage.segment import TABLE

_CHECKED = np.dtype([("row", TABLE), ("check", "<u8")])
HEAD = b"clippool spare rows".ljust(_CHECKED.itemsize)  # it fails the check, so it is no row


def offset_of(row: int) -> int:
    return len(HEAD) + row * _CHECKED.itemsize


def pack(table: Rows) -> bytes:
    rows = np.empty(len(table), _CHECKED)
    rows["row"], rows["check"] = table, row_hashes(table)
    return rows.tobytes()


def unpack(stored: bytes) -> Rows:
    """The rows that are sound."""
    rows = np.frombuffer(stored, _CHECKED, len(stored) // _CHECKED.itemsize)
    table = rows["row"].copy()
    return table.compress(row_hashes(table) == rows["check"])
