"""Keeps this reducer's archive as full as its siblings', and knows when it is not.

A heartbeat says how many results its sender has archived. When that number grows, each sibling asks for the
new keys, and copies the jobs that it lacks. So a miss costs what was missed. Whole archives are compared only
once for each run of a sibling.

A job closes on a quorum. So a replica has every job that closed before some moment once it has since caught
up with enough siblings to make a quorum with itself. One that is away or slow is not needed.
"""

import asyncio
import math
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from clippool.model.cluster import Tuning
from clippool.model.errors import Unavailable
from clippool.protocol.consensus.burst import Patience
from clippool.protocol.messages import Decide
from clippool.protocol.placement.health import has_lost_quorum
from clippool.protocol.placement.partitions import Placement, partition_of
from clippool.protocol.placement.recovery import can_decide_without
from clippool.protocol.reports.values import Closed
from clippool.protocol.timing import CALL_TIMEOUT_S, CALM_S, SLOW_TICK_S
from clippool.reducer.archiver import Archiver
from clippool.reducer.driver import Driver
from clippool.reducer.late import LateReads
from clippool.reducer.pacer import Pacer
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import Tasks
from clippool.storage.repair import AskNews, News, Repair, seal, unseal

MAX_BEHIND_S = 20 * SLOW_TICK_S  # a healthy reducer has every job that its siblings archived before that
STALL_S = 2 * SLOW_TICK_S  # the others may have closed jobs without a process that stood still this long
SWEEP_EVERY_S = 20 * SLOW_TICK_S
COMPARE_LATE_EVERY_S = 5 * SLOW_TICK_S  # a difference is copied once it has been seen twice
TRY_AGAIN_S = 2 * SLOW_TICK_S
SALVAGE_WAIT_S = 60  # for a reducer that was running, and may only be paused or restarting
SALVAGE_TRIES = 10  # a damaged disk fails every one, and must not hold up the rest
REPAIR_TIMEOUT_S = 10 * CALL_TIMEOUT_S

Shared = frozenset[tuple[int, int]]  # partitions, each with the tenure for which this replica recovered it


@dataclass
class Followed:
    """How far this reducer has caught up with a sibling."""

    run_id: int = 0
    position: int = 0  # in that run's news
    compared: Shared = field(default_factory=frozenset)  # for these, it has all before that position
    checked_at: float = -math.inf  # it has all that the sibling had archived by then
    vouched_at: float = -math.inf  # the last such time at which the sibling could vote in all that they share
    has_missed: bool = False  # it is copying jobs that it had never heard of
    left_out: set[int] = field(default_factory=set)  # partitions with jobs that it skipped, to spare its disk
    not_before: float = -math.inf


class CatchUp:
    def __init__(
        self,
        driver: Driver,
        archiver: Archiver,
        late: LateReads,
        peers: Peers,
        ports: Ports,
        tasks: Tasks,
        tuning: Tuning,
    ) -> None:
        self._late = late
        self._driver, self._replica, self._state = driver, driver.replica, driver.replica.state
        self._archiver, self._peers, self._tasks, self._tuning = archiver, peers, tasks, tuning
        self._archive, self._clock, self._now = ports.archive, ports.clock, ports.clock.now
        self.pacer = Pacer(self._replica, peers, ports.clock.now)
        self.repair = Repair(
            ports.archive, self._ask, self._is_on_its_way, archiver.archive_unless_stuck, self.pacer.rest
        )
        self.repair.vote_on, self.repair.on_proven_vote = self._state.vote_on, self._on_proven_vote
        self.repair.can_decide_without = lambda key, others: can_decide_without(
            self._replica.map, key, [peers.name, *others]
        )
        self._slow_repair = Repair(ports.archive, self._ask, rest=self.pacer.rest_long)
        self.repair.is_busy = self._slow_repair.is_busy = self.pacer.is_busy
        self._followed: dict[str, Followed] = {}
        self._shared: dict[str, Shared] = {}
        self._shared_for: object = None
        self._bare: set[int] = set()  # new jobs that are in the archive without their reports
        self._bare_turn = asyncio.Lock()
        self._doubts, self._ticked_at = 0, self._now()
        self._cut_off_from: set[str] = set()
        self._sweeps_wanted, self._sweeps_done = 1, 0
        self._sweep_at = -math.inf
        self._has_renewed_tags = False
        self.on_late_doubt: Callable[[], None] = lambda: None
        # Set once the disk has been judged. A claim needs a write, and a full or failed disk can still give.
        self.unclaimed_run_id = 0
        self._archive.note_expired(self.expired_before_ms())
        archiver.on_bare = self._note_bare
        self._patience = Patience(driver.replica.state.burst)
        self._archive.on_corrupt = self._on_corrupt
        peers.handle_extension("repair", self._answer_repair)
        peers.handle_extension("news", self._answer_news)

    def start(self) -> None:
        self._tasks.every(SLOW_TICK_S, self._follow_all)
        self._tasks.every(SLOW_TICK_S / 2, self._sweep, CALM_S)
        self._tasks.every(COMPARE_LATE_EVERY_S, self._compare_late)
        self._tasks.every(SLOW_TICK_S, self._judge_late)
        self._tasks.every(SWEEP_EVERY_S, self._forget_blobs)

    # Health

    @property
    def lacks_copies(self) -> bool:
        """Whether it lacks closed jobs or their reports, or cannot rule that out."""
        has_skipped = any(one.left_out and self._peers.is_started(n) for n, one in self._followed.items())
        return has_skipped or self.is_copying

    @property
    def is_copying(self) -> bool:
        """The same, but for the jobs that a low disk stays out of. Those closed after its recovery, on a
        quorum of the other slots, so no leaver is needed for them."""
        if self._sweeps_done < self._sweeps_wanted or self._archive.doubts_late or self._is_just_back():
            return True
        if self._late.is_judging:
            return True
        if any(one.has_missed and self._peers.is_started(name) for name, one in self._followed.items()):
            return True
        since = self._now() - MAX_BEHIND_S
        return any(self._whole_at(placement) < since for placement, _ in self._replica.held())

    def awaited_for_late(self) -> str | None:
        """A silent reducer that may have late reports which damage took from this one."""
        partitions = self._archive.partitions() if self._archive.doubts_late else []
        holders = {name for partition in partitions for name in self._holders_of(partition)}
        return min(filter(self._peers.is_lost, holders), default=None)

    def _whole_at(self, placement: Placement) -> float:
        """It has the jobs that closed before then, or all of them that any running replica can give."""
        others = {n: self._followed.get(n) or Followed() for n in placement.reducers if n != self._peers.name}
        vouched = sorted((one.vouched_at for one in others.values()), reverse=True)
        checked = [one.checked_at for name, one in others.items() if self._may_be_running(name)]
        return max([math.inf, *vouched][placement.quorum - 1], min(checked, default=math.inf))

    def _may_be_running(self, reducer: str) -> bool:
        """After a stall, siblings say for a moment that they do not hear this reducer."""
        peers = self._peers
        return peers.is_started(reducer) or not (peers.is_live(reducer) or peers.is_lost(reducer))

    def _is_just_back(self) -> bool:
        is_stalled = self._now() - self._ticked_at > STALL_S
        return is_stalled or not all(map(self._peers.is_lost, self._cut_off_from))

    def tick(self, lost: set[str]) -> None:
        """Only its own absence makes a reducer doubt its archive. Another's cannot have cost it a job."""
        if self._is_just_back():
            self._doubt()
        self._ticked_at, self._cut_off_from = self._now(), set()
        for placement, _ in self._replica.held() if lost else ():
            if has_lost_quorum(self._peers, placement.reducers):
                self._cut_off_from |= lost.intersection(placement.reducers)

    def _doubt(self) -> None:
        self._doubts += 1
        for followed in self._followed.values():
            followed.checked_at = followed.vouched_at = followed.not_before = -math.inf
        self._tasks.spawn(self._follow_all())

    def on_recovered(self) -> None:
        self._sweeps_wanted += 1
        self._doubt()

    def _on_corrupt(self) -> None:
        """Called from any thread."""
        self.repair.forget_late_copies()
        self._sweeps_wanted += 1

    # Following siblings

    def _shared_by_sibling(self) -> dict[str, Shared]:
        replica = self._replica
        if self._shared_for != (now_for := (replica.map.version, replica.abstains, replica.has_claimed)):
            shared: dict[str, set[tuple[int, int]]] = {}
            for placement, partitions in replica.held():
                tenure = replica.tenure(placement)
                recovered = [(p, tenure) for p in partitions if replica.recovered.get(p) == tenure]
                for name in placement.reducers:
                    if recovered and name != replica.name:
                        shared.setdefault(name, set()).update(recovered)
            self._shared_for, self._shared = now_for, {name: frozenset(one) for name, one in shared.items()}
            self._followed = {name: self._followed.get(name) or Followed() for name in shared}
        return self._shared

    async def _follow_all(self) -> None:
        for name in self._shared_by_sibling():
            if self._peers.is_started(name) and self._followed[name].not_before <= self._now():
                self._tasks.once(("follow", name), self._follow, name, self._followed[name])

    async def _follow(self, name: str, followed: Followed) -> None:
        while shared := self._shared_by_sibling().get(name):
            doubts, checked_at, heartbeat = self._doubts, self._now(), self._peers.heartbeats[name]
            can_vote = not heartbeat.abstains or all(self._peers.is_able(name, p) for p, _ in shared)
            is_in_doubt = followed.checked_at == -math.inf
            followed.not_before = checked_at + TRY_AGAIN_S
            if wanted := followed.left_out - self._replica.spared:
                followed.compared = frozenset(one for one in followed.compared if one[0] not in wanted)
                followed.has_missed, followed.left_out = True, followed.left_out - wanted
            if (
                is_in_doubt
                or (followed.run_id, followed.position) != (heartbeat.run_id, heartbeat.archived)
                or followed.compared is not shared
            ):
                await self._take_news(name, followed, shared, with_unarchived=is_in_doubt)
            if is_in_doubt:
                await self._copy_late(name, shared)
            await self._copy_bare()
            if doubts == self._doubts:
                followed.checked_at, followed.has_missed, followed.not_before = checked_at, False, -math.inf
                followed.vouched_at = checked_at if can_vote else followed.vouched_at
                return

    async def _copy_late(self, name: str, shared: Shared) -> None:
        """From one sound donor at a time, since the first brings most of what the next would."""
        await self._archiver.archive_unless_stuck()
        await self._await_other_donors()
        await self.repair.copy_late(name, [partition for partition, _ in shared])

    async def _await_other_donors(self) -> None:
        while any(self._is_sound(one) and self.pacer.is_busy(one) for one in self.repair.late_donors):
            await asyncio.sleep(SLOW_TICK_S / 4)

    def _is_sound(self, name: str) -> bool:
        peers = self._peers
        return peers.is_live(name) and not peers.is_slow(name) and not peers.heartbeats[name].short_of

    async def _take_news(
        self, name: str, followed: Followed, shared: Shared, *, with_unarchived: bool
    ) -> None:
        request = seal(AskNews(followed.run_id, followed.position, with_unarchived))
        answer = await self._peers.call_extension(name, "news", request, 2 * CALL_TIMEOUT_S, is_copy=True)
        news = unseal(answer, News)
        if news.keys is None:
            await self._compare(name, followed, shared)
        elif followed.compared is not shared:
            await self._compare(name, followed, shared - followed.compared)
        recovered = self._replica.recovered
        keys = [*(news.keys or ()), *news.unarchived]
        await self._take(
            name, followed, [k for k in keys if ((p := partition_of(k)), recovered.get(p)) in shared]
        )
        followed.run_id, followed.position, followed.compared = news.run_id, news.position, shared

    async def _compare(self, name: str, followed: Followed, shared: Shared) -> None:
        if shared:
            async for keys in self.repair.missing_jobs(name, [partition for partition, _ in shared]):
                await self._take(name, followed, keys)

    async def _take(self, name: str, followed: Followed, keys: list[int]) -> None:
        """Copy those of a sibling's closed jobs that have not closed here."""
        state = self._state
        missing = [key for key in keys if key not in state.unarchived and key not in self._archive]
        skipped = set(filter(self._replica.stays_out_of, missing))
        followed.left_out.update(map(partition_of, skipped))
        if missing := [key for key in missing if key not in skipped]:
            followed.has_missed |= sum(map(self._is_on_its_way, missing)) < len(missing)
            try:
                await self.repair.copy_results(name, missing)
            finally:
                self._bare.update(missing)
            await self._copy_bare()

    def _note_bare(self, jobs: Iterable[tuple[int, int]]) -> None:
        """A restore brings many jobs whose reports have expired, and are not worth asking for."""
        since_ms = self.expired_before_ms()
        self._bare.update(key for key, closed_ms in jobs if closed_ms >= since_ms)

    async def _copy_bare(self) -> None:
        """Copy the reports of the jobs that closed without them here. Those that no running replica has are
        left to the sweep."""
        async with self._bare_turn:
            if any(one.reports is None for one in self._state.unarchived.values()):
                await self._archiver.archive()
            if keys := sorted(self._bare):
                self._bare.clear()
                try:
                    keys = await self.repair.copy_counted(keys, self._running_holders_of, self._holders_of)
                finally:
                    self._bare.update(keys)
                if keys:
                    raise Unavailable(f"the reports of {len(keys)} jobs have yet to come")

    # Older gaps: after a recovery, or damage

    def expired_before_ms(self) -> int:
        return self._clock.wall_ns() // 10**6 - int(self._tuning.keep_reports_s * 1000)

    def _holders_of(self, partition: int) -> list[str]:
        partition_map, own = self._replica.map, self._replica.name
        placement = partition_map.placement(partition)
        if own not in (*placement.reducers, *placement.target):
            return []
        names = [name for slot in placement.slots for name in slot.keepers]
        return [name for name in names if name not in (own, *partition_map.given_up)]

    def _running_holders_of(self, partition: int) -> list[str]:
        return [name for name in self._holders_of(partition) if not self._peers.is_lost(name)]

    async def copy_reports(self, *, with_late: bool) -> int:
        """Copy all that the archive's jobs lack. Returns how many wait for a holder that did not answer."""
        waiting = await self.repair.copy_reports(self._holders_of, self.expired_before_ms())
        if with_late:
            await self.repair.copy_all_late(self._holders_of, self._await_other_donors)
        return waiting

    async def salvage(self, partitions: list[int], copied: Container[str]) -> None:
        """After a loss, copy closed jobs from any running reducer. A former holder may have the last copy."""
        others = [name for name in self._peers.heartbeats if name != self._peers.name and name not in copied]
        gave = [name for name in others if await self._salvage_from(name, partitions)]

        def holders_of(partition: int) -> list[str]:
            return list(dict.fromkeys([*self._holders_of(partition), *gave]))

        await self.repair.copy_reports(holders_of, self.expired_before_ms())

    async def _salvage_from(self, name: str, partitions: list[int]) -> bool:
        peers, tries = self._peers, 0
        while tries < SALVAGE_TRIES and peers.silent_for_s(name) < SALVAGE_WAIT_S:
            if name in self._replica.map.given_up or name not in peers.everyone:
                break
            with suppress(Unavailable):
                await self.repair.copy_late(name, partitions)
                await self.repair.copy_jobs(name, partitions)
                return True
            tries += peers.is_live(name)
            await asyncio.sleep(TRY_AGAIN_S)
        return False

    async def _sweep(self) -> None:
        wanted, now = self._sweeps_wanted, self._now()
        if (self._sweeps_done < wanted or now >= self._sweep_at) and not self._replica.abstains:
            self._sweep_at = now + 2 * TRY_AGAIN_S
            if self._sweeps_done < wanted:
                await self._archiver.archive()
            if not await self.copy_reports(with_late=self._sweeps_done < wanted):
                self._sweeps_done, self._sweep_at = wanted, self._now() + SWEEP_EVERY_S

    async def _compare_late(self) -> None:
        """Finds the late reports that were missed with no sign of it, such as over one broken link."""
        while self._patience.waits(self._now()):  # a peer archives before it answers
            await asyncio.sleep(SLOW_TICK_S)
        if not self._replica.abstains:
            if not self._has_renewed_tags:
                self._tasks.once("renewing tags", self._renew_tags)
            if not self.repair.late_donors:
                await self._slow_repair.copy_lasting_late(self._running_holders_of)

    async def _renew_tags(self) -> None:
        """It waits while any reducer is in doubt, since an old tag that equals a lost one ends that."""
        if any(one.doubts_late and self._peers.is_live(n) for n, one in self._peers.heartbeats.items()):
            return
        with suppress(OSError):
            began = self._now()
            async for _ in self._archive.renew_late_tags():
                await self.pacer.rest_long(self._peers.name, self._now() - began)
                began = self._now()
            self._has_renewed_tags = True

    async def _judge_late(self) -> None:
        if not self._replica.abstains:
            for repair in self.repair, self._slow_repair:
                await self._late.judge_damage(repair.told_broken)

    async def _forget_blobs(self) -> None:
        self.repair.blobs.forget_idle()
        self._late.blobs.forget_idle()

    # Calls

    async def _ask(self, reducer: str, body: bytes) -> bytes:
        if self._peers.is_lost(reducer):
            raise Unavailable(f"reducer {reducer} is silent")
        return await self._peers.call_extension(reducer, "repair", body, REPAIR_TIMEOUT_S, is_copy=True)

    def _is_on_its_way(self, key: int) -> bool:
        """Whether the archive will get this job, which has closed elsewhere. If it is open here, pull it."""
        if key in self._state.jobs:
            self._replica.out.wanted.add(key)
            self._driver.flush_soon()
        return key in self._state.jobs or key in self._state.unarchived

    def _on_proven_vote(self, key: int, closed: Closed) -> None:
        """Another replica has archived this very result, so it was decided."""
        self._state.take_up_proven(key, closed)
        self._replica.on_decide(Decide(key, 0, closed), self._now())
        self._driver.flush_soon()

    def donates_as(self) -> int:
        """The id of this run if others may copy from it, and else 0."""
        if self._replica.run_id:
            return self._replica.run_id if self._replica.has_claimed else 0
        return self.unclaimed_run_id

    def _require_claim(self) -> None:
        if not self._replica.has_claimed:
            raise Unavailable("this reducer is starting")

    async def _answer_repair(self, body: bytes) -> bytes:
        if not self.donates_as():
            raise Unavailable("this reducer is starting")
        answer = await self.repair.answer(body)
        if self._archive.doubts_late and not self._peers.heartbeats[self._peers.name].doubts_late:
            self.on_late_doubt()  # the asker may be a newcomer, which must hear of it before it settles
        return answer

    async def _answer_news(self, body: bytes) -> bytes:
        self._require_claim()
        request, run_id = unseal(body, AskNews), self._replica.run_id
        position, keys = self._archive.added_since(request.position if request.run_id == run_id else -1)
        return seal(
            News(run_id, position, keys, list(self._state.unarchived) if request.with_unarchived else [])
        )
