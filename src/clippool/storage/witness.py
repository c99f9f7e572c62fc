"""A second copy of a store's tables, in another store's folder, so that lost records can still be named.

Rows are added once their records are durable, and stay for as long as their segment. Each has a check of its
own. Release 0.6 kept such rows beside the growing segment alone.
"""

import numpy as np

from clippool.model.rows import Rows
from clippool.storage.folder import Folder
from clippool.storage.index import row_hashes
from clippool.storage.segment import TABLE

_CHECKED = np.dtype([("row", TABLE), ("check", "<u8")])
_HEAD = b"clippool spare rows".ljust(_CHECKED.itemsize)  # it fails the check, so it is no row
_SUFFIX = ".witness"


def _name(number: int) -> str:
    return f"{number:08}{_SUFFIX}"


def checked_rows(table: Rows) -> bytes:
    rows = np.empty(len(table), _CHECKED)
    rows["row"], rows["check"] = table, row_hashes(table)
    return rows.tobytes()


def sound_rows(stored: bytes) -> Rows:
    rows = np.frombuffer(stored, _CHECKED, len(stored) // _CHECKED.itemsize)
    table = rows["row"].copy()
    return table.compress(row_hashes(table) == rows["check"])


class Witness:
    """It has a file for each segment."""

    def __init__(self, folder: Folder) -> None:
        self._folder = folder

    def numbers(self) -> set[int]:
        return {int(name.removesuffix(_SUFFIX)) for name in self._folder.sizes() if name.endswith(_SUFFIX)}

    def rows(self, number: int) -> Rows:
        return sound_rows(self._folder.read(_name(number)))

    def add(self, number: int, first_row: int, table: Rows) -> None:
        self._folder.write(
            _name(number), len(_HEAD) + first_row * _CHECKED.itemsize, checked_rows(table), sync=True
        )

    def keep(self, number: int, table: Rows) -> None:
        """Write the segment's file, unless it has just these rows."""
        if self._folder.read(_name(number)) != (content := _HEAD + checked_rows(table)):
            self._folder.replace(_name(number), content)

    def remove(self, number: int) -> None:
        self._folder.remove(_name(number))
