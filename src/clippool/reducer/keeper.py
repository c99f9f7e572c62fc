"""Keeping the counted reports of closed jobs: archiving them, serving them, and repairing lost copies.

Reports are served only if they match the digest in the ledger, so any reducer's copy is as good as another's.
"""

import asyncio
import logging
import math
from bisect import bisect_left
from collections.abc import Sequence
from contextlib import suppress

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.ledger.index import DONE, Indexed
from clippool.ledger.records import Closed, in_groups
from clippool.ledger.values import dump, load
from clippool.model.errors import Expired, Unavailable
from clippool.model.spec import key_of
from clippool.reducer.catchup import transfer_timeout_s
from clippool.reducer.directory import Directory
from clippool.reducer.held import Contents
from clippool.reducer.messages import ABSTAIN, Fetch, Nothing, Reports, Votes
from clippool.reducer.peers import Peers
from clippool.reducer.placement import holders, node_of
from clippool.reducer.ports import Ports
from clippool.reducer.replica import Replica
from clippool.reducer.share import Share
from clippool.reducer.table import names_in

ARCHIVE_AFTER_S = 0.5  # jobs tend to close together, and their results come first
MAX_ARCHIVE_BYTES = 4 * 2**20
MAX_UNARCHIVED_SHARDS = 5_000_000
REPAIR_PAGE = 1_000
MAX_PAGES_READ_AT_ONCE = 16
REST_PER_WHOLE_PAGE_S = 0.1
REPAIR_LANES = 2  # one fetches while the other writes
MAX_JOBS_PER_FETCH = 128
MAX_SHARDS_PER_FETCH = 128_000
SAY_WHY_LACKING_EVERY_S = 30
LOST_AFTER_S = 5  # a restore writes results first, and their reports a moment later
VERIFIED_AT_START = 100  # the newest jobs may have only two copies yet, so neither may rot unseen

logger = logging.getLogger(__name__)


class Keeper:
    def __init__(
        self, replica: Replica, directory: Directory, peers: Peers, ports: Ports, keep_s: float
    ) -> None:
        self.finished: dict[int, tuple[Contents, Closed, float]] = {}  # closed, and not archived yet
        self.problem: str | None = None
        self.owed: set[int] = set()  # those of which its disk may have held one of only two copies
        self.lacking = 0  # copies that the last repair could not get
        self.denied: set[int] = set()  # no reducer had these, so a routine repair does not ask again
        self.given_up: Sequence[str] = ()  # nodes whose silence means that they have no copy
        self._replica, self._directory, self._peers, self._keep_s = replica, directory, peers, keep_s
        self._archive, self._clock = ports.archive, ports.clock
        self._last_share = Share(peers.name, peers.nodes)
        self._max_pages_read = MAX_PAGES_READ_AT_ONCE
        self._said_at = -math.inf
        self._feared_lost: dict[int, tuple[str, bytes, float]] = {}  # id, digest, and since when
        self._gap_until = ""  # the cursor that an unfinished repair had reached
        replica.on_finished = self._on_finished
        peers.answer(Fetch, self._on_fetch)

    async def _on_fetch(self, _sender: str, fetch: Fetch) -> Reports | Votes | None:
        try:
            return await self._own_copy(fetch.key, fetch.digest)
        except Unavailable:
            return Votes([ABSTAIN])  # `Nothing` would say that there is no copy here

    def _on_finished(self, contents: Contents, closed: Closed, was_voter: bool) -> None:
        self.finished[contents.key] = contents, closed, self._clock.now()
        if not was_voter and not self._in_memory(contents, closed.digest):
            self.owed.add(contents.key)

    def _keep_since_ms(self) -> int:
        return self._clock.wall_ns() // 10**6 - int(self._keep_s * 1000)

    def is_backed_up(self) -> bool:
        return sum(contents.spec.shards for contents, _, _ in self.finished.values()) > MAX_UNARCHIVED_SHARDS

    def _in_memory(self, contents: Contents, digest: bytes) -> Reports | None:
        if contents.table.digest() != digest:
            return contents.chosen.get(digest)
        rows = contents.table.rows()
        return Reports(rows.tobytes(), names_in(rows, self._replica.names))

    async def _own_copy(self, key: int, digest: bytes) -> Reports | None:
        if digest == (nothing := Reports(b"", {})).digest():  # such a job may have left no trace in any log
            return nothing
        contents = self.finished[key][0] if key in self.finished else self._replica.jobs.get(key)
        if contents and (reports := self._in_memory(contents, digest)):
            return reports
        try:
            blob = await self._archive.get(key)
        except OSError as error:
            raise Unavailable(str(error)) from error
        with suppress(msgspec.DecodeError, UnicodeDecodeError, RuntimeError):  # a damaged copy is no copy
            if blob and (reports := load(blob, Reports)).digest() == digest and _names_hold(reports):
                return reports
        return None

    async def _peers_copy(self, key: int, closed: Closed) -> Reports | None:
        """None only if every reducer that could have it says that it has not."""
        likely = dict.fromkeys([*holders(key, closed.reducers, self._peers.nodes), *self._peers.everyone])
        unheard = []
        for reducer in sorted(likely, key=lambda name: not self._peers.is_live(name)):
            if reducer != self._peers.name:
                answer = None
                if not self._peers.is_live(reducer) and node_of(reducer) in self.given_up:
                    continue
                if self._peers.is_started(reducer):
                    timeout_s = transfer_timeout_s(closed.job.spec.shards)
                    answer = await self._peers.call(reducer, Fetch(key, closed.digest), timeout_s)
                if isinstance(answer, Reports) and answer.digest() == closed.digest:
                    return answer
                if not isinstance(answer, Nothing):
                    unheard.append(reducer)
        if unheard:
            raise Unavailable(
                f"the reports of job {closed.job.id} may be on {unheard[0]}, which does not answer"
            )
        return None

    async def counted(self, key: int, closed: Closed) -> Reports:
        if closed.closed_ms < self._keep_since_ms():
            raise Expired(
                f"the reports of job {closed.job.id} were kept for {self._keep_s:g} s; its result stays"
            )
        with suppress(Unavailable):
            if reports := await self._own_copy(key, closed.digest):
                return reports
        reports = await self._peers_copy(key, closed)
        if not reports:
            raise Unavailable(
                f"no reducer has the reports of job {closed.job.id}; restore them from a backup"
            )
        if self.should_fetch(key, closed.reducers):
            await self._put([(key, closed.closed_ms, dump(reports))])
        return reports

    async def _put(self, items: list[tuple[int, int, bytes]]) -> bool:
        try:
            await self._archive.put(items)
        except OSError as error:
            self.problem = f"its archive: {error}"
            return False
        self.problem = None
        return True

    async def archive_finished(self) -> bool:
        """Move closed jobs from memory to the archive. False if a copy is left for `repair` to fetch."""
        ripe_at, whole = self._clock.now() - ARCHIVE_AFTER_S, True
        ripe = [key for key, (_, _, at) in self.finished.items() if at <= ripe_at]
        while ripe:
            items, taken, size = [], [], 0
            while ripe and size < MAX_ARCHIVE_BYTES:
                taken.append(key := ripe.pop())
                contents, closed, _ = self.finished[key]
                reports = self._in_memory(contents, closed.digest)
                if not reports:
                    with suppress(Unavailable):
                        reports = await self._peers_copy(key, closed)
                if reports:
                    items.append((key, closed.closed_ms, dump(reports)))
                    size += len(reports.rows)
                whole &= bool(reports)
                await asyncio.sleep(0)
            if not await self._put(items):
                break
            for key in taken:
                del self.finished[key]
        return whole

    async def expire(self) -> None:
        with suppress(OSError):
            await self._archive.expire(self._keep_since_ms())

    async def repair(self, thorough: bool, at_start: bool = False) -> None:
        """Fetch the copies that are lacking here, newest first."""
        sought = self.owed - self.finished.keys()
        if thorough or at_start:
            self.denied.clear()
        try:
            self.lacking = await self._repair_pages(thorough, at_start)
            self._max_pages_read = MAX_PAGES_READ_AT_ONCE
            if not self.lacking:
                self.owed -= sought
                self._gap_until = ""
        except Unavailable:
            self._max_pages_read = 1  # on a slow link, a long read may never be in time
            raise
        except OSError as error:
            raise Unavailable(str(error)) from error

    async def _repair_pages(self, thorough: bool, at_start: bool) -> int:
        """A quick repair stops at a whole page that no unfinished repair has made so.

        A start is never quick: its disk may be old, and neither clocks nor restores keep jobs in order.
        """
        cursor, lacking, since_ms = "", 0, self._keep_since_ms()
        archived = await self._archive.keys() if at_start else np.empty(0, np.uint64)
        store, unread, pages = self._directory.ledger.store, list[Indexed](), 1
        while unread := unread or await DONE.newest(store, cursor, pages * REPAIR_PAGE):
            page, unread = unread[:REPAIR_PAGE], unread[REPAIR_PAGE:]
            kept = page[: bisect_left(page, True, key=lambda job: job.at_ms < since_ms)]
            mine = [key for key in self._share().among(kept) if key not in self.finished]
            mine = [key for key in mine if key not in self.denied] if self.denied else mine
            keys, is_last = await self._archive.lacking(_not_in(archived, mine)), len(kept) < REPAIR_PAGE
            if at_start and not cursor:
                keys += await self._spoiled([key for key in mine[:VERIFIED_AT_START] if key not in keys])
            cursor, pages = page[-1].cursor, 1 if keys else min(2 * pages, self._max_pages_read)
            if keys and not is_last:
                self._gap_until = max(self._gap_until, cursor)
            lacking += await self._fetch_all(keys)
            is_whole = mine and not keys and page[0].cursor > self._gap_until
            if is_last or (is_whole and not thorough and not at_start):
                break
            await asyncio.sleep(REST_PER_WHOLE_PAGE_S if thorough and not keys else 0)
        return lacking

    async def worth_replaying(self, logged: list[int]) -> list[int]:
        """Of the jobs in the log, oldest first, those that may not be archived. The newest are made again."""
        older, newest = logged[:-VERIFIED_AT_START], logged[-VERIFIED_AT_START:]
        with suppress(OSError):
            older = await self._archive.lacking(older)
        return older + newest

    async def _look_up_closed(self, keys: list[int]) -> dict[int, Closed]:
        """Leaves out those that are on their way to the archive."""
        found = await self._directory.look_up_all(keys)
        return {
            key: job for key, job in found.items() if isinstance(job, Closed) and key not in self.finished
        }

    async def _spoiled(self, keys: list[int]) -> list[int]:
        """Those whose copy here does not match its digest."""
        closed = await self._look_up_closed(keys)
        return [key for key, job in closed.items() if not await self._own_copy(key, job.digest)]

    def should_fetch(self, key: int, sealers: Sequence[str]) -> bool:
        return key not in self.finished and self._share().has(key, sealers)

    def _share(self) -> Share:
        if self._last_share.nodes is not self._peers.nodes:
            self._last_share = Share(self._peers.name, self._peers.nodes)
        return self._last_share

    async def _fetch_all(self, keys: list[int]) -> int:
        """Returns how many may still be had later."""
        groups = in_groups(await self._look_up_closed(keys), MAX_JOBS_PER_FETCH, MAX_SHARDS_PER_FETCH)

        async def lane() -> int:
            return sum([await self._fetch(group) for group in groups])

        return sum(await asyncio.gather(*(lane() for _ in range(REPAIR_LANES))))

    async def _any_copy(self, key: int, closed: Closed) -> Reports | None:
        """The last one may be in an archive that this reducer has set aside."""
        try:
            return await self._peers_copy(key, closed) or await self._own_copy(key, closed.digest)
        except Unavailable:
            if reports := await self._own_copy(key, closed.digest):
                return reports
            raise

    async def _fetch(self, closed: dict[int, Closed]) -> int:
        copies = await asyncio.gather(*map(self._any_copy, closed, closed.values()), return_exceptions=True)
        items, later = [], 0
        for (key, job), copy in zip(closed.items(), copies, strict=True):
            if isinstance(copy, Reports):
                items.append((key, job.closed_ms, dump(copy)))
            elif isinstance(copy, Unavailable):
                later += 1
                self._say_why_lacking(copy)
            elif copy:
                raise copy
            else:
                self._feared_lost.setdefault(key, (job.job.id, job.digest, self._clock.now()))
                self.denied.add(key)
        return later if await self._put(items) else len(closed)

    async def log_losses(self) -> None:
        """Name the jobs whose reports no reducer had, unless they have come since."""
        due_at = self._clock.now() - LOST_AFTER_S
        for key, (job_id, digest, since) in list(self._feared_lost.items()):
            if since <= due_at:
                with suppress(Unavailable):
                    if not await self._own_copy(key, digest):
                        logger.error("no reducer has the reports of job %s", job_id)
                    del self._feared_lost[key]

    def _say_why_lacking(self, why: Unavailable) -> None:
        if self._clock.now() - self._said_at > SAY_WHY_LACKING_EVERY_S:
            self._said_at = self._clock.now()
            logger.warning("%s. Bring it back, or drain its node and run `clippool cluster accept-loss`", why)


def _not_in(ascending: NDArray[np.uint64], keys: list[int]) -> list[int]:
    sought = np.array(keys, np.uint64)
    return list(sought[ascending.searchsorted(sought) == ascending.searchsorted(sought, "right")].tolist())


def _names_hold(reports: Reports) -> bool:
    return all(worker == (key_of(name) if name else 0) for worker, name in reports.names.items())
