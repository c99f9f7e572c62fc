"""A second copy of each record's checksum, which tells what a record held once its header is lost too.

The growing segment's are in memory, like its table. A full one's are in `NUMBER.checksums`, and the scrub
makes that file again from the headers. Releases before 0.15 ignore it.
"""

from collections.abc import Iterable
from contextlib import suppress

import msgspec

from clippool.model.rows import Rows
from clippool.storage import segment
from clippool.storage.folder import Folder, verified, with_checksum
from clippool.storage.segment import file_name

KIND = "checksums"
Known = dict[tuple[int, int], int]  # by a record's key and offset


def _records(table: Rows) -> list[tuple[int, int]]:
    return list(zip(table["key"].tolist(), table["offset"].tolist(), strict=True))


class Checksums:
    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._unsaved: dict[int, Known] = {}  # by segment

    def add(self, number: int, table: Rows, checksums: Iterable[int]) -> None:
        known = self._unsaved[number] = self._known(number)
        known.update(zip(_records(table), checksums, strict=True))

    def of(self, number: int, key: int, offset: int) -> int | None:
        return self._known(number).get((key, offset))

    def _known(self, number: int) -> Known:
        if (unsaved := self._unsaved.get(number)) is not None:
            return unsaved
        stored = verified(self._folder.read(file_name(number, KIND)))
        return msgspec.msgpack.decode(stored, type=Known) if stored else {}

    def complete(self, number: int, table: Rows) -> None:
        """Read those that are not known from the records' headers."""
        known, found = self._known(number), Known()
        for key, offset in _records(table):
            if (key, offset) not in known and (
                head := segment.read_slice(self._folder, file_name(number), offset, key, 0, 0)
            ):
                found[key, offset] = head.checksum
        if found:
            self._unsaved[number] = known | found

    def save(self, number: int) -> None:
        if unsaved := self._unsaved.get(number):
            with suppress(OSError):  # the scrub tries again
                self._folder.replace(file_name(number, KIND), with_checksum(msgspec.msgpack.encode(unsaved)))
                del self._unsaved[number]

    def remove(self, number: int) -> None:
        self._unsaved.pop(number, None)
        self._folder.remove(file_name(number, KIND))
