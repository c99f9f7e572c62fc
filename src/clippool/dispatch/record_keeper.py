"""The records that this reducer keeps. Each fleet's is on the live reducer that its name hashes to.

A keeper adds up the tallies that other reducers send, and saves the record to the ledger now and then. When
it moves, the next one carries on from there.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property

import msgspec
import numpy as np

from clippool.ledger import record as ledger
from clippool.model.errors import Unavailable
from clippool.model.rows import Rows
from clippool.record.doubts import Findings
from clippool.record.fleet import FleetRecord
from clippool.record.tally import TALLY, added
from clippool.reducer.process import Reducer

GATHER_S = 0.1
REVIEW_SHARE = 0.02  # of the reducer's time, at most
MAX_WAITING_ROWS, MAX_WAITING_BYTES = 100_000, 32 * 2**20  # for one fleet's review, and for all
MAX_KEPT_BYTES = 64 * 2**20
SAVE_GAP_S_PER_REDUCER = 1 / 3  # after any write, every reducer reads the keys that it follows again
SAVED_BYTES_A_SECOND = 300_000  # by all reducers together
MAX_LEDGER_SHARE = 0.5  # of its quota. The rest is for what cannot be rebuilt

logger = logging.getLogger(__name__)


class Evidence(msgspec.Struct, dict=True):
    """The tally of some of one fleet's jobs."""

    fleet: str
    rows: bytes
    names: msgspec.Raw  # a list with one for each row. Only a new doubt needs it decoded

    @cached_property
    def tally(self) -> Rows:
        return np.frombuffer(self.rows, TALLY)

    @cached_property
    def name_by_key(self) -> dict[int, str]:
        return dict(zip(self.tally["worker"].tolist(), msgspec.msgpack.decode(self.names), strict=True))


@dataclass
class _Waiting:
    evidence: list[Evidence] = field(default_factory=list)
    rows: int = 0
    size_bytes: int = 0

    def name_of(self, key: int) -> str:
        return next(one.name_by_key[key] for one in self.evidence if key in one.name_by_key)


class Keeper:
    def __init__(
        self, reducer: Reducer, keeper_of: Callable[[str], str | None], publish: Callable[[Findings], None]
    ) -> None:
        self._reducer, self._keeper_of, self._publish = reducer, keeper_of, publish
        self._store, self._findings = reducer.ports.store, reducer.state.doubts.findings
        self._records: dict[str, FleetRecord] = {}  # by fleet, the latest to be reviewed last
        self._waiting: dict[str, _Waiting] = {}
        self._waiting_bytes = 0
        self._unsaved: dict[str, FleetRecord] = {}
        self._rulings: dict[str, bytes] = {}  # by fleet: their digest at its last review

    def hear(self, evidence: Evidence) -> None:
        """Evidence that comes faster than it can be reviewed is dropped. The rest is a fair sample."""
        waiting = self._review_soon(evidence.fleet)
        if waiting.rows < MAX_WAITING_ROWS and self._waiting_bytes < MAX_WAITING_BYTES:
            waiting.evidence.append(evidence)
            waiting.rows += len(evidence.tally)
            waiting.size_bytes += (size_bytes := len(evidence.rows) + len(evidence.names))
            self._waiting_bytes += size_bytes

    async def keep_up(self) -> None:
        """Let go of the records that have moved, and review those whose workers may have been cleared."""
        for fleet in [fleet for fleet in self._records if not self._keeps(fleet)]:
            self._drop(fleet)
        if self._waiting:  # it may have come just as the last reviews ended
            self._review_soon(next(iter(self._waiting)))
        digest = self._reducer.replica.rulings.digest
        for fleet, findings in self._findings.items():
            if findings.workers and self._rulings.get(fleet, b"") != digest and self._keeps(fleet):
                self._review_soon(fleet)

    def _keeps(self, fleet: str) -> bool:
        return self._keeper_of(fleet) == self._reducer.name

    def _drop(self, fleet: str) -> None:
        del self._records[fleet]
        self._unsaved.pop(fleet, None)

    def _review_soon(self, fleet: str) -> _Waiting:
        self._reducer.tasks.once("reviewing records", self._review_all)
        return self._waiting.setdefault(fleet, _Waiting())

    async def _review_all(self) -> None:
        await asyncio.sleep(GATHER_S)
        clock = self._reducer.ports.clock
        while self._waiting:
            fleet = next(iter(self._waiting))
            try:
                record = self._records.pop(fleet, None) or await ledger.read_record(self._store, fleet)
            except Unavailable:  # an empty record in its place would end its doubts
                self._waiting[fleet] = self._waiting.pop(fleet)
                await asyncio.sleep(GATHER_S)
                continue
            began_at = clock.now()
            try:
                self._review(fleet, record)
            except Exception:  # one record's error must not stop the reducer
                logger.exception("the record of %s starts afresh", fleet or "jobs with no owner")
                self._records[fleet] = self._unsaved[fleet] = FleetRecord()
            await asyncio.sleep(min((clock.now() - began_at) / REVIEW_SHARE, 1))

    def _review(self, fleet: str, record: FleetRecord) -> None:
        reducer, waiting = self._reducer, self._waiting.pop(fleet)
        self._waiting_bytes -= waiting.size_bytes
        self._records[fleet] = self._unsaved[fleet] = record
        self._rulings[fleet] = (rulings := reducer.replica.rulings).digest
        for ruling in rulings.latest.values():
            if not (ruling.verdict or ruling.order[1]):  # an operator's `clear`
                record.clear(ruling.worker, ruling.order[0])
        if waiting.evidence:
            tally = added([one.tally for one in waiting.evidence])
            record.add(tally, waiting.name_of, reducer.ports.clock.wall_ns() / 1e9)
        known = self._findings.get(fleet, Findings(fleet))
        if (doubted := record.doubted()) != known.workers:
            self._publish(Findings(fleet, max(reducer.peers.clock.ms(), known.stamp_ms + 1), doubted))
        while sum(one.rows.nbytes for one in self._records.values()) > MAX_KEPT_BYTES:
            self._drop(next(iter(self._records)))
        reducer.tasks.once("saving records", self._save_all)

    async def _save_all(self) -> None:
        most_bytes = MAX_LEDGER_SHARE * self._reducer.tuning.ledger_quota_bytes
        while self._unsaved:
            record = self._unsaved.pop(fleet := next(iter(self._unsaved)))
            packed, is_saved = ledger.packed(record), False
            with suppress(Unavailable):
                if await self._store.size_bytes() + len(packed) < most_bytes:
                    await ledger.write(self._store, self._findings.get(fleet, Findings(fleet)), packed)
                    is_saved = True
            if not is_saved and self._records.get(fleet) is record:
                self._unsaved[fleet] = record
            gap_s = max(len(packed) / SAVED_BYTES_A_SECOND, SAVE_GAP_S_PER_REDUCER)
            await asyncio.sleep(gap_s * len(self._reducer.peers.everyone))
