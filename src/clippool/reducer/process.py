"""One reducer: its parts, its start, and its periodic work."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Callable, Sequence

from clippool.ledger.jobs import JobLedger
from clippool.ledger.membership import read_membership
from clippool.ledger.records import Closed
from clippool.model.cluster import ClusterView, Membership, Node, ReducerHealth, Tuning
from clippool.model.errors import Unavailable
from clippool.model.spec import FORMAT
from clippool.reducer.admission import Admission
from clippool.reducer.catchup import CatchUp
from clippool.reducer.desk import Desk
from clippool.reducer.directory import Directory
from clippool.reducer.held import HeldJob
from clippool.reducer.keeper import Keeper
from clippool.reducer.messages import Heartbeat, encode
from clippool.reducer.peers import Peers
from clippool.reducer.placement import node_of, staying
from clippool.reducer.ports import Ports
from clippool.reducer.reclaim import Reclaimer
from clippool.reducer.replica import MAX_LOG_BACKLOG_BYTES, Replica
from clippool.reducer.saver import MAX_BACKLOG_BYTES, Saver
from clippool.reducer.sealer import Sealer
from clippool.reducer.tasks import Tasks

TICK_S = 0.1
STALL_S = 0.25
MAX_MEAN_LAG_S = 0.25
MAX_LAG_TO_COMPARE_S = 0.02  # past this, what looks like a gap is mostly still in a queue
RESCAN_S = 1.0
RESCANS_PER_S = 6  # of the whole cluster, while nothing suggests that news was lost
RESCANNED_JOBS_PER_S = 15_000  # the same, at most: every busy reducer suspects lost news
REJOIN_S = 0.05
COMPARE_ALL_EVERY_TICKS = 20
LEDGER_SILENT_AFTER_S = 3.0
REPAIR_EVERY_S = 10.0  # a job may open and close between two rescans, with all news of it lost
THOROUGH_REPAIR_EVERY_S = 3600.0

logger = logging.getLogger(__name__)


class Reducer:
    """Make it inside a running event loop, then await `run`, which ends only with an error."""

    def __init__(self, name: str, nodes: Sequence[Node], tuning: Tuning, voucher: str, ports: Ports) -> None:
        self.name, self.tuning, self.ports = name, tuning, ports
        self.membership, self._membership_revision = Membership(nodes=list(nodes)), 0
        self.on_membership: Callable[[list[Node]], None] = lambda nodes: None
        self.tasks = tasks = Tasks()
        self.peers = peers = Peers(name, ports, tasks)
        self.directory = directory = Directory(JobLedger(ports.store), peers, tasks)
        self.replica = replica = Replica(peers, directory, ports, voucher)
        self.catch_up = CatchUp(replica, directory, peers, tasks, ports.clock)
        self.sealer = Sealer(replica, directory, self.catch_up, peers, ports, tasks)
        self.saver = Saver(directory, peers, ports.clock, tasks)
        self.keeper = Keeper(replica, directory, peers, ports, tuning.keep_reports_s)
        self.admission = Admission(directory, peers, tuning)
        self.desk = Desk(directory, self.admission, self.saver, self.keeper, peers, ports)
        self.mean_lag_s = 0.0
        self._voucher, self._now = voucher, ports.clock.now
        self._ticks, self._ticked_at, self._ledger_heard_at = 0, self._now(), -math.inf
        self._started = self._repaired_once = self._disk_is_low = False
        self._repair_wanted, self._thorough_at, self._repaired_for = True, -math.inf, -1
        self._archives_lost = 0
        self._rescanned_at, self._doubts_news, self._missed_news = -math.inf, False, False
        self._said_waiting: str | None = None
        peers.on_death, peers.on_change = self._disturb, self._review
        peers.on_reunion = self.repair_thoroughly  # it may have closed jobs unheard, and dated them early
        directory.on_closed.append(self._notice_lacking)
        peers.set_nodes(nodes)

    async def run(self) -> None:
        self.tasks.every(TICK_S, self._tick)
        self.tasks.spawn(self._start())
        try:
            await self.tasks.failed
        finally:
            self.tasks.cancel()

    def leads(self, job: HeldJob) -> bool:
        """Whether this is the job's first able replica. Two may think so for a moment."""
        return job.voter and self.sealer.rank(job) == 0

    def repair_thoroughly(self) -> None:
        self._thorough_at = -math.inf

    def lose_archive(self) -> None:
        """It is not well again until a repair that began after this has finished."""
        self._archives_lost += 1
        self._repaired_once, self._repair_wanted = False, True
        self._beat(stalled=True)  # the node's other reducers answer /healthz for it

    async def _start(self) -> None:
        replica, nonce = self.replica, self.ports.random.getrandbits(63)
        logged = await self.keeper.worth_replaying(list(replica.past.records))
        while True:
            try:
                incarnation = await self.directory.ledger.new_incarnation(self.name, nonce)
                await self._hear_ledger()
                await self.directory.rescan()
                found = await self.directory.look_up_all(logged)
                break
            except Unavailable:
                await asyncio.sleep(REJOIN_S)
        started = replica.past.started(incarnation, self._voucher)
        self.ports.log.append(encode(started))
        await replica.durable()
        replica.incarnation = incarnation
        for key, entry in list(self.directory.open.items()):
            replica.adopt(key, entry)
        if lost := [key for key, standing in found.items() if standing is None]:
            logger.error("the log has reports of %d jobs that the ledger does not know", len(lost))
        replica.past.records.clear()
        self._started = True
        self._beat(stalled=True)
        self.tasks.every(RESCAN_S, self._hear_ledger)
        self.tasks.every(TICK_S, self._rescan)
        self.tasks.every(REJOIN_S, lambda: self.catch_up.rejoin_all(self.membership))
        self.tasks.every(
            RESCAN_S, lambda: self.catch_up.replace_absent(self.membership, self.tuning.replace_after_s)
        )
        self.tasks.every(RESCAN_S, self._inherit)
        self.tasks.every(RESCAN_S / 2, self._archive)
        self.tasks.every(RESCAN_S, Reclaimer(replica, self.keeper, self.ports, started).run)
        self.tasks.every(TICK_S, self._repair)
        self.tasks.every(REPAIR_EVERY_S, self._want_repair)
        self.tasks.every(5 * RESCAN_S, self._take_stock)

    async def _tick(self) -> None:
        now = self._now()
        lag_s, self._ticked_at = now - self._ticked_at - TICK_S, now
        self.mean_lag_s += (min(max(lag_s, 0), 2 * MAX_MEAN_LAG_S) - self.mean_lag_s) / 5
        self._ticks += 1
        if lag_s > STALL_S or self._is_alone():
            self._disturb()
        self._missed_news |= bool(self.cut_off_from())
        self._beat(stalled=lag_s > STALL_S)
        everything = self._ticks % COMPARE_ALL_EVERY_TICKS == 0
        if everything or self.mean_lag_s < MAX_LAG_TO_COMPARE_S:
            self.catch_up.compare(everything)

    def _beat(self, stalled: bool) -> None:
        waiting_for = self.waiting_for()
        if waiting_for != self._said_waiting and (not waiting_for or self._ticks % 10 == 0):
            logger.info("%s", f"waiting for {waiting_for}" if waiting_for else "caught up")
            self._said_waiting = waiting_for
        heartbeat = Heartbeat(
            incarnation=self.replica.incarnation,
            voting=self._started and not self.replica.behind and not self.ports.log.problem,
            waiting_for=waiting_for,
            short_of=self._short_of(),
            open_jobs=len(self.replica.jobs),
            repaired_for=self._repaired_for,
            format=FORMAT,
        )
        self.peers.beat(heartbeat, stalled)

    def _disturb(self) -> None:
        """Reports may be stuck on their way."""
        now = self._now()
        for job in self.replica.jobs.values():
            job.arrivals.disturb(now)
        self._review()

    def _review(self) -> None:
        """Another replica may now be first, and jobs may have closed unseen."""
        self._repair_wanted = self._doubts_news = True
        self.keeper.denied.clear()
        for job in list(self.replica.jobs.values()):
            self.sealer.review(job)

    async def _hear_ledger(self) -> None:
        stored = await read_membership(self.ports.store, fresh=False)
        if stored and stored[1] > self._membership_revision:
            self.membership, self._membership_revision = stored
            self.peers.set_nodes(self.membership.nodes)
            self.keeper.given_up = self.membership.given_up
            self.on_membership(self.membership.nodes)
            self.repair_thoroughly()
        self._ledger_heard_at = self._now()

    async def _rescan(self) -> None:
        share_s = len(self.directory.open) / RESCANNED_JOBS_PER_S
        if not self._doubts_news:
            share_s = max(share_s, 1 / RESCANS_PER_S)
        is_back = self._missed_news and not self.cut_off_from()
        if is_back or self._now() - self._rescanned_at >= max(share_s * len(self.peers.everyone), RESCAN_S):
            self._rescanned_at, self._doubts_news = self._now(), False
            try:
                await self.directory.rescan()
            except Unavailable:
                self._doubts_news = True
                return
            if is_back:
                self._missed_news = False
                self.repair_thoroughly()  # the jobs that it missed need not be the newest by their dates

    async def _inherit(self) -> None:
        """Finish taking over an earlier job's reports, should the acceptor have died first."""
        for job in self.replica.jobs.values():
            if not job.inherited and self.leads(job) and self._now() - job.changed_at > RESCAN_S:
                self.tasks.once(("inherit", job.key), self.desk.inherit, job.key, job.entry)

    async def _archive(self) -> None:
        if not await self.keeper.archive_finished():
            self._repair_wanted = True

    async def _want_repair(self) -> None:
        self._repair_wanted = True

    def _notice_lacking(self, key: int, closed: Closed) -> None:
        """It may stand in for a replica that has left, or have missed the whole job."""
        self._repair_wanted = self._repair_wanted or self.keeper.should_fetch(key, closed.reducers)

    async def _repair(self) -> None:
        thorough = self._repaired_once and self._now() - self._thorough_at > THOROUGH_REPAIR_EVERY_S
        if not thorough and not self._repair_wanted and not self.keeper.owed:
            return
        revision, self._repair_wanted = self._membership_revision, False
        if thorough:
            self._thorough_at = self._now()
        done, archives_lost = False, self._archives_lost
        try:
            await self.keeper.repair(thorough, at_start=not self._repaired_once)
            done = not self.keeper.lacking and archives_lost == self._archives_lost
        finally:
            if not done:
                self._repair_wanted = True
                if thorough:
                    self.repair_thoroughly()
        self._repaired_once |= done
        if done and thorough:
            self._repaired_for = revision
        await asyncio.sleep(RESCAN_S if self._repaired_once else TICK_S)

    async def _take_stock(self) -> None:
        self._disk_is_low = self.ports.log.free_bytes() < self.tuning.min_free_disk_bytes
        await self.keeper.expire()
        await self.keeper.log_losses()
        self.admission.ledger_bytes = await self.ports.store.size_bytes()

    def _short_of(self) -> str | None:
        if self._disk_is_low or self.ports.log.problem or self.keeper.problem:
            return "disk space"
        if self.ports.log.backlog_bytes > MAX_LOG_BACKLOG_BYTES / 2 or self.keeper.is_backed_up():
            return "disk speed"
        if self.mean_lag_s > MAX_MEAN_LAG_S or self.saver.backlog_bytes > MAX_BACKLOG_BYTES / 2:
            return "processor time"
        return None

    def cut_off_from(self) -> str | None:
        """Why this process cannot even pass requests on."""
        if self._now() - self._ledger_heard_at > LEDGER_SILENT_AFTER_S:
            return "a quorum of the ledger"
        return "the reducers of another node" if self._is_alone() else None

    def _is_alone(self) -> bool:
        nodes = (node_of(name) for name in self.peers.everyone if self.peers.is_started(name))
        first = next(nodes, None)
        return all(node == first for node in nodes)

    def waiting_for(self) -> str | None:
        """Why this process is not fully able, if it is not."""
        if reason := self.ports.log.problem or self.cut_off_from():
            return reason
        if not self._started:
            return "its own start"
        if self._missed_news:
            return "news of the open jobs"
        for job in self.replica.behind.values():
            return job.waiting_for or "the reports of its open jobs"
        if self.ports.log.oldest_segment < self.replica.past.first_sound_segment:
            return "its damaged log to be rewritten"
        for spare in filter(self.peers.is_started, self.replica.handed_to.values()):
            return f"{spare} to take over its new jobs"
        if not self._repaired_once or self.keeper.owed:
            return "copies of the reports of closed jobs"
        return self._waiting_to_leave(self.name)

    def _waiting_to_leave(self, reducer: str) -> str | None:
        """A dead reducer does not wait for another dead one, so that they can be removed in turn."""
        leaving = {node.name for node in self.membership.nodes if node.draining}
        if node_of(reducer) in leaving:
            for name in staying(self.membership.nodes):
                is_behind = (
                    self.peers.heartbeats.get(name, Heartbeat()).repaired_for < self._membership_revision
                )
                if is_behind and (self.peers.is_live(reducer) or self.peers.is_live(name)):
                    return f"{name} to copy the reports of closed jobs"
        return None

    def view(self) -> ClusterView:
        reducers = []
        for name in self.peers.everyone:
            heartbeat, live = self.peers.heartbeats.get(name, Heartbeat()), self.peers.is_live(name)
            health = ReducerHealth(
                name=name,
                node=node_of(name),
                live=live,
                waiting_for=heartbeat.waiting_for if live else self._waiting_to_leave(name),
                open_jobs=heartbeat.open_jobs,
                short_of=heartbeat.short_of if live else None,
            )
            reducers.append(health)
        by_node = Counter(node_of(name) for entry in self.directory.open.values() for name in entry.reducers)
        return ClusterView(
            nodes=self.membership.nodes,
            reducers=reducers,
            open_jobs=len(self.directory.open),
            open_jobs_by_node={node.name: 0 for node in self.membership.nodes} | by_node,
            ledger_bytes=self.admission.ledger_bytes,
        )
