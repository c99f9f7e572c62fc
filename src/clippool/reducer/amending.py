"""Follows the ledger's amendments, erases deleted jobs from this disk, and expired reports from its log."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.msgpack import encode

from clippool.ledger.amendments import BARRIER_FORMAT, amend, bar_earlier_releases, follow
from clippool.model.amendments import Amendment, JobPlace
from clippool.model.errors import Unavailable
from clippool.model.note import Note
from clippool.model.presence import PRESENT, Presence
from clippool.model.spec import key_of
from clippool.protocol.consensus.state import State
from clippool.protocol.timing import RETRY_S, SLOW_TICK_S
from clippool.reducer.archiver import Archiver
from clippool.reducer.deletions import TELL, Deletions
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports
from clippool.reducer.sharing import SharedReads
from clippool.reducer.tasks import Tasks

FOLLOW_EVERY_S = 2 * SLOW_TICK_S
RENEW_LOG_EVERY_S = 20.0  # at most, since every open job is then written again
LOG_TERMS = 4  # the log is renewed so often in each `keep_reports_s`, since a quiet one never fills a file


class Amender:
    def __init__(
        self,
        state: State,
        deletions: Deletions,
        archiver: Archiver,
        maps: Maps,
        peers: Peers,
        ports: Ports,
        tasks: Tasks,
        keep_reports_s: float,
        note: Callable[[int, Note], Awaitable[object]],
    ) -> None:
        self._note = note
        self._state, self._archiver, self._maps, self._peers = state, archiver, maps, peers
        self._store, self._archive, self._tasks = ports.store, ports.archive, tasks
        self._known = ports.archive.amendments = state.amendments
        self._deletions, self._now, self._is_log_stale = deletions, ports.clock.now, False
        self._wall_ns, self._term_s = ports.clock.wall_ns, max(keep_reports_s / LOG_TERMS, FOLLOW_EVERY_S)
        self._log_term, self._has_barred = self._term(), False
        self._barring = SharedReads[None]()

    async def read_first(self) -> None:
        while not self._known.are_read:
            try:
                await self.catch_up()
                self._known.are_read = True
            except Unavailable:
                await asyncio.sleep(10 * RETRY_S)

    def start(self) -> None:
        self._tasks.every(FOLLOW_EVERY_S, self._follow)
        self._tasks.every(FOLLOW_EVERY_S, self._erase)
        self._tasks.every(FOLLOW_EVERY_S, self._expire)

    async def catch_up(self) -> None:
        await self._store.read([])  # no scan is older than this
        await self._follow()

    async def _follow(self) -> None:
        deletions, asked_at = self._deletions, self._now()
        deletions.number, news, is_barred = await follow(self._store, deletions.number)
        self._has_barred &= is_barred
        for job, amendment in news.items():
            deletions.take(job, amendment)
        deletions.followed_at = max(deletions.followed_at, asked_at)
        if deletions.number and not self._has_barred:
            self._tasks.once("barring earlier releases", self._bar_earlier_releases)

    async def _bar_earlier_releases(self) -> None:
        """A burst of first amendments shares one try, or each would send transactions of its own."""

        async def bar() -> None:
            if not self._has_barred:
                await bar_earlier_releases(self._store)
                self._has_barred = True

        if not self._has_barred and self._maps.current.known_format >= BARRIER_FORMAT:
            await self._barring.get(None, bar)

    async def amend(
        self, job: JobPlace, change: Callable[[Amendment], Amendment], presence: Presence = PRESENT
    ) -> Amendment:
        """Returns once every reducer that answers knows. The others read it from the ledger."""
        await self._bar_earlier_releases()
        self._deletions.take(job, amendment := await amend(self._store, job, change, presence))

        async def tell(name: str) -> None:
            with suppress(Unavailable):
                await self._peers.call_extension(name, TELL, encode((job, amendment)))

        await asyncio.gather(*(tell(name) for name in self._peers.everyone if not self._peers.is_lost(name)))
        return amendment

    async def delete(self, job: JobPlace, presence: Presence = PRESENT) -> None:
        deletion = await amend(self._store, job, Amendment(is_deleted=True).merged, presence)
        await self._deletions.announce(job, deletion)

    async def _erase(self) -> None:
        """A job that is still open here is cancelled first. Its siblings may have lost its tombstone."""
        unerased, state = self._known.unerased, self._state
        for key in self._known.deleted.keys() & state.jobs.keys():
            if (entry := state.jobs[key].entry) and self._known.is_deleted(key, entry):
                self._tasks.once(("cancelling", key), self._cancel, key)
        if not (
            keys := {key for key in unerased.copy() if key not in state.jobs and key not in state.unarchived}
        ):
            return
        unerased -= keys
        try:
            left = await self._archive.erase(sorted(keys))
        except OSError:
            left = keys
        unerased |= left
        if left != keys:
            self._renew_log_soon()

    async def _cancel(self, key: int) -> None:
        with suppress(Unavailable):
            await self._note(key, Note(cancelled=True))

    def _term(self) -> int:
        """By the wall clock, so that restarts put off no renewal. Each reducer's terms end at other times."""
        return int(self._wall_ns() / 1e9 / self._term_s + key_of(self._peers.name) / 2**64)

    async def _expire(self) -> None:
        if (term := self._term()) != self._log_term:
            self._log_term = term
            self._renew_log_soon()

    def _renew_log_soon(self) -> None:
        self._is_log_stale = True
        self._tasks.once("renewing the log", self._renew_log)

    async def _renew_log(self) -> None:
        while self._is_log_stale:
            self._is_log_stale = False
            await self._archiver.renew_log()
            await asyncio.sleep(RENEW_LOG_EVERY_S)
