"""One reducer: its parts, its start and its periodic work."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import filterfalse

from clippool.model.cluster import Node, Tuning
from clippool.model.errors import Unavailable
from clippool.model.note import Note
from clippool.model.spec import FORMAT, key_of
from clippool.protocol.admission.capacity import idle
from clippool.protocol.admission.duties import duties
from clippool.protocol.admission.pacing import Admission, Led
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Copy, Heartbeat, decode_record
from clippool.protocol.placement.partitions import (
    OLDEST_PEER_FORMAT,
    PARTITIONS,
    PartitionMap,
    node_of,
    partition_of,
)
from clippool.protocol.placement.slowness import Slowness
from clippool.protocol.reports.tables import NEVER
from clippool.protocol.reports.values import Entry, Reports
from clippool.protocol.sync.replay import replay
from clippool.protocol.timing import CALM_S, RETRY_S, SLOW_TICK_S, TICK_S
from clippool.reducer.absences import Absences
from clippool.reducer.amending import Amender
from clippool.reducer.answers import Answers
from clippool.reducer.archiver import Archiver
from clippool.reducer.catchup import CatchUp
from clippool.reducer.coming import Lobby
from clippool.reducer.drain import Drainer
from clippool.reducer.driver import MAX_LOG_BACKLOG_BYTES, Driver
from clippool.reducer.duplicates import Rivals
from clippool.reducer.ingest import Ingest
from clippool.reducer.jobs import Jobs
from clippool.reducer.late import LateReads
from clippool.reducer.late_limit import LateLimit
from clippool.reducer.listing import JobLister
from clippool.reducer.maps import Maps, WrittenOff
from clippool.reducer.meter import Meter
from clippool.reducer.mover import Mover
from clippool.reducer.pacer import BUSY_SHARE, takers_of
from clippool.reducer.past_limits import PastLimits
from clippool.reducer.peers import HEARD_WITHIN_S, Peers
from clippool.reducer.ports import Ports
from clippool.reducer.quorum import WATCH_AGAIN_S, Quorum
from clippool.reducer.quotas import QuotaKeeper
from clippool.reducer.rejoin import Rejoin
from clippool.reducer.rollouts import Rollouts
from clippool.reducer.senders import Senders
from clippool.reducer.status import Status
from clippool.reducer.tasks import Tasks, sweep
from clippool.reducer.thinning import Thinning

TICKS_PER_SLOW_TICK = round(SLOW_TICK_S / TICK_S)
UPKEEP_S = 10 * SLOW_TICK_S
STOP_TO_UPGRADE = (
    "this release cannot run beside one before 0.16. Stop every node, install this release on each, "
    "and start them again"
)
END_THE_HOLD = (
    "an operator: an earlier upgrade is still held, and no node can go back once this release serves. "
    "To go on, run `clippool cluster upgrade finish DIR`"
)

logger = logging.getLogger(__name__)


class Reducer:
    """Make it inside a running event loop, then await `run`, which ends only with an error.

    `prepare` is awaited once the peers and the first map are up, and before this process claims its slots.
    """

    def __init__(
        self,
        name: str,
        nodes: Sequence[Node],
        tuning: Tuning,
        supervision_id: str,
        ports: Ports,
        prepare: Callable[["Reducer"], Awaitable[None]] | None = None,
    ) -> None:
        self.name, self.tuning, self.ports = name, tuning, ports
        self._prepare, self._now = prepare, ports.clock.now
        self.state = state = State(ports.archive.lookup)
        state.segment = ports.log.oldest_segment
        records, is_log_whole = ports.log.replay()
        self.started_at = self._now()
        history, misfits = replay(
            state, map(decode_record, records), self.started_at, ports.archive.can_read_counted
        )
        self._history = history
        self.before_voting: list[Callable[[], Awaitable[None]]] = []
        self.tasks = tasks = Tasks(ports.clock.wall_ns)
        self.peers = peers = Peers(name, ports, tasks, self._on_peer_change)
        self.maps = maps = Maps(nodes, peers, ports, history.partition_map)
        self.replica = Replica(name, state)
        self.quorum = Quorum(peers, maps, ports.clock)
        self.driver = driver = Driver(self.replica, peers, ports, tasks, self.quorum.on_result)
        self.admission = Admission(state, tuning, ports.processor.cores, ports.processor.quickness)
        self.archiver = archiver = Archiver(driver, history, ports, tasks)
        self.ingest, self.lobby = Ingest(peers, ports.clock), Lobby(peers)
        self.senders = Senders(self.ingest, ports.clock.now)
        Drainer(driver, self.senders, peers, tasks, ports.clock)
        late = LateReads(self.replica, self.quorum, peers, ports)
        self.jobs = Jobs(state, self.quorum, late, maps, peers, ports, tuning)
        self.rollouts = Rollouts(self.jobs, self.ingest, self.quorum, ports)
        PastLimits(self.jobs, self.ingest, ports, tasks)
        self.listing = JobLister(self.jobs, maps, peers)
        self.amender = Amender(
            state,
            self.jobs.deletions,
            archiver,
            maps,
            peers,
            ports,
            tasks,
            tuning.keep_reports_s,
            self.jobs.note,
        )
        self.quotas = QuotaKeeper(self.replica, peers, ports, tasks)
        self._answers = Answers(driver, self.admission, late, peers, ports)
        driver.on_uncounted = LateLimit(state, archiver, ports, tasks).answer
        Rivals(driver, self._answers.counted, tasks, ports.clock, tuning.keep_reports_s)
        self._thinning = Thinning(driver, self.quorum, tasks)
        self._catch_up = catch_up = CatchUp(driver, archiver, late, peers, ports, tasks, tuning)
        catch_up.on_late_doubt = lambda: self._beat(0, to_everyone=True)
        catch_up.repair.is_left_behind = driver.replica.state.is_left_behind
        catch_up.repair.on_lost_result = driver.replica.state.drop_open_copy
        catch_up.repair.learn_deletions = self.amender.catch_up
        self._rejoin = Rejoin(
            driver, history, supervision_id, archiver, catch_up, maps, peers, ports, tasks, self._on_recovered
        )
        self._mover = Mover(driver, history, archiver, catch_up, maps, peers, ports, tuning)
        self._absences = Absences(self.replica, history, archiver, maps, peers, ports.clock, tuning)
        self.meter, self._ticks = Meter(state, ports), 0
        self._strides = 1  # the ticks from the last one to the next
        self._duties, self._duties_at = (list[Led](), 0.0), -math.inf
        self._slowness = Slowness()
        self._heartbeat = Heartbeat(waiting_for="its own start")
        self._lost: set[str] = set()
        self._sweeps = 0
        self._has_peer_changed = False
        self._said_waiting: str | None = None
        self.status = Status(self.replica, archiver, self._rejoin, catch_up, maps, peers, ports.log)
        self._judge_disk(is_log_whole, misfits)
        if ports.log.witnessed_id:
            history.vouch(ports.log.witnessed_id, supervision_id)
        maps.on_map.append(self._on_map)

    def _judge_disk(self, is_log_whole: bool, misfits: set[int]) -> None:
        """Distrust damaged data. A job that fails to replay may fail on every replica, so that blanks only
        its own partition."""
        history, archive = self._history, self.ports.archive
        if not is_log_whole or misfits:
            self.archiver.first_sound_segment = self.ports.log.segment
        if not is_log_whole or misfits or not archive.intact or archive.sequence < history.archive_sequence:
            history.remembers_from = None
        if not self.ports.log.knows_its_end:
            history.whole = {partition: (since, "") for partition, (since, _) in history.whole.items()}
        everything = set(history.whole)
        damage = {
            "its log is damaged": everything if not is_log_whole else set(),
            "its archive is damaged": everything if not archive.intact else set(),
            "its archive is older than its log": (
                everything if archive.sequence < history.archive_sequence else set()
            ),
            f"its log does not rebuild {len(misfits)} jobs": everything & set(map(partition_of, misfits)),
        }
        for reason, partitions in damage.items():
            if partitions:
                logger.error("this disk counts as lost for %d partitions: %s", len(partitions), reason)
                history.whole = {p: known for p, known in history.whole.items() if p not in partitions}

    async def run(self) -> None:
        self.tasks.every(TICK_S, self._tick)
        self.tasks.every(SLOW_TICK_S / 4, self._pace)
        self.tasks.every(UPKEEP_S, self._expire)  # also before the claim, which may be waiting for the room
        self.tasks.spawn(self._start())
        try:
            await self.tasks.failed
        finally:
            self.tasks.cancel()

    async def _start(self) -> None:
        tasks, archiver = self.tasks, self.archiver
        if self._history.partition_map:
            self.maps.adopt(self._history.partition_map)
        while True:
            with suppress(Unavailable):
                await self.maps.hear_ledger()
                await self.maps.latest()
                break
            await asyncio.sleep(10 * RETRY_S)
        tasks.spawn(self.maps.follow_ledger())
        await self._outlast_old_releases()
        if self._prepare:
            await self._prepare(self)
        await self.amender.read_first()
        for step in self.before_voting:
            await step()
        await self._rejoin.claim()
        await archiver.mend_archive()
        self.driver.listen()
        self._answers.listen()
        self._beat(0, to_everyone=True)
        tasks.every(TICK_S, self._rejoin.recover_all, CALM_S)
        tasks.every(SLOW_TICK_S / 4, archiver.archive_if_due)
        tasks.every(SLOW_TICK_S, archiver.reclaim_if_due)
        self._catch_up.start()
        self.amender.start()
        tasks.every(SLOW_TICK_S / 2, self._mover.replan, CALM_S)
        tasks.every(SLOW_TICK_S / 2, self._mover.move, CALM_S)
        tasks.every(SLOW_TICK_S / 2, self._absences.review, CALM_S)
        tasks.every(SLOW_TICK_S / 2, self._absences.mark, CALM_S)
        tasks.every(SLOW_TICK_S / 2, self._time_arrivals)
        tasks.every(WATCH_AGAIN_S, self._compare)
        tasks.every(UPKEEP_S, self._upkeep)

    async def _outlast_old_releases(self) -> None:
        """Wait while a release that is too old still serves, or an operator keeps the way back to it open.

        A claim raises the cluster's format, which stops such a release for good.
        """
        heard_by = self._now() + HEARD_WITHIN_S
        while self.maps.current.known_format < OLDEST_PEER_FORMAT:
            if nodes := sorted(set(map(node_of, self.peers.running_too_old()))):
                self.status.preparing = f"{', '.join(nodes)} to stop: {STOP_TO_UPGRADE}"
            elif self.maps.current.is_held:
                self.status.preparing = END_THE_HOLD
            elif self._now() > heard_by or self.peers.heartbeats.keys() >= set(self.peers.everyone):
                break
            await asyncio.sleep(TICK_S)
        self.status.preparing = None

    async def import_open_job(self, entry: Entry, reports: Reports, note: Note, age_s: float) -> None:
        """For `prepare`: add a job that an earlier release accepted. The claim makes it durable."""
        self.replica.on_copy(Copy(key_of(entry.id), entry, [], reports, note, age_s), self._now())
        if self.ports.log.backlog_bytes > MAX_LOG_BACKLOG_BYTES / 4:
            await self.driver.durable()
        self.driver.flush()

    def _on_map(self, partition_map: PartitionMap) -> None:
        if self._history.is_written_off(self.name, partition_map):
            self.tasks.fail(WrittenOff())  # and no checkpoint gets this map, so a restart finds the same
            return
        self.tasks.stir()
        self.replica.adopt(partition_map)
        self.ingest.set_map(partition_map)
        self._mover.note_held()
        shared = [
            p
            for p in partition_map.placements
            if self.name in (*p.reducers, *p.target) or p.kept_since(self.name) is not None
        ]
        names = {name for placement in shared for slot in placement.slots for name in slot.keepers}
        # A new replica times their heartbeats, so it must get them.
        names.update(*(placement.target for placement in shared))
        self.peers.set_siblings(names - {self.name})
        self._has_peer_changed = True
        self.driver.flush_soon()
        if self.replica.run_id and not self.replica.has_claimed:
            self.tasks.once("superseded", self._step_down)

    async def _step_down(self) -> None:
        await asyncio.sleep(UPKEEP_S)
        raise RuntimeError("the partition map names another process for this reducer")

    def _on_peer_change(self, reducer: str) -> None:
        self.tasks.stir()
        self.ingest.on_peer_change()
        if reducer in self.peers.siblings:
            self._has_peer_changed = True
            self.driver.proposer.review_all()
            self.driver.flush_soon()

    def _on_recovered(self) -> None:
        self.tasks.stir()
        self.driver.refused_ids.fence_all()
        self._catch_up.on_recovered()
        self._beat(0, to_everyone=True)

    # Periodic work

    async def _tick(self) -> float:
        """While all is calm and no report is on its way, it leaves out the ticks between heartbeats."""
        self.meter.tick(now := self._now(), self._strides * TICK_S)
        lag_s, self._ticks = self.meter.stall_s, self._ticks + self._strides
        self.replica.set_disk_works(not self.ports.log.problem)
        self.status.spare_low_disk()
        is_slow = self._ticks % TICKS_PER_SLOW_TICK == 0
        has_moved = self.peers.pins != self.peers.heartbeats[self.name].pins
        to_everyone = self._review_slowness(now) or is_slow or has_moved
        is_due = self._ticks % 2 == 0 or lag_s > TICK_S / 2  # a late tick may be the only one for long
        if to_everyone or is_due:
            self._beat(lag_s, to_everyone=to_everyone)
        else:
            self.peers.time_out(lag_s, everyone=False)
        self.ingest.tick()
        self.lobby.tick(self.maps.current)
        self._thinning.tick()
        for tables in self.state.tables.values():
            tables.free_some()
        lost = {name for name in self.peers.siblings if self.peers.is_lost(name)}
        self._catch_up.tick(lost)
        is_cut_off = self.status.check_links()
        if lag_s > SLOW_TICK_S / 2 or lost - self._lost or (lost and is_cut_off):
            self.state.disturbance.at = now
        self._lost = lost
        if self._has_peer_changed and self.maps.current.version:
            self._has_peer_changed = False
            self.quorum.watch_again()
        wait_s = 2 * TICK_S + 4 * self._worst_delay_s()
        self.driver.gaps.tell(self.driver.proposer.overdue(now - wait_s), now, 0, again=is_slow)
        self.driver.flush()
        can_rest = self.tasks.is_calm and self.ingest.is_idle and self.lobby.is_idle and lag_s < TICK_S / 2
        self._strides = 1 + (can_rest and self._ticks % 2 == 0 and not self.peers.is_any_sibling_late())
        return self._strides * TICK_S

    def _review_slowness(self, now: float) -> bool:
        """Returns whether every reducer should hear of a change."""
        peers, slowness = self.peers, self._slowness
        before = slowness.is_slow, slowness.stays_slow
        heard = (one for one in peers.siblings if one in peers.heartbeats)
        others = [one for one in heard if node_of(one) != node_of(self.name)]  # which share no fault
        # After a stall its peers have taken it for dead. They are not live then, and may all seem lost.
        others = list(filterfalse(peers.is_lost, others)) or others
        slowness.review(self.meter.lag_s, map(peers.lag_s, others), self.ports.clock.busy_s(), now)
        if slowness.stays_slow > before[1]:
            logger.warning("this reducer is far slower than its peers, which now work around it")
        return (slowness.is_slow, slowness.stays_slow) != before

    async def _pace(self) -> None:
        if not self.tasks.is_calm or self._now() > self._duties_at + SLOW_TICK_S:
            self._duties, self._duties_at = duties(self.replica, self.peers), self._now()
            self.ports.processor.share_with(self.peers.heartbeats)
        led, inherited = self._duties
        self.admission.capacity.cores = self.ports.processor.cores
        usage = self.meter.usage(self.driver.delay_s + self.ingest.delay_s)
        held, votes = self.replica.held_partitions / PARTITIONS, self.replica.earliest_epoch != NEVER
        self.admission.observe(usage if votes else idle(usage), held, led, inherited)

    def _worst_delay_s(self) -> float:
        return max(
            map(self.peers.delay_s, [self.name, *filterfalse(self.peers.is_slow, self.peers.siblings)])
        )

    async def _time_arrivals(self) -> None:
        """Update the arrival times of jobs that infer their end: at a pause, and now and then while busy."""
        self._sweeps += 1
        for tables in self.state.tables.values():
            for key in tables.paused(self._now() - SLOW_TICK_S / 4, self._sweeps):
                if (job := self.state.jobs[key]).entry and job.infers_end:
                    job.arrivals()
                self.state.reweigh(job)

    async def _compare(self) -> None:
        self.quorum.watch_again()
        await self._tell_quiet(again=False)

    async def _tell_quiet(self, *, again: bool) -> None:
        async for keys in sweep(self.state.jobs):
            self.driver.gaps.tell(keys, self._now(), 2 * SLOW_TICK_S + 4 * self._worst_delay_s(), again=again)

    async def _upkeep(self) -> None:
        self._answers.forget_old_callers()
        self.tasks.once("telling", partial(self._tell_quiet, again=True))
        self.tasks.once("logging ages", self.archiver.log_ages)
        self.status.check_disk(self.tuning.min_free_disk_bytes)

    async def _expire(self) -> None:
        with suppress(OSError):
            await self.ports.archive.expire(self._catch_up.expired_before_ms())

    def _beat(self, lag_s: float, *, to_everyone: bool) -> None:
        replica, last = self.replica, self._heartbeat
        is_fresh = to_everyone or bool(last.waiting_for)
        waiting_for = self.status.waiting_for() if is_fresh else None
        if to_everyone and waiting_for != self._said_waiting:
            logger.info("%s", f"waiting for {waiting_for}" if waiting_for else "caught up")
            self._said_waiting = waiting_for
        self._heartbeat = Heartbeat(
            run_id=replica.run_id if replica.has_claimed else 0,
            abstains=replica.abstains.to_bytes((replica.abstains.bit_length() + 7) // 8, "little"),
            lag_s=self.meter.lag_s,
            delay_s=self.meter.lag_s + self.driver.delay_s,
            waiting_for=waiting_for,
            short_of=self.status.short_of() if to_everyone else last.short_of,
            open_jobs=len(self.state.jobs) if self.replica.held_partitions else 0,
            pace=self.admission.pace,
            archived=self.ports.archive.added,
            is_busy=self.admission.is_surge or self.admission.capacity.busy > BUSY_SHARE,
            cpus=self.ports.processor.cpus,
            doubts_late=self.ports.archive.doubts_late,
            refused_ms=self.driver.refused_ids.latest_ms,
            settled_version=replica.settled_version,
            format=FORMAT,
            is_slow=self._slowness.is_slow,
            takers=takers_of(self.peers),
            stays_slow=self._slowness.stays_slow,
            sheds_schedulers=self._slowness.sheds_schedulers,
        )
        self.peers.beat(self._heartbeat, lag_s, to_everyone=to_everyone)
