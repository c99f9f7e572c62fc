"""Every reducer's part in the workers' record: it tallies closed jobs, and learns the keepers' findings.

No close waits for any of this, and what is lost on the way is not sent again.
"""

import asyncio
import logging
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace

from clippool.dispatch.record_keeper import Evidence, Keeper
from clippool.ledger.record import read_findings
from clippool.model.draws import DRAW
from clippool.model.errors import Unavailable
from clippool.model.rows import Rows
from clippool.pooling.strata import have_peers
from clippool.protocol.consensus.burst import Patience
from clippool.protocol.job.job import headline_column
from clippool.protocol.reports.sources import Folds
from clippool.protocol.reports.values import Closed, Decision, Reports
from clippool.protocol.timing import SLOW_TICK_S
from clippool.record.doubts import UNOWNED, Findings
from clippool.record.jobs import tallies_of
from clippool.record.tally import added
from clippool.reducer.process import Reducer

MIN_GATHER_S, GATHER_S_PER_REDUCER = 0.2, 0.05  # so that keepers get few messages
TURN_S, MAX_REST_S = 0.001, 0.5
TALLY_SHARE = 0.015  # of the reducer's time, at most. Jobs that then find the queue full are left out
MAX_QUEUED_BYTES = 24 * 2**20
MAX_INLINE_BYTES = 2**18  # a larger job is tallied in a thread
MAX_REPORTS = 30_000  # a larger job is sampled
MAX_ROLLOUTS = 200_000  # and so is one with more, if they are read singly
REREAD_S = 20.0  # in case a keeper's word did not arrive

logger = logging.getLogger(__name__)


class Record:
    """`keeper_of` names the live reducer that a name hashes to. `is_team` takes the name of a token."""

    def __init__(
        self, reducer: Reducer, keeper_of: Callable[[str], str | None], is_team: Callable[[str], bool]
    ) -> None:
        self._reducer, self._peers, self._doubts = reducer, reducer.peers, reducer.state.doubts
        self._keeper_of, self._is_team = keeper_of, is_team
        self._keeper = Keeper(reducer, keeper_of, self._publish)
        self._closed: deque[tuple[Closed, Reports]] = deque()
        self._queued_bytes, self._patience = 0, Patience(reducer.state.burst)
        reducer.before_voting.append(self._start)
        reducer.driver.on_decided.append(self._on_decided)
        self._peers.handle_extension("evidence", self._on_evidence)
        self._peers.handle_extension("findings", self._on_findings)

    async def _start(self) -> None:
        with suppress(Unavailable):
            await self._reread()
        self._reducer.tasks.every(REREAD_S, self._reread)
        self._reducer.tasks.every(SLOW_TICK_S, self._keeper.keep_up)

    # Findings

    async def _reread(self) -> None:
        for findings in await read_findings(self._reducer.ports.store):
            self._doubts.learn(findings)

    async def _on_findings(self, body: bytes) -> bytes:
        self._doubts.learn(msgspec.msgpack.decode(body, type=Findings))
        return b""

    def _publish(self, findings: Findings) -> None:
        self._doubts.learn(findings)
        body = msgspec.msgpack.encode(findings)
        for name in self._peers.everyone:
            self._reducer.tasks.spawn(self._peers.call_extension(name, "findings", body))

    # Evidence

    async def _on_evidence(self, body: bytes) -> bytes:
        self._keeper.hear(msgspec.msgpack.decode(body, type=Evidence))
        return b""

    def _on_decided(self, key: int, value: Decision) -> None:
        """A closed job is tallied by its first live replica."""
        if not isinstance(value, Closed) or value.is_from_backup or self._queued_bytes > MAX_QUEUED_BYTES:
            return
        partition_map, held = self._reducer.maps.current, self._reducer.state.unarchived.get(key)
        first = next(filter(self._peers.is_live, partition_map.placement_of(key).reducers), None)
        if first == self._peers.name and held and held.reports:
            self._closed.append((value, replace(held.reports, uris=b"")))
            self._queued_bytes += _size_bytes(value, held.reports)
            self._reducer.tasks.once("tallying", self._tally_all)

    async def _tally_all(self) -> None:
        now = self._reducer.ports.clock.now
        while self._closed:
            await asyncio.sleep(max(MIN_GATHER_S, GATHER_S_PER_REDUCER * len(self._peers.everyone)))
            tallies, names, began_at = defaultdict[str, list[Rows]](list), dict[int, str](), now()
            for _ in range(len(self._closed)):
                while self._patience.waits(now()):
                    await asyncio.sleep(MIN_GATHER_S)
                    began_at = now()
                if (took_s := now() - began_at) > TURN_S:
                    await asyncio.sleep(min(took_s / TALLY_SHARE, MAX_REST_S))
                    began_at = now()
                for fleet, tally in await self._tally_next(names):
                    tallies[fleet].append(tally)
            for fleet, own in tallies.items():
                self._send(fleet, added(own), names)
                await asyncio.sleep(0)

    async def _tally_next(self, names: dict[int, str]) -> list[tuple[str, Rows]]:
        closed, reports = self._closed.popleft()
        self._queued_bytes -= (size_bytes := _size_bytes(closed, reports))
        work = partial(list[tuple[str, Rows]], self._tallies(closed, reports, names))
        try:
            return await self._reducer.ports.offload(work) if size_bytes > MAX_INLINE_BYTES else work()
        except Exception:  # one job's error must not stop the reducer
            logger.exception("failed to add a job to the workers' record")
            return []

    def _tallies(self, closed: Closed, reports: Reports, names: dict[int, str]) -> Iterator[tuple[str, Rows]]:
        """For each fleet with a part in the job, of its first metric. It adds their workers to `names`.

        A `from_job` is left out, since the record has had its reports before. So is a job with several
        versions of the code, whose workers may rightly differ.
        """
        if closed.summary.status != "final" or (spec := closed.spec).own_scores or spec.from_job:
            return
        if spec.task and not closed.only_task_code and (result := closed.job.result) and result.task_code:
            return
        folds = Folds(spec, reports, only_complete=True)
        rows, owner, column = folds.figures.array, closed.summary.owner, headline_column(spec)
        at = rows["values"][:, column, 2].nonzero()[0]
        if spec.strata:
            stratum = np.array(spec.strata)[spec.group_index()[rows["shard"][at]]]
            if not len(at := at[have_peers(stratum, rows["worker"][at])]):
                return
        most = MAX_REPORTS
        if (rollouts := rows["values"][at, column, 2].sum()) > MAX_ROLLOUTS and folds.has_shared:
            most = min(most, math.ceil(len(at) * MAX_ROLLOUTS / rollouts))
        if len(at) > most:
            at = np.random.default_rng(closed.closed_ms).choice(at, most, replace=False)
        rows = rows if len(at) == len(rows) else rows.take(at)
        group = spec.group_index()[rows["shard"]] if spec.groups else np.zeros(len(at), np.int64)

        def fleet_of(token: str) -> str:
            return owner or (token if token and self._is_team(token) else UNOWNED)

        yield from tallies_of(
            rows["values"], folds.ran(at), column, group, fleet_of, self._doubts.in_job, names
        )

    def _send(self, fleet: str, tally: Rows, names: dict[int, str]) -> None:
        if keeper := self._keeper_of(fleet):
            listed = msgspec.msgpack.encode(list(map(names.__getitem__, tally["worker"].tolist())))
            body = msgspec.msgpack.encode(Evidence(fleet, tally.tobytes(), msgspec.Raw(listed)))
            self._reducer.tasks.spawn(self._peers.call_extension(keeper, "evidence", body))


def _size_bytes(closed: Closed, reports: Reports) -> int:
    return len(closed.body) + len(reports.rows) + reports.draws.count * DRAW.itemsize
