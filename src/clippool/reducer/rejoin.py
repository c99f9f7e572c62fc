"""Claims this reducer's slots, and recovers each of them before it votes."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import suppress
from functools import cache, partial
from itertools import starmap

from msgspec.structs import replace

from clippool.model.errors import Unavailable
from clippool.model.note import Note
from clippool.model.spec import FORMAT
from clippool.protocol.messages import Copy, Decide, Donation, Recover
from clippool.protocol.placement.partitions import PartitionMap, Placement, node_of, partition_of
from clippool.protocol.placement.recovery import (
    Disk,
    DiskHistory,
    Memory,
    Readiness,
    donors,
    fences_in,
    judge,
    missing_donors,
)
from clippool.protocol.reports.reruns import as_forgotten
from clippool.protocol.reports.values import Reports, Unreadable
from clippool.protocol.sync.state_transfer import Receiver, donate
from clippool.protocol.timing import CALL_TIMEOUT_S, RETRY_S, TICK_S
from clippool.reducer.archiver import Archiver
from clippool.reducer.catchup import CatchUp
from clippool.reducer.driver import Driver
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import PAUSE_S, Pauses, Tasks, sweep
from clippool.storage.repair import OnlyVotesLeft

DONATION_TIMEOUT_S = 5 * CALL_TIMEOUT_S
PAGE_S = 0.01  # roughly the processor time that a page of open jobs takes a donor
TOPPED_UP_JOBS = 16  # at each tick

logger = logging.getLogger(__name__)


def operator_needed_for(placement: Placement) -> str:
    return (
        f"an operator: most of the disks of {', '.join(placement.reducers)} are lost, so saved "
        "reports and results may be missing. Bring back any disk that you can, and then run "
        "`clippool cluster accept-loss`"
    )


class Rejoin:
    def __init__(
        self,
        driver: Driver,
        history: DiskHistory,
        supervision_id: str,
        archiver: Archiver,
        catch_up: CatchUp,
        maps: Maps,
        peers: Peers,
        ports: Ports,
        tasks: Tasks,
        on_recovered: Callable[[], None],
    ) -> None:
        self._driver, self._replica, self._state = driver, driver.replica, driver.replica.state
        self._history, self._supervision_id, self._archiver = history, supervision_id, archiver
        self._catch_up, self._repair, self._pacer = catch_up, catch_up.repair, catch_up.pacer
        self._maps, self._peers, self._ports, self._tasks = maps, peers, ports, tasks
        self._reasons: dict[Placement, str] = {}
        self._failed_at: dict[str, float] = {}  # the donors whose last copy failed
        self._ungiven: dict[object, dict[str, set[int]]] = {}  # by recovery and donor: see `OnlyVotesLeft`
        self._on_recovered = on_recovered
        self._repair.is_being_rebuilt = self._is_being_rebuilt
        self._copying = 0  # how many recoveries have found their donors
        self._repair.is_recovering = lambda: self._copying > 0
        peers.answer(Recover, self._on_recover)

    async def claim(self) -> None:
        """Start a new epoch in each of this reducer's partitions."""
        name, history = self._replica.name, self._history
        run_id = self._ports.random.getrandbits(62) + 1
        history.start(run_id)
        history.format = FORMAT
        remembers_from = history.remembers_from
        while True:
            with suppress(Unavailable):
                latest, stored = await self._maps.latest()
                if (last := latest.run_of(name)).id == run_id:
                    break
                if history.check(last):
                    logger.error("this disk counts as lost: it is a copy from before the last run")
                if remembers_from is None or (last.incarnation and not last.is_among(history.runs)):
                    history.remembers_from = latest.version
                for placement, partitions in latest.grouped if not last.incarnation else ():
                    # It has never voted, so it has forgotten nothing. But a renewed map may lack its runs.
                    if placement.kept_since(name) == 0 and not all(one.renewed for one in placement.slots):
                        history.whole |= dict.fromkeys(partitions, (0, self._supervision_id))
                self._catch_up.unclaimed_run_id = run_id
                await self._archiver.checkpoint()
                await self._maps.swap(stored, latest.claim(name, run_id))
                if self._maps.current.run_of(name).id == run_id:
                    break
            await asyncio.sleep(RETRY_S * (1 + self._ports.random.random() * len(self._peers.everyone)))
        self._replica.run_id = run_id
        self._replica.adopt(self._maps.current)

    def _disks(self, partitions: list[int]) -> list[Disk]:
        partition_map, disk, supervision_id = self._replica.map, self._history.disk, self._supervision_id
        since = [placement.kept_since(self._replica.name) for placement in partition_map.placements]
        return [
            disk(partition, since[partition_map.index[partition]], supervision_id) for partition in partitions
        ]

    def _marks(self, partitions: list[int]) -> list[int]:
        return [self._history.marks.get(partition, 0) for partition in partitions]

    async def _on_recover(self, _sender: str, recover: Recover) -> Donation | None:
        """Answer only with the requester's map or a later one, so that this replica has left the old
        epoch."""
        replica, state, now = self._replica, self._state, self._ports.clock.now()
        if replica.map.version < recover.version or not (run_id := self._catch_up.donates_as()):
            return None
        self._driver.flush()
        donation = Donation(replica.map.version, run_id, self._disks(recover.partitions), [], [])
        if recover.after is None:
            donation.voted_since = list(map(self._history.voted_since, recover.partitions))
            donation.marks = self._marks(recover.partitions)
            donation.remembers_from = self._history.remembers_from
            donation.late_gaps = self._ports.archive.late_gaps(recover.partitions)
        else:
            donate(state, recover, recover.after, donation, now)
        for copy in donation.copies:
            self._driver.fences.attach(copy)
        if recover.after == -1:
            donation.rulings = list(replica.rulings.latest.values())
        return donation

    def waiting_for(self) -> str | None:
        for placement, _ in self._replica.behind:
            return self._reasons.get(placement, "the reports of its open jobs")
        return None

    async def recover_all(self) -> None:
        behind = self._replica.behind
        self._reasons = {
            placement: self._reasons[placement] for placement, _ in behind if placement in self._reasons
        }
        for placement, partitions in behind:
            self._tasks.once(("recover", placement.slots), self._recover, placement, partitions)

    async def _ask(self, donor: str, request: Recover) -> Donation | None:
        if not self._peers.is_live(donor):
            return None
        answer = await self._peers.call_patiently(
            donor, request, CALL_TIMEOUT_S if request.after is None else DONATION_TIMEOUT_S
        )
        return answer if isinstance(answer, Donation) else None

    async def _probe(self, names: Iterable[str], partitions: list[int]) -> dict[str, Donation]:
        names, request = list(names), Recover(self._replica.map.version, partitions)
        answers = await asyncio.gather(*(self._ask(name, request) for name in names))
        return {name: answer for name, answer in zip(names, answers, strict=True) if answer}

    def _verdicts(
        self,
        placement: Placement,
        partitions: list[int],
        given: Mapping[str, Donation],
        partition_map: PartitionMap | None = None,
    ) -> list[Readiness]:
        """A donor's disk counts as lost for each job that it could not give, and as it is for the others."""
        name, remembers_from = self._replica.name, self._history.remembers_from
        tellers = {donor: one for donor, one in given.items() if one.voted_since}
        starts = [remembers_from, *(one.remembers_from for one in tellers.values())]

        @cache
        def verdict(disks: tuple[Disk, ...], votes: tuple[int, ...], marks: tuple[int, ...]) -> Readiness:
            copied = dict(zip(given, disks[1:], strict=True))
            memories = dict(zip([name, *tellers], map(Memory, votes, starts, marks), strict=True))
            return judge(
                partition_map or self._replica.map,
                placement,
                name,
                disks[0],
                copied,
                remembers_from,
                memories,
            )

        disks = zip(self._disks(partitions), *(one.disks for one in given.values()), strict=True)
        own_votes = map(self._history.voted_since, partitions)
        votes = zip(own_votes, *(one.voted_since for one in tellers.values()), strict=True)
        given_marks = (one.marks for one in tellers.values())
        facts = list(zip(disks, votes, zip(self._marks(partitions), *given_marks, strict=True), strict=True))
        verdicts, ungiven = list(starmap(verdict, facts)), self._ungiven.get(placement.slots, {})
        for key in {key for donor in given for key in ungiven.get(donor, ())}:
            (own, *theirs), *rest = facts[at := partitions.index(partition_of(key))]
            left = (
                Disk.INCOMPLETE if key in ungiven.get(donor, ()) else disk
                for donor, disk in zip(given, theirs, strict=True)
            )
            verdicts[at] = min(verdicts[at], verdict((own, *left), *rest))
        return verdicts

    async def _recover(self, placement: Placement, partitions: list[int]) -> None:
        replica = self._replica
        epoch, tenure = replica.map.epoch(placement), replica.tenure(placement)
        self._ungiven.pop(placement.slots, None)
        probed = await self._probe(donors(placement, replica.name), partitions)
        verdicts = self._verdicts(placement, partitions, probed)
        if Readiness.VOTE not in verdicts:
            self._reasons[placement] = self._reason(placement, verdicts[0], probed)
            return
        self._reasons.pop(placement, None)
        # Open jobs go last, since this replica misses their reports from then until it votes.
        standing_in = self._standing_in(placement, partitions, probed)
        self._copying += 1
        try:
            for copy in partial(self._copy_late, standing_in), self._copy_jobs:
                probed = await self._copy_from_enough(placement, partitions, probed, copy)
            if self._needs_accepted_loss(placement, partitions, probed):
                await self._catch_up.salvage(partitions, probed)
        finally:
            self._copying -= 1
        # Probe again: a donor that restarted meanwhile may have sent data from another disk.
        again = await self._probe(probed, partitions)
        for name, first in probed.items():
            if (
                name not in again
                or again[name].run_id != first.run_id
                or again[name].version > replica.map.version
            ):
                return
            first.disks = list(map(min, first.disks, again[name].disks))
        verdicts = self._verdicts(placement, partitions, probed)
        ready = [p for p, verdict in zip(partitions, verdicts, strict=True) if verdict == Readiness.VOTE]
        if ready:
            if self._needs_accepted_loss(placement, partitions, probed):
                await self._mark_forgotten(set(ready))
            await self._inherit_gaps([*probed.values(), *again.values()], bool(standing_in))
            await self._finish(placement, ready, epoch, tenure)
            if busy := list(filter(self._pacer.is_busy, probed)):
                self._tasks.spawn(self._top_up(min(busy, key=self._peers.delay_s), set(ready)))

    def _needs_accepted_loss(
        self, placement: Placement, partitions: list[int], probed: Mapping[str, Donation]
    ) -> bool:
        latest = self._replica.map
        return latest.epoch(
            placement
        ) < latest.accept_loss_before and Readiness.ASK_OPERATOR in self._verdicts(
            placement, partitions, probed, replace(latest, accept_loss_before=0)
        )

    async def _mark_forgotten(self, partitions: set[int]) -> None:
        """The lost disks may have had the scores of quick draws, which run again while the slow ones count.

        A job with nothing saved loses all its draws alike, so its reruns are fair.
        """
        jobs = self._state.jobs
        async for keys in sweep([key for key, job in jobs.items() if job.partition in partitions], PAUSE_S):
            for job in map(jobs.get, keys):
                if job and job.entry and job.spec.task and (job.table.count or job.table.draws.count):
                    shards = (~job.table.are_complete()).nonzero()[0].tolist()
                    note = Note(failed=as_forgotten(job.spec, shards))
                    copy = Copy(job.key, job.entry, job.redos[:], Reports(), note, 0)
                    self._replica.on_copy(copy, self._ports.clock.now())

    async def _top_up(self, donor: str, partitions: set[int]) -> None:
        """Fetch the reports that came during a paced copy, or each job would wait for them when it is due."""
        jobs = [job for job in self._state.jobs.values() if job.entry and job.partition in partitions]
        keys = [job.key for job in sorted(jobs, key=lambda job: job.opened_at)]
        for at in range(0, len(keys), TOPPED_UP_JOBS):
            still_open = filter(self._state.jobs.__contains__, keys[at : at + TOPPED_UP_JOBS])
            self._driver.gaps.pull_from(donor, still_open, self._ports.clock.now())
            self._driver.flush_soon()
            await asyncio.sleep(TICK_S + 2 * self._peers.lag_s(donor))

    async def _inherit_gaps(self, probes: list[Donation], is_rebuilt: bool) -> None:
        """The probes are from before and after the copy, since a doubt may begin or end during it."""
        gaps = [donation.late_gaps for donation in probes if donation.late_gaps]
        try:
            await self._ports.archive.inherit_late_gaps(gaps, is_rebuilt=is_rebuilt)
        except OSError as error:
            raise Unavailable(f"the archive cannot be written: {error}") from None

    def _is_being_rebuilt(self, partition: int) -> bool:
        replica = self._replica
        if replica.map.version and replica.name not in replica.map.placement(partition).reducers:
            return False  # a leaver has all that it had
        return partition not in self._history.whole

    def _standing_in(
        self, placement: Placement, partitions: list[int], probed: Mapping[str, Donation]
    ) -> list[str]:
        """The donors from which this slot's history is rebuilt. What they have lost, it has lost too."""
        slot = placement.slots[placement.reducers.index(self._replica.name)]
        if Disk.INCOMPLETE not in self._disks(partitions) and (slot.settled or slot.renewed < slot.since):
            return []
        leaver = (
            probed.get(slot.leaver)
            if slot.since > self._replica.map.run_of(slot.reducer).incarnation
            else None
        )
        return [slot.leaver] if leaver and Disk.INCOMPLETE not in leaver.disks else list(probed)

    async def _copy_from_enough(
        self,
        placement: Placement,
        partitions: list[int],
        probed: dict[str, Donation],
        copy: Callable[[str, list[int]], Awaitable[None]],
    ) -> dict[str, Donation]:
        """Copy from donors, and return those that were copied in full. Only they count towards a vote.

        The soundest and least busy donor is tried first, and the next when one fails. A disk that is not
        `CURRENT` copies from every sound donor, needed or not.
        """

        def is_troubled(name: str) -> bool:
            return name in self._failed_at or bool(self._peers.heartbeats[name].short_of)

        def rank(name: str) -> tuple[bool, float, int, float]:
            failed_at = self._failed_at.get(name, -math.inf)
            return is_troubled(name), failed_at, -min(probed[name].disks), self._peers.delay_s(name)

        copied: dict[str, Donation] = {}
        verdicts, is_sure = (
            self._verdicts(placement, partitions, probed),
            self._disks(partitions[:1]) == [Disk.CURRENT],
        )
        for name in sorted(probed, key=rank):
            if (is_sure or is_troubled(name)) and self._verdicts(placement, partitions, copied) == verdicts:
                break
            try:
                await copy(name, partitions)
            except OnlyVotesLeft as error:  # the others decide those jobs again
                self._ungiven.setdefault(placement.slots, {})[name] = error.keys
                copied[name] = probed[name]
            except Unavailable:
                self._failed_at[name] = self._ports.clock.now()
            else:
                copied[name] = probed[name]
        return copied

    async def _page(self, donor: str, request: Recover) -> Donation:
        if not (donation := await self._ask(donor, request)):
            raise Unavailable(f"reducer {donor} did not give what is in its log")
        for copy in donation.copies:
            self._driver.fences.learn(copy)
        self._replica.rulings.merge(donation.rulings)
        return donation

    async def _copy_late(self, standing_in: Collection[str], donor: str, partitions: list[int]) -> None:
        """Like jobs, they move from the donor's log to its archive, so they are copied in that order."""
        receiver = Receiver(self._replica, partitions)
        receiver.take_late(await self._page(donor, receiver.late_request()))
        await self._archiver.archive()
        await self._repair.copy_late(donor, partitions, inherits=donor in standing_in)

    async def _copy_jobs(self, donor: str, partitions: list[int]) -> None:
        """Most closed jobs go ahead, so that the open ones are fresh when this replica starts to vote."""
        if self._pacer.is_busy(donor):
            with suppress(Unavailable):
                await self._repair.copy_jobs(donor, partitions)
        await self._copy_open_jobs(donor, partitions)
        await self._repair.copy_jobs(donor, partitions)
        self._failed_at.pop(donor, None)

    async def _copy_open_jobs(self, donor: str, partitions: list[int]) -> None:
        receiver = Receiver(self._replica, partitions)
        while not receiver.is_done:
            page = await self._page(donor, receiver.request())
            for decide in page.closed:
                await self._driver.ready_to_close(decide.key)
            receiver.take(page, self._ports.clock.now())
            await self._driver.durable()
            await self._pacer.rest(donor, PAGE_S * (not receiver.is_done))

    async def _finish(self, placement: Placement, partitions: list[int], epoch: int, tenure: int) -> None:
        replica, wanted, pauses = self._replica, set(partitions), Pauses()

        def stands() -> bool:
            current = {replica.map.placement(partition) for partition in partitions}
            return all(replica.map.epoch(one) == epoch for one in current) and replica.has_claimed

        try:
            for key in [key for key, job in self._state.jobs.items() if job.partition in wanted]:
                if closed := self._ports.archive.lookup(key):
                    await self._driver.ready_to_close(key)
                    replica.on_decide(Decide(key, 0, closed), self._ports.clock.now())
                    await pauses.after(len(closed.body))
        except Unreadable:
            return
        await self._driver.durable()
        await self._archiver.archive()
        if not stands():
            return
        self._history.whole |= dict.fromkeys(
            partitions, (placement.kept_since(replica.name) or 0, self._supervision_id)
        )
        if fences_in(replica.map, placement):
            self._history.marks |= dict.fromkeys(partitions, replica.map.version)
        await self._archiver.checkpoint()
        if stands():
            await self._resume_jobs(wanted)
        if stands():
            replica.recover(partitions, tenure)
            self._driver.flush_soon()
            self._on_recovered()

    async def _resume_jobs(self, partitions: set[int]) -> None:
        """A few at a time. Those that came first then get no reports for a while, which is not their end."""
        jobs, now = self._state.jobs, self._ports.clock.now
        resumed, steps = set[int](), 0
        while rest := [
            key
            for key, job in jobs.items()
            if job.partition in partitions and job.entry and key not in resumed
        ]:
            resumed.update(rest)
            async for keys in sweep(rest, PAUSE_S):
                steps += 1
                for job in map(jobs.get, keys):
                    if job and job.entry:
                        job.resume(now())
        if steps > 1:
            self._state.disturbance.at = now()

    def _reason(self, placement: Placement, verdict: Readiness, probed: Mapping[str, Donation]) -> str:
        if verdict == Readiness.ASK_OPERATOR:
            return operator_needed_for(placement)
        if self._replica.map.run_of(self._replica.name).is_fenced:
            return "the other nodes, which have fenced it for its silence"
        copied = {name: answer.disks[0] for name, answer in probed.items()}
        absent = missing_donors(self._replica.map, placement, self._replica.name, copied) or ["its peers"]
        reason = f"{' and '.join(absent)} to send the reports of its open jobs"
        return self.with_advice(reason, absent[0])

    def with_advice(self, reason: str, awaited: str) -> str:
        if not self._peers.may_be_gone(awaited) or not (node := node_of(awaited)):
            return reason
        is_staying = any(one.name == node and not one.draining for one in self._maps.membership.nodes)
        verb = f"recover DIR --without {node}" if is_staying else "accept-loss"
        return f"{reason}. If that node is gone for good, run `clippool cluster {verb}`"
