"""What reducers say to each other, and what they write to their logs."""

import hashlib
from typing import Any

import msgspec

from clippool.ledger.records import Closed, Entry
from clippool.model.job import Cause, Failure
from clippool.model.ranges import Ranges

# A vote is the job's epoch at the replica that casts it, or one of these.
ABSTAIN = -1
SEALED = -2


class Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Reports(Message):
    """One report per shard, in shard order, as `table.ROW`."""

    rows: bytes
    names: dict[int, str]
    stamps: bytes = b""  # absent once the set is chosen

    def digest(self) -> bytes:
        return hashlib.sha256(self.rows).digest()


class Append(Message):
    """A squeezed run of `table.ROW` for each job. The i-th report of a run is stamped `stamp` + i."""

    stamp: int
    keys: list[int]
    runs: list[bytes]
    names: dict[int, str]


class Note(Message):
    """Facts about a job other than its reports. Like them, they only ever add up."""

    key: int
    map_ended: bool = False
    inherited: bool = False
    failures: list[Failure] = []
    expect: int | Ranges | None = None  # what the team that ended the map phase had computed


class Choose(Message):
    """Keep this set: it is about to be proposed as the job's counted reports."""

    key: int
    reports: Reports


class Votes(Message):
    """Answers `Append`, `Note` and `Choose` once they are on disk, with a vote for each job."""

    votes: list[int]


class Pull(Message):
    """Adopt this entry, then send the reports of the shards that are not in the bitmap `have`."""

    key: int
    entry: Entry
    have: bytes


class Copy(Message):
    reports: Reports
    note: Note
    age_s: float
    blank: bool = False


class Seal(Message):
    """Stop taking reports, if you agree with the cause. Send yours unless they have this digest."""

    key: int
    entry: Entry
    cause: Cause
    digest: bytes
    settled: bool  # the sender is sealed already


class Sealed(Message):
    reducer: str
    vote: int
    cause: Cause
    digest: bytes
    reports: Reports | None


class Peek(Message):
    key: int
    entry: Entry


class Peeked(Message):
    vote: int
    have: bytes
    note: Note
    slow_workers: list[str]
    unscored: dict[int, float] = {}  # by shard, the share of its rollouts that gave no score


class Holding(Message):
    """A fingerprint of what the sender holds of each job, so that gaps get noticed."""

    fingerprints: dict[int, int]


class News(Message):
    key: int
    entry: Entry | None = None
    closed: Closed | None = None


class Fetch(Message):
    """Send the counted reports of a closed job."""

    key: int
    digest: bytes


class Heartbeat(Message):
    incarnation: int = 0  # 0 until the process has started
    voting: bool = False  # caught up on all its jobs, with a working disk
    waiting_for: str | None = None
    short_of: str | None = None
    open_jobs: int = 0
    repaired_for: int = -1  # the membership revision for which it holds all the stored reports that it should
    format: int = 1  # the latest `Spec.format` that its release knows


class Extension(Message):
    """Carries the calls of parts outside this package, and their answers."""

    name: str
    body: bytes


class Nothing(Message):
    """The receiver has no such thing, or will not do that now."""


class Started(Message):
    """Logged: the latest incarnations that wrote to this log, each with its supervisor's voucher."""

    vouchers: dict[int, str]


class CaughtUp(Message):
    key: int
    since: int


class Ages(Message):
    """Logged: at least how long each job has been open."""

    ages_s: dict[int, float]


Record = Append | Note | Choose | Copy | Started | CaughtUp | Ages
Wired = (
    Append | Note | Choose | Votes | Pull | Copy | Seal | Sealed | Peek | Peeked
    | Holding | News | Fetch | Reports | Heartbeat | Extension | Nothing
)  # fmt: skip

encode = msgspec.msgpack.Encoder().encode
decode_record: Any = msgspec.msgpack.Decoder(Record).decode
decode_envelope: Any = msgspec.msgpack.Decoder(tuple[int, Wired]).decode
