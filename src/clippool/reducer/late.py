"""Reads a closed job's late reports from a quorum, and judges by that whether damaged ones are lost.

Each was saved on a quorum before it was answered. So a quorum of replicas that have lost none has them all,
whatever the others have lost.
"""

import asyncio
import io
import logging
from collections.abc import Collection
from contextlib import suppress
from functools import partial
from itertools import pairwise

from clippool.model.errors import Expired, Unavailable
from clippool.model.provenance import Source
from clippool.model.rollouts import Layout
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.messages import Fetch, Fetched
from clippool.protocol.reports import values
from clippool.protocol.reports.late import are_awaited, are_of, by_job, of_shards, ranked, where
from clippool.protocol.reports.values import Closed, Reports, Unreadable, row_dtype
from clippool.protocol.timing import CALL_TIMEOUT_S, SLOW_TICK_S, TRANSFER_S_PER_SHARD
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports
from clippool.reducer.quorum import Quorum
from clippool.reducer.sharing import SharedReads
from clippool.storage.blobs import Blobs, joined
from clippool.storage.encoding import pack_reports, unpack_reports
from clippool.storage.repair import FetchSlice, seal, unseal
from clippool.storage.segment import Slice

PAGE_SLICES = 48  # of rows, if each cell has one. Each page takes a pass over every replica's chain
PAST_ALL_CELLS = 2**32 - 1

Cells = tuple[int, int] | None  # where a range starts and stops, or all

logger = logging.getLogger(__name__)


class LateLost(Expired):
    """Damage took them, and not their age."""


class LateReads:
    def __init__(self, replica: Replica, quorum: Quorum, peers: Peers, ports: Ports) -> None:
        self._replica, self._state, self._quorum, self._peers = replica, replica.state, quorum, peers
        self._archive, self._offload = ports.archive, ports.offload
        self._lost: set[int] = set()  # the keys of broken chains that a quorum could not make up for
        self._expired: set[int] = set()  # those of them that were due to go anyway
        self._tried: set[int] = set()  # and of all that were judged since their doubt ended
        self._reads = SharedReads[Fetched | None]()
        self._asked: dict[int, set[int | None]] = {}  # by key, the shards for its next read. None is all
        self.blobs = Blobs()
        peers.handle_extension("late", self._answer_slice)

    async def answer(self, sender: str, fetch: Fetch) -> Fetched | None:
        """Raises `OSError` or `Unreadable`."""
        if not self._replica.votes_on(key := fetch.key, fetch.version):
            return None
        if cells := fetch.cells:
            own = await self._reads.get((key, cells), partial(self._read_own, key, range(*cells)))
        else:
            self._asked.setdefault(key, set()).add(fetch.shard)
            own = await self._reads.get(key, partial(self._read_asked, key))
        if not self._replica.votes_on(key, fetch.version):  # it may have left while it waited
            return None
        if not own or not own.reports:
            return own
        reports = of_shards(own.reports, None if fetch.shard is None else self._cells_of(key, [fetch.shard]))
        if reports.size_bytes <= values.SLICE_BYTES or sender == self._peers.name:
            return Fetched(reports)
        packed = await self._offload(partial(pack_reports, reports, with_stamps=True))
        return Fetched(None, len(packed), blob=self.blobs.keep(packed))

    async def _read_asked(self, key: int) -> Fetched | None:
        asked = self._asked.pop(key)
        if None in asked:
            return await self._read_own(key, None)
        return await self._read_own(key, self._cells_of(key, [one for one in asked if one is not None]))

    def _cells_of(self, key: int, shards: list[int]) -> list[int]:
        """With those of their single rollouts."""
        if not (facts := self._state.facts_cache.get(key)):
            return shards
        layout = Layout.of(facts.spec)
        return [cell for shard in shards for part in layout.parts_of_shard(shard) for cell in part]

    async def _read_own(self, key: int, shards: Collection[int] | None) -> Fetched | None:
        recent = [of_shards(reports, shards) for _, _, reports in by_job(self._state.late, key)]
        try:
            reports = await self._archive.late(key, shards) or Reports()
        except Unreadable:
            reports = None
        closed = self._state.closed(key)
        has_expired = closed and await self._archive.has_late_expired(key, closed)
        if self._archive.doubts_late_of(key):
            return None
        # The asker's clock may be behind this one.
        if has_expired:
            return Fetched(None, is_lost=True, has_expired=True)
        if reports is None:
            return Fetched(None, is_lost=True)
        if reports.size_bytes + sum(one.size_bytes for one in recent) <= values.SLICE_BYTES:
            return Fetched(ranked([reports, *recent]))
        return Fetched(await self._offload(partial(ranked, [reports, *recent])) if recent else reports)

    async def _answer_slice(self, body: bytes) -> bytes:
        request = unseal(body, FetchSlice)
        return seal(self.blobs.slice(request.blob, request.start))

    async def read(self, key: int, closed: Closed, shard: int | None = None) -> Reports:
        """They are `ranked`. With a `shard`, those of others may be left out."""
        if shard is not None or not (pages := self._pages(closed)):
            return await self._read_page(key, closed, shard, None, set())
        rows, stamps, names, metrics = io.BytesIO(), io.BytesIO(), dict[int, Source](), 1
        silent = set[str]()
        for cells in pages:
            if (page := await self._read_page(key, closed, None, cells, silent)).rows:
                page = await self._offload(partial(where, page, are_of(page, range(*cells))))
                rows.write(page.rows)
                stamps.write(page.stamps)
                names |= page.names
                metrics = page.metrics
        return Reports(rows.getvalue(), names, metrics, stamps.getvalue())

    def _pages(self, closed: Closed) -> list[tuple[int, int]]:
        """A large job's cells. Each page comes from a quorum by itself, so only the reader holds all."""
        row_bytes = row_dtype(len(closed.spec.metric_names) or 1).itemsize
        step = max(PAGE_SLICES * values.SLICE_BYTES // row_bytes, 1)
        starts = range(0, Layout.of(closed.spec).cells, step)
        return list(pairwise([*starts, PAST_ALL_CELLS])) if starts[1:] else []

    async def _read_page(
        self, key: int, closed: Closed, shard: int | None, cells: Cells, silent: set[str]
    ) -> Reports:
        with suppress(Unavailable):
            return await self._read_once(key, closed, silent, shard, cells)
        silent.clear()
        await asyncio.sleep(SLOW_TICK_S)  # the first read may be what finds damage, which is soon mended
        return await self._read_once(key, closed, silent, shard, cells)

    async def _read_once(
        self, key: int, closed: Closed, silent: set[str], shard: int | None = None, cells: Cells = None
    ) -> Reports:
        """`silent` gets the holders that do not answer, so that a later page does not wait for them again."""
        placement = self._quorum.placement(key)
        fetch = Fetch(
            key,
            late=True,
            version=self._quorum.maps.current.version,
            shard=shard,
            cells=cells,
        )
        timeout_s = CALL_TIMEOUT_S + closed.summary.shards * TRANSFER_S_PER_SHARD
        live = [name for name in placement.reducers if self._peers.is_live(name) and name not in silent]
        given = await asyncio.gather(*(self._fetch(name, fetch, timeout_s) for name in live))
        silent.update(name for name, answer in zip(live, given, strict=True) if not answer)
        answers = [answer for answer in given if answer]
        whole = [answer.reports or Reports() for answer in answers if not answer.is_lost]
        if len(whole) >= placement.quorum:
            distinct_sets = [one for at, one in enumerate(whole) if one not in whole[:at]]
            late = await self._offload(partial(ranked, distinct_sets)) if distinct_sets[1:] else whole[0]
            if are_awaited(closed.late_before_ns, late):
                raise Unavailable(
                    f"a restore has yet to store the late reports of job {closed.summary.id}; "
                    "if it was cut short, run it again"
                )
            return late
        job_id = closed.summary.id
        if len(placement.reducers) - sum(answer.has_expired for answer in answers) < placement.quorum:
            raise Expired(f"any late reports of job {job_id} have passed the cluster's keep_reports_s")
        if len(answers) == len(placement.reducers):
            raise LateLost(f"no replica has all the late reports of job {job_id} any more; a backup may")
        raise self._quorum.unavailable(key)

    async def _fetch(self, holder: str, fetch: Fetch, timeout_s: float) -> Fetched | None:
        async def slice_at(start: int) -> Slice | None:
            request = seal(FetchSlice(fetch.key, start, answer.blob))
            part: Slice | None = unseal(
                await self._peers.call_extension(holder, "late", request), Slice | None
            )
            return part

        if not isinstance(answer := await self._peers.call(holder, fetch, timeout_s), Fetched):
            return None
        if not answer.blob:
            return answer
        with suppress(Unavailable):
            if packed := await joined(answer.total_bytes, slice_at):
                return Fetched(await self._offload(partial(unpack_reports, packed)))
        return None

    @property
    def is_judging(self) -> bool:
        """Whether a broken chain has yet to be compared with a quorum."""
        return bool(self._archive.broken_late().keys() - self._tried - self._lost)

    async def judge_damage(self, told: dict[int, list[tuple[int, int, int]]]) -> None:
        """Mend broken chains that held nothing which a quorum lacks, such as a report that was never saved.

        `told` has the chains that others cannot read, for `note_lost_late`. Those that prove lost are noted.
        """
        broken = self._archive.broken_late()
        self._lost &= broken.keys()
        self._tried &= broken.keys()
        self._expired &= self._lost
        offered, lost = self._archive.take_offered_late() & broken.keys(), len(self._lost - self._expired)
        for key in sorted((broken.keys() | told.keys()) - self._lost | offered):
            losses, is_in_doubt = told.pop(key, []), self._archive.doubts_late_of(key)
            with suppress(Unavailable, Unreadable, OSError):
                if self._replica.votes_on(key, self._replica.map.version) and (
                    closed := self._state.closed(key)
                ):
                    try:
                        reports = await self._read_once(key, closed, set())
                    except Expired as error:
                        self._lost.add(key)
                        if not isinstance(error, LateLost):
                            self._expired.add(key)
                        await self._archive.note_lost_late(losses)
                    else:
                        if key in broken:
                            await self._archive.make_late_whole(key, closed.closed_ms, reports)
            if not is_in_doubt:
                self._tried.add(key)
        if (count := len(self._lost - self._expired)) > lost:
            logger.error("no replica has a good copy of the late reports of %d closed jobs", count)
