"""Each fleet's record and its findings, as the ledger holds them. Both can be rebuilt from later jobs."""

import logging
from typing import TypeVar

import msgspec

from clippool.ledger.store import PAST_ALL, Store, Stored, Txn
from clippool.record.doubts import Findings
from clippool.record.fleet import ROW, Case, FleetRecord

RECORDS = b"record/scores/"  # each is followed by the fleet's name
FINDINGS = b"record/findings/"

T = TypeVar("T")
logger = logging.getLogger(__name__)


class _Checkpoint(msgspec.Struct):
    rows: bytes
    cases: dict[int, Case]
    clock: float
    cleared: dict[str, int]

    def __post_init__(self) -> None:
        if len(self.rows) % ROW.itemsize:
            raise ValueError("its rows are not whole")


async def read_record(store: Store, fleet: str) -> FleetRecord:
    (stored,) = await store.read([RECORDS + fleet.encode()])
    found = _decoded(stored, _Checkpoint) if stored else None
    return FleetRecord(found.rows, found.cases, found.clock, found.cleared) if found else FleetRecord()


async def read_findings(store: Store) -> list[Findings]:
    stored = await store.scan(FINDINGS, FINDINGS + PAST_ALL)
    return [found for one in stored if (found := _decoded(one, Findings))]


def packed(record: FleetRecord) -> bytes:
    """Without the names that ran only one job, which are often a sandbox's and never come again."""
    rows = record.rows.compress(record.rows["jobs"] > 1).tobytes()
    return msgspec.msgpack.encode(_Checkpoint(rows, record.cases, record.clock, record.cleared))


async def write(store: Store, findings: Findings, record: bytes) -> None:
    """It needs no guard: a write that comes late costs only a few jobs' evidence."""
    for prefix, value in (FINDINGS, msgspec.msgpack.encode(findings)), (RECORDS, record):
        await store.commit(Txn({}, {prefix + findings.fleet.encode(): value}))


def _decoded(stored: Stored, kind: type[T]) -> T | None:
    try:
        return msgspec.msgpack.decode(stored.value, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError):
        logger.error("the stored %s cannot be read", stored.key.decode(errors="replace"))
        return None
