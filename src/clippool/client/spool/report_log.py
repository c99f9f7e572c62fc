"""The format of a process's file in the default spool: a log of its reports, and of what became of them.

A file is `MAGIC`, a random edition that changes when the file is rewritten, and then entries. An entry is
`_MARK`, the length and CRC-32 of a payload, and the payload in msgpack. Each is appended by one write. A full
disk or a kill may tear one, and a reader then goes on from the next mark.
"""

import json
import os
import struct
import zlib
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from clippool import program, sealing
from clippool.client.names import job_id_of, job_key
from clippool.client.records import Source, pick
from clippool.client.spool.backlog import Backlog
from clippool.client.spool.origins import Origin
from clippool.client.transport.address import Access
from clippool.model.report import Refusal
from clippool.model.result import Failure

MAGIC = b"clippool report log 1\n"
START_BYTES = len(MAGIC) + 8
SUFFIX = ".reports"

_MARK = b"\xc1log"
_HEAD = struct.Struct("<4sII")


def new_number() -> int:
    """For a client or reporter. A forked child has its parent's, and none of its own may match those."""
    return int.from_bytes(os.urandom(7))


class Identity(NamedTuple):
    """How an ancestor finds its own copy of a child's reporter, or else of its client."""

    reporter: int
    client: int = 0
    is_inherited: bool = False
    likeness: str = ""  # its arguments, if a spawned child opened it as it imported the main module


class _Entry(msgspec.Struct, array_like=True, gc=False, tag=True):
    reporter: int


class Opened(_Entry):
    """A reporter's settings. They come before its other entries."""

    identity: Identity
    wait_for_job_s: float
    timeout_s: float
    urls: tuple[str, ...]
    fingerprint: bytes
    secrets: bytes
    spool: tuple[bytes, str] | None = None  # the folder of its named spool, and its `Spool.author` there

    @classmethod
    def of(cls, identity: Identity, access: Access, wait_for_job_s: float, timeout_s: float) -> "Opened":
        text = json.dumps([access.token, access.ca]).encode()
        cluster = *Origin.of(access), _encode(sealing.seal(text, program.keys))
        return cls(identity.reporter, identity, float(wait_for_job_s), float(timeout_s), *cluster)

    @property
    def is_shared(self) -> bool:
        """Whether an ancestor may have the same reporter, which then counts these reports too."""
        return self.identity.is_inherited or bool(self.identity.likeness)

    def access(self) -> Access:
        """Only its own process and that one's ancestors can read the token."""
        text = sealing.unseal(msgspec.msgpack.decode(self.secrets, type=sealing.Sealed))
        return Access(self.urls, *(json.loads(text) if text else ("", None)))

    @property
    def origin(self) -> Origin:
        return Origin(self.urls, self.fingerprint)

    def is_for(self, access: Access) -> bool:
        """Whether its cluster seems to be that one."""
        return self.origin.is_like(Origin.of(access))


class Taken(_Entry):
    """Reports that the reporter has accepted. `job` is their job's id, if that is known."""

    source: Source
    job: str
    records: bytes


class Settled(_Entry):
    """Reports that the cluster has saved, or has refused for good."""

    source: Source
    records: bytes
    refusals: list[Refusal]
    is_by_ancestor: bool = False


class Failed(_Entry):
    """A failed attempt. It is logged again with its generation, and then with its refusal or with None."""

    number: int
    job: str
    failure: Failure | None
    generation: int | None = None
    refusal: tuple[str, str] | None = None  # its code and detail
    at_ms: int = 0  # when it failed, by its machine's clock


class Raised(_Entry):
    """The reporter's caller has heard of all refusals so far."""


class Closed(_Entry):
    """Nobody is to send what the reporter has taken so far."""


class Totals(_Entry):
    """What a rewritten file keeps of the entries that it leaves out."""

    saved: int
    raised: int


Entry = Opened | Taken | Settled | Failed | Raised | Closed | Totals

_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.Decoder(Entry).decode


def new_start() -> bytes:
    return MAGIC + os.urandom(START_BYTES - len(MAGIC))


def pack(entry: Entry) -> bytes:
    payload = _encode(entry)
    return _HEAD.pack(_MARK, len(payload), zlib.crc32(payload)) + payload


class Account(msgspec.Struct, eq=False):
    """What a log says of one reporter."""

    opened: Opened
    unsettled: dict[Source, Backlog] = {}
    failures: dict[int, Failed] = {}
    refused: list[Settled | Failed] = []  # each has only what was refused
    raised: int = 0  # how many of `refused` the reporter's caller has heard of
    saved: int = 0
    additions: int = 0  # counts of entries, by which a reader sees a change
    removals: int = 0

    @property
    def pending(self) -> int:
        return sum(map(len, self.unsettled.values()))

    @property
    def is_settled(self) -> bool:
        return not (self.unsettled or self.failures)

    @property
    def is_empty(self) -> bool:
        return self.is_settled and not (self.refused or (self.saved and self.opened.is_shared))

    def apply(self, entry: Entry) -> None:
        if isinstance(entry, Taken):
            if entry.job:
                job_key(entry.job)  # so that an error can name it
            if entry.source not in self.unsettled:
                self.unsettled[entry.source] = Backlog(entry.source)
            self.unsettled[entry.source].add(entry.records)
            self.additions += 1
        elif isinstance(entry, Settled):
            self._settle(entry)
        elif isinstance(entry, Failed) and entry.failure and not entry.refusal:
            self.additions += entry.number not in self.failures
            self.failures[entry.number] = entry
        elif isinstance(entry, Failed) and entry.number in self.failures:
            del self.failures[entry.number]
            self.removals += 1
            if entry.refusal and self._is_of_use(entry.refusal[0]):
                self.refused.append(entry)
        elif isinstance(entry, Raised):
            self.raised = len(self.refused)
        elif isinstance(entry, Closed):
            self.unsettled, self.failures, self.removals = {}, {}, self.removals + 1
        elif isinstance(entry, Totals):
            self.saved, self.raised = entry.saved, entry.raised

    def _settle(self, entry: Settled) -> None:
        source, held = entry.source, self.unsettled.get(entry.source)
        found = held.remove(entry.records) if held else 0
        if not held:
            self.unsettled.pop(source, None)
        if entry.is_by_ancestor and not found:  # it has been applied, or another ancestor came first
            return
        self.removals += 1
        self.saved += len(entry.records) // source.record_bytes - len(entry.refusals)
        if kept := [one for one in entry.refusals if self._is_of_use(one.code)]:
            records = pick(entry.records, source, (one.index for one in kept))
            refusals = [Refusal(at, one.code, one.detail) for at, one in enumerate(kept)]
            self.refused.append(Settled(entry.reporter, source, records, refusals))

    def _is_of_use(self, code: str) -> bool:
        """A late report is no error, so only an ancestor with the same reporter has a use for its refusal."""
        return code != "closed" or self.opened.is_shared

    def entries(self) -> Iterator[Entry]:
        """The fewest entries that say the same."""
        number = self.opened.reporter
        yield self.opened
        for entry in self.refused:
            if isinstance(entry, Failed):
                yield msgspec.structs.replace(entry, refusal=None)
            yield entry
        yield Totals(number, self.saved, self.raised)
        yield from self.failures.values()
        for source, held in self.unsettled.items():
            yield Taken(number, source, "", records := bytes(held))
            for (key,) in set(struct.iter_unpack(f"<Q{source.record_bytes - 8}x", records)):
                if job := job_id_of(key):
                    yield Taken(number, source, job, b"")


class Contents:
    """The state that a log's entries add up to. `accounts` leaves out reporters with nothing to tell."""

    def __init__(self, data: bytes = b"") -> None:
        self.accounts: dict[int, Account] = {}
        self.spooling: dict[int, Opened] = {}  # reporters that have used a named spool, and not closed it
        self._opened: dict[int, Opened] = {}
        self.read(data)

    def read(self, data: bytes) -> int:
        """Apply each intact entry. Returns where the last one ends, since another may be in mid-write."""
        view, end, at = memoryview(data), 0, 0
        while 0 <= (at := data.find(_MARK, at)) <= len(data) - _HEAD.size:
            _, length, crc = _HEAD.unpack_from(data, at)
            payload = view[at + _HEAD.size : at + _HEAD.size + length]
            if 0 < length == len(payload) and zlib.crc32(payload) == crc:
                self.apply(_decode(payload))
                at = end = at + _HEAD.size + length
            else:
                at += 1
        return end

    def apply(self, entry: Entry) -> None:
        if isinstance(entry, Opened):
            self._opened[entry.reporter] = entry
        elif opened := self._opened.get(number := entry.reporter):
            account = self.accounts.get(number) or self.accounts.setdefault(number, Account(opened))
            account.apply(entry)
            if isinstance(entry, Closed):
                self.spooling.pop(number, None)
            elif opened.spool and not account.is_settled:
                self.spooling[number] = opened
            if account.is_empty:
                del self.accounts[number]
