"""A *series* is the continuous backup of one cluster's life: a folder of a store, with these folders in it.

`closed/` has closed jobs, `marks/` says what each of those objects holds, and `open/` has open jobs.
`ledger/` has the ledger's keys, and `rounds/` says when the backup was last brought up to date.

No object ever changes, each has a name of its own, and they merge in any order. One is deleted only after all
that matters in it is in another. So two writers at once, or one that is killed, do no harm.
"""

import secrets
from collections.abc import Iterator
from contextlib import suppress
from typing import TypeVar

import msgspec

from clippool.model.errors import Invalid, NotFound
from clippool.node.backup.stores import Store
from clippool.protocol.job.outcome import iso_time
from clippool.storage.folder import either_copy, twice

FORMAT = 1
CLOSED, MARKS, OPEN, LEDGER, ROUNDS = FOLDERS = "closed", "marks", "open", "ledger", "rounds"
_END = f".v{FORMAT}"

T = TypeVar("T")


class Round(msgspec.Struct, frozen=True):
    at_ms: int = 0
    whole_at_ms: int = 0  # the series has all that the cluster had confirmed by then
    lacks: list[str] = []  # in words


class Series:
    def __init__(self, store: Store, name: str) -> None:
        self._store, self._prefix = store, f"{name}/" if name else ""
        self.name, self.location = name, f"{store.location}/{name}".rstrip("/")

    def sizes(self, folder: str) -> dict[str, int]:
        """By name, in the order of the numbers that `add` was given."""
        found = {}
        for path, size in sorted(self._store.sizes(self._prefix + folder).items()):
            name, _, version = path.rpartition("/")[2].rpartition(".v")
            if version.isdigit() and int(version) > FORMAT:
                raise Invalid(f"{self.location} is in format {version}, which needs a later release")
            if version.isdigit():
                found[name] = size
        return found

    def add(self, folder: str, number: int, data: bytes, flag: str = "") -> str:
        """Returns the new object's name, which starts with the number and ends with the flag."""
        self.put(folder, name := f"{number:013}-{secrets.token_hex(8)}{flag}", data)
        return name

    def put(self, folder: str, name: str, data: bytes) -> None:
        self._store.put(self._prefix + path_of(folder, name), data)

    def get(self, folder: str, name: str) -> bytes:
        return self._store.get(self._prefix + path_of(folder, name))

    def delete(self, folder: str, *names: str) -> None:
        for name in names:
            self._store.delete(self._prefix + path_of(folder, name))

    def delete_unfinished(self) -> None:
        """Those that a killed writer left in a folder. A writer that is still at one only fails its round."""
        for folder in FOLDERS:
            for path in self._store.sizes(self._prefix + folder):
                if path.endswith(f"{_END}.partial"):
                    self._store.delete(path)

    def each(self, folder: str) -> Iterator[tuple[str, bytes]]:
        """Every object, highest number first. If a writer merges some meanwhile, the merged one follows."""
        done = set[str]()
        while True:
            has_missed = False
            for name in sorted(self.sizes(folder).keys() - done, reverse=True):
                try:
                    data = self.get(folder, name)
                except FileNotFoundError:
                    has_missed = True
                else:
                    yield name, data
                done.add(name)
            if not has_missed:
                return

    def replace(self, folder: str, old: list[str], value: object) -> str:
        """Store a small value in place of those objects, under a higher number."""
        number = max(map(number_of, old), default=0) + 1
        name = self.add(folder, number, twice(msgspec.msgpack.encode(value)))
        self.delete(folder, *old)
        return name

    def values(self, folder: str, kind: type[T]) -> Iterator[T | None]:
        """What `replace` stored, the latest first, with None for a damaged one."""
        for _, stored in self.each(folder):
            yield msgspec.msgpack.decode(data, type=kind) if (data := either_copy(stored)) else None

    def last_round(self) -> Round:
        rounds = filter(None, self.values(ROUNDS, Round))
        return max(rounds, key=lambda one: (one.whole_at_ms, one.at_ms), default=Round())


def path_of(folder: str, name: str) -> str:
    return f"{folder}/{name}{_END}"


def number_of(name: str) -> int:
    return int(name.partition("-")[0])


def find(store: Store) -> Series:
    """The series that the location names, or else the only one under it that holds anything."""
    names = set[str]()
    for path in store.sizes():
        with suppress(ValueError):
            *parents, folder, _ = path.split("/")
            if folder in (CLOSED, OPEN, LEDGER):
                names.add("/".join(parents))
    if not (found := [Series(store, name) for name in sorted(names)]):
        raise NotFound(f"{store.location} holds no backup")
    if found[1:]:
        named = (f"{one.location} (last saved {iso_time(one.last_round().at_ms)})" for one in found)
        raise Invalid(f"{store.location} holds the backups of several clusters. Name one: {', '.join(named)}")
    return found[0]
