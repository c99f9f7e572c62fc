"""A *series* is the continuous backup of one cluster's life: a folder of a store, with these folders in it.

`closed/` has closed jobs, `marks/` says what each of those objects holds, and `open/` has open jobs.
`ledger/` has the ledger's keys, and `rounds/` says when the backup was last brought up to date.

No object ever changes, each has a name of its own, and they merge in any order. One is deleted only after all
that matters in it is in another. So two writers at once, or one that is killed, do no harm.

A round names the objects that the series then had, and an object leaves that list before it is deleted. So a
reader can tell one that was merged from one that is lost.
"""

import secrets
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from typing import TypeVar

import msgspec

from clippool.model.errors import Invalid, NotFound, Unavailable
from clippool.node.backup.stores import Store
from clippool.protocol.job.outcome import iso_time
from clippool.storage.folder import either_copy, twice

FORMAT = 2  # reports may have draws and packed `uri`s, which a reader of format 1 would drop
CLOSED, MARKS, OPEN, LEDGER, ROUNDS = FOLDERS = "closed", "marks", "open", "ledger", "rounds"
_END = ".v1"  # of objects, in either format
RETRIES_S = 0.1, 0.3, 1, 2, 4  # the pauses before an object that should be there is asked for again

T = TypeVar("T")


class Round(msgspec.Struct, frozen=True):
    at_ms: int = 0
    whole_at_ms: int = 0  # the series has all that the cluster had confirmed by then
    lacks: list[str] = []  # in words
    objects: dict[str, list[str]] = {}  # names by folder. Releases before 0.13 list none
    accepted_loss: int = 0  # the map's `accept_loss_before`, once the jobs that it bears on are `packs.KEPT`
    given_up: list[str] = []  # likewise. The disks that go on without these may be old ones


class Series:
    def __init__(self, store: Store, name: str, on_call: Callable[[int], None] = lambda _: None) -> None:
        """`on_call` precedes each read, write and deletion, and gets the number of bytes to send."""
        self._on_call, self._stated = on_call, Round()
        self.lost: set[str] = set()  # the paths of objects that a reader could not find, or found damaged
        self._missed: set[str] = set()  # likewise, those whose latest read failed
        self._store, self._prefix = store, f"{name}/" if name else ""
        self.name, self.location = name, f"{store.location}/{name}".rstrip("/")

    def sizes(self, folder: str) -> dict[str, int]:
        """By name, in the order of the numbers that `add` was given."""
        found = {}
        for path, size in sorted(self._store.sizes(self._prefix + folder).items()):
            name, _, version = path.rpartition("/")[2].rpartition(".v")
            if version.isdigit() and int(version) > FORMAT:
                raise Invalid(f"{self.location} is in format {version}, which needs a later release")
            if path.endswith(_END):
                found[name] = size
        return found

    def declare_format(self) -> None:
        """Call it before writing. Every reader first lists the rounds, and an earlier release then stops."""
        self._store.put(f"{self._prefix}{ROUNDS}/format.v{FORMAT}", b"")

    def add(self, folder: str, number: int, data: bytes, flag: str = "") -> str:
        """Returns the new object's name, which starts with the number and ends with the flag."""
        self.put(folder, name := f"{number:013}-{secrets.token_hex(8)}{flag}", data)
        return name

    def put(self, folder: str, name: str, data: bytes) -> None:
        self._on_call(len(data))
        self._store.put(self._prefix + path_of(folder, name), data)

    def get(self, folder: str, name: str) -> bytes:
        """An object that the store fails to give, while it gives another, counts as not found."""
        self._on_call(0)
        self._missed.add(path := path_of(folder, name))
        try:
            data = self._store.get(self._prefix + path)
        except Unavailable as error:
            if folder == ROUNDS or not any(self.values(ROUNDS, Round)):
                raise
            raise FileNotFoundError(str(error)) from None
        self._missed.discard(path)
        return data

    def withheld(self, folder: str) -> list[str]:
        """The objects that the store lists, and has failed to give. Unlike gone ones, they may come back."""
        return [name for name in self.sizes(folder) if path_of(folder, name) in self._missed]

    def insist(self, folder: str, name: str) -> bytes:
        """As `get`, but an object that is listed and stays away comes as no bytes, like a damaged one."""
        for pause_s in *RETRIES_S, 0:
            try:
                return self.get(folder, name)
            except FileNotFoundError:
                if name not in self.sizes(folder):
                    raise
            time.sleep(pause_s)
        return b""

    def delete(self, folder: str, *names: str) -> None:
        for name in names:
            self._on_call(0)
            self._store.delete(self._prefix + path_of(folder, name))

    def retire(self, folder: str, names: Collection[str], heirs: Collection[str] = ()) -> None:
        """Delete objects, now that `heirs` have all that matters in them."""
        if not names:
            return
        rounds, last = list(self.sizes(ROUNDS)), self.last_round()
        if not (stated := set(last.objects.get(folder, ()))).isdisjoint(names):
            objects = last.objects | {folder: sorted(stated.difference(names).union(heirs))}
            self.replace_rounds(rounds, msgspec.structs.replace(last, objects=objects))
        self.delete(folder, *names)

    def delete_unfinished(self) -> None:
        """Those that a killed writer left in a folder. A writer that is still at one only fails its round."""
        for folder in FOLDERS:
            for path in self._store.sizes(self._prefix + folder):
                if path.endswith(f"{_END}.partial"):
                    self._store.delete(path)

    def names(self, folder: str) -> set[str]:
        """The objects that are listed, and those that the last round says should be."""
        listed = set(self.sizes(folder))
        return listed if folder == ROUNDS else listed.union(self.last_round().objects.get(folder, ()))

    def each(self, folder: str) -> Iterator[tuple[str, bytes]]:
        """Every object, highest number first. If a writer merges some meanwhile, the merged one follows.

        One that stays away, though it has not been merged, goes into `lost`.
        """
        done, misses = set[str](), Counter[str]()
        while names := self.names(folder) - done:
            if tries := max(misses[name] for name in names):
                time.sleep(RETRIES_S[tries - 1])
            for name in sorted(names, reverse=True):
                try:
                    data = self.get(folder, name)
                except FileNotFoundError:
                    misses[name] += 1
                    if misses[name] <= len(RETRIES_S):
                        continue
                    self.lost.add(path_of(folder, name))
                else:
                    yield name, data
                done.add(name)
            if names <= done:
                return

    def add_value(self, folder: str, old: Collection[str], value: object) -> str:
        """Store a small value under a higher number than those objects have."""
        number = max(map(number_of, old), default=0) + 1
        return self.add(folder, number, twice(msgspec.msgpack.encode(value)))

    def values(self, folder: str, kind: type[T]) -> Iterator[T | None]:
        """What `add_value` stored, the latest first, with None for a damaged one."""
        return (value_in(stored, kind) for _, stored in self.each(folder))

    def replace_rounds(self, old: list[str], new: Round) -> None:
        self.add_value(ROUNDS, old, new)
        self.delete(ROUNDS, *old)

    def last_round(self) -> Round:
        """If the store shows none now, as when its mount has gone, the last that it did show."""
        rounds = filter(None, self.values(ROUNDS, Round))
        self._stated = max(rounds, key=lambda one: (one.whole_at_ms, one.at_ms), default=self._stated)
        return self._stated


def value_in(stored: bytes, kind: type[T]) -> T | None:
    return msgspec.msgpack.decode(data, type=kind) if (data := either_copy(stored)) else None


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
