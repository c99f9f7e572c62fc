"""Runs a node's ledger member, starting it only as `guard` allows."""

import asyncio
import contextlib
import logging
import math
import random
import re
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from itertools import combinations
from typing import Any, NamedTuple

import msgspec
from aetcd import rpc

from clippool.ledger import admin
from clippool.ledger.members import Member, MemberInfo, members_known_to
from clippool.ledger.partitions import read_map
from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.model.spec import FORMAT
from clippool.node import guard
from clippool.node.children import Backoff, relay, running
from clippool.node.config import Config
from clippool.node.etcd import etcd_program, etcd_versions, scrub, wal
from clippool.node.etcd.direct_posts import DirectPosts
from clippool.node.etcd.disk_probe import DiskProbe
from clippool.node.etcd.etcd_program import Etcd
from clippool.node.etcd.etcd_versions import Version
from clippool.node.etcd.ledger_gate import LedgerGate
from clippool.node.etcd.padding import pad_log
from clippool.node.etcd.seats import keep_seats
from clippool.node.etcd.witness import MemberWitness
from clippool.node.folder import LOG_WAITING_EVERY_S, DataFolder
from clippool.node.guard import Announcement, MemberReport, Start, Wait
from clippool.node.link import Ask, Link, Noted
from clippool.wire.peer_names import PeerNames
from clippool.wire.tls import READ_EVERY_S, Certificates

log = logging.getLogger(__name__)

FIRST_POLL_S = 0.02
MAX_POLL_S = 0.25
RESTART_TASK_S = 5
WATCH_EVERY_S = 0.5
SCRUB_EVERY_S = 30
FORCED_START_LASTS_S = 120
STOP_TIMEOUT_S = 1  # etcd hands over its lead in far less, and waits for seconds if nobody can take it
FAILING_AFTER_RUNS = 3
SETTLED_AFTER_S = 30
GIVE_WAY_AFTER_ELECTIONS = 10  # time-outs with no lasting leader
GIVE_WAY_FOR_S, MIN_PATIENCE_S = 2, 5.0
FIRST_LOG_S = 8.0
RESOLVING_S = 30  # an etcd with no log tries its peers' names for this long, and then goes on
# Unanswered in a row. They are counted and not timed, since the whole node may have been paused.
SILENT_AFTER_POLLS, HUNG_AFTER_POLLS = 2, 25
ASK_FOR_SEAT_EVERY_S = 5
WITNESS_FORMAT = 8  # an earlier release would start a member without announcing it
HELD_POSTS_FORMAT = 10  # an earlier release would not hold them, and might tell too few of a start
AWAIT_FORMAT_S = 5
PREPARE_TIMEOUT_S = 8  # each try shakes hands anew
RESTARTS_APART_S = 3  # of members that all get a new authority at once
QUOTA_SHARE, DEFRAGMENT_TIMEOUT_S = 0.9, 600
MIN_FREE_BYTES = 160 * 2**20  # etcd sets aside two log segments of 64 MB


class Launch(NamedTuple):
    members: list[Node]
    state: str = "existing"
    founding: str = ""


class LedgerProcess:
    def __init__(self, config: Config, node: Node, folder: DataFolder, programs: list[Etcd]) -> None:
        self._config, self._node, self._folder, self._programs = config, node, folder, programs
        self._etcd = programs[0]
        self._tls = config.tls(node.name)
        self._link, self._names = Link(self._tls, keeps=True), PeerNames(self._tls, folder.possible_nodes)
        self.witness = MemberWitness(node.name, folder.path, folder.ledger)
        self._claimed = self._is_waiting = self._leads = False
        self._serving: Member | None = None
        self._committed_index, self._said_full_at, self._times_full = 0, -math.inf, 0
        self.applied_index: int | None = None  # while its member answers, and has a leader
        self._failed_runs = 0
        self._turns = 0  # given up in a row. Each is longer, so that a slow start gets to its end
        self._child: asyncio.subprocess.Process | None = None
        self._started_at = math.inf  # of that etcd
        self._disk, self._was_hung = DiskProbe(folder.path / "probe"), False
        self._has_rotted = self._gives_way = False
        self._is_unreadable = False
        self._is_prepared = False  # to restart on its witness's word, if the cluster's format allows that
        self._is_unfit = False  # no etcd here can open its data
        # The one member that it may hear, while it catches up. It dials nobody then, so all comes in posts.
        self._only_from: Node | None = None
        self._decided_on: dict[str, MemberReport] = {}  # the last time
        self._asked_for_seat_at = time.monotonic()
        self._forced_without: tuple[list[str], float] = ([], 0)
        self._recovered = 0  # of the last forced start that it was told of
        self._log_lock, self._scrubbed = asyncio.Lock(), scrub.Scrub()
        self._log: tuple[object, wal.Log] = (None, wal.Log())

    def force_start(self, gone: list[str], recovered: int) -> None:
        log.warning("an operator lets the ledger start with what is left", extra={"gone": gone})
        self._forced_without = (gone, time.monotonic() + FORCED_START_LASTS_S)
        self._recovered = recovered

    async def report(self) -> MemberReport:
        self._stop_if_disk_hangs()
        if self._serving and not self._was_hung:
            status = await self._serving.status()
            if status is None or status.leader:
                return MemberReport(
                    roster=self._folder.known.roster,
                    claimed=True,
                    led=True,
                    starts=self.witness.starts,
                    holding_posts=self.witness.holding_posts,
                )
        own = await self._read_log()
        return MemberReport(
            roster=self._folder.known.roster,
            claimed=self._claimed and not self._was_hung,
            position=own.position,
            damaged=own.damaged,
            failing=self._failed_runs >= FAILING_AFTER_RUNS
            or self._is_unfit
            or self._is_unreadable
            or bool(own.unknown_type),
            waiting=self._is_waiting,
            committed=own.committed,
            witnessed=self._is_waiting and self._has_exact_witness() and self.witness.vouches_for(own),
            starts=self.witness.starts,
            has_data=self._folder.has_data(),
            names_generations=True,
            holding_posts=self.witness.holding_posts,
        )

    def _has_exact_witness(self) -> bool:
        roster = self._folder.known.roster
        return not roster.is_large or all(node.name in self.witness.holding_posts for node in roster.voters)

    def note_log_end(self) -> Noted:
        self.witness.follow()
        return Noted(time.monotonic() - self._started_at if self._child else 0)

    def _announce(self, *, resumes: bool) -> Announcement:
        members = {self._node.name, *(node.name for node in self._folder.known.roster.voters)}
        return self.witness.announce(resumes=resumes, is_large=len(members) > guard.FEW_VOTERS)

    def _stop_if_disk_hangs(self) -> None:
        """Such a member commits nothing, yet while it runs, a stopped one must wait for it to."""
        if self._child and not self._was_hung and self._disk.is_hung():
            log.error("this node's disk does not finish a write, so its ledger member is stopped")
            self._was_hung = True
            with contextlib.suppress(ProcessLookupError):
                self._child.kill()

    async def run(self) -> None:
        backoff = Backoff()
        while True:
            launch = await self._wait_until_safe_to_start()
            try:
                while await self._run_etcd(launch):
                    await backoff.wait()
            except OSError as error:
                log.error("the ledger member cannot be started: %s", error)
                self._folder.set_waiting(f"this node's ledger member cannot be started: {error}")
            if not self._has_only_lacked_room():
                self.witness.withdraw()
            self._claimed = self._was_hung = False
            await asyncio.sleep(GIVE_WAY_FOR_S * self._gives_way)
            await backoff.wait()

    def _has_only_lacked_room(self) -> bool:
        """etcd ends when its disk is full. Its witness can still tell whether it has forgotten anything."""
        with contextlib.suppress(OSError):
            if not (self._has_rotted or self._was_hung or self._is_unreadable or self._gives_way):
                return self._folder.free_bytes() < MIN_FREE_BYTES
        return False

    async def _wait_until_safe_to_start(self) -> Launch:
        """Returns with the claim held."""
        poll_s = FIRST_POLL_S
        while True:
            try:
                outcome = await self._plan_start()
            except (Unavailable, OSError) as error:
                outcome = Wait(f"this node's ledger member cannot start yet: {error}")
            if isinstance(outcome, Launch):
                self._is_waiting = False
                return outcome
            self._claimed = False
            self._folder.set_waiting(outcome.reason if outcome else None)
            # Jitter, so that two that raced do not race again.
            await asyncio.sleep(poll_s * random.uniform(0.5, 1.5))
            poll_s = min(MAX_POLL_S, poll_s * 1.1)

    async def _plan_start(self) -> Launch | Wait | None:
        """None if this node holds no member."""
        # An empty disk has forgotten a seat that moved here, and the ledger may be waiting for that member.
        is_due = (now := time.monotonic()) >= self._asked_for_seat_at + ASK_FOR_SEAT_EVERY_S
        if now < self._forced_without[1] or (is_due and not self._folder.has_data()):
            self._asked_for_seat_at = now
            await self._reports()
        known, self._is_waiting = self._folder.known, False
        if not any(
            node.name == self._node.name and node.ledger for node in (*known.nodes, *known.roster.voters)
        ):
            return None
        if self._folder.free_bytes() < MIN_FREE_BYTES:
            self._failed_runs = 0
            return Wait(f"the ledger member needs {MIN_FREE_BYTES >> 20} MiB free in {self._folder.path}")
        self._is_waiting = True
        await self._check_database()
        cannot_run = self._is_unreadable or self._failed_runs >= FAILING_AFTER_RUNS
        if (
            cannot_run
            and len(known.roster.voters) == 2
            and guard.may_start_empty(self._node.name, await self._reports(), self._nodes)
        ):
            self._folder.set_ledger_aside("they are damaged, and the other member holds everything")
            self._is_unreadable, self._failed_runs = False, 0
        # An early claim saves a poll, but in a large ledger it would hold back the members that resume.
        self._claimed = not known.roster.is_large and self.witness.vouches_for(await self._read_log())
        start = await self._decide()
        if start is Start.CARRY_ON and not self._claimed:
            self._claimed = True
            start = await self._decide()
        if self._is_unreadable and start is not Start.JOIN and len(known.roster.voters) > 1:
            return Wait("the ledger's database has an unreadable page, so the other members must start first")
        self._claimed = isinstance(start, Start)
        if start in (Start.RESUME, Start.CATCH_UP, Start.FOUND):
            start = await self._decide(self._announce(resumes=True))
        if unknown := start is not Start.JOIN and (await self._read_log()).unknown_type:
            return Wait(
                f"the ledger's log has a record of type {unknown}, from a later etcd or from damage: "
                "start the other members, or run the release of clippool that last ran here"
            )
        if start is not Start.JOIN and (unfit := await self._choose_etcd(None)):
            return unfit  # first, since peers with the same trouble look as if their logs were lost
        if isinstance(start, Wait):
            return start
        launch = await self._join() if start is Start.JOIN else Launch(self._folder.known.roster.voters)
        if not isinstance(launch, Launch):
            return launch
        if start is Start.JOIN and not guard.is_announced(
            self._node.name, await self._reports(self._announce(resumes=False))
        ):
            return Wait("the ledger's other members must hear that this one starts")
        own = await self._read_log()
        if own.position == wal.NOTHING:
            self._folder.set_ledger_aside("its log has no readable entry of this ledger")
        else:
            self._cut_bad_tail(own)
        self._note_log_is_current(0)
        if start is Start.RESUME and own.position == wal.NOTHING:
            lists = self._possible_members(launch.members)
            launch = Launch(lists[self._failed_runs % len(lists)])
        if start is Start.FOUND:
            launch = Launch(launch.members, "new", self._begin_generation())
        others = (node for node in launch.members if node.name != self._node.name)
        self._only_from = next(others) if start is Start.CATCH_UP else None
        log.info(
            "starting the ledger member",
            extra={"how": start.value, "position": own.position, "etcd": self._etcd.path},
        )
        return launch

    def _possible_members(self, voters: list[Node]) -> list[list[Node]]:
        """An etcd with no log must list just its peer's members, and only a try shows which those are.

        A log from before a fence may have the fenced members, and may lack as many that took their seats.
        """
        known, reports = self._folder.known, self._decided_on
        peer = max(reports, key=lambda name: reports[name].position)
        names = guard.unfenced_by(reports[peer], known.roster, self._nodes)
        if not (fenced := [node for node in known.nodes if node.name in names]):
            return [voters]
        others = [node for node in voters if node.name not in (self._node.name, peer)]
        newcomers = [(), *combinations(others, len(fenced))]
        return [voters, *([*(node for node in voters if node not in some), *fenced] for some in newcomers)]

    def _begin_generation(self) -> str:
        """What tells a new ledger from earlier ones. The other founders have it from the first's roster."""
        roster, now_s, reports = self._folder.known.roster, int(time.time()), self._decided_on.values()
        if is_again := roster.index > 1 or any(one.has_data for one in reports):
            roster = roster.founded_again(now_s)
        elif not (roster.generation or any(one.sound for one in reports)):
            roster = msgspec.structs.replace(roster, generation=now_s)
        self._folder.adopt(roster)
        return (
            f"-{roster.generation}" if all(one.names_generations for one in reports) else "-again" * is_again
        )

    async def _check_database(self) -> None:
        self._is_unreadable = await asyncio.to_thread(etcd_program.has_unreadable_page, self._folder.ledger)

    async def _choose_etcd(self, others: Version | None) -> Wait | None:
        """`others` is the oldest release among the members that run without this one."""
        own = await asyncio.to_thread(etcd_program.ledger_version, self._folder.ledger)
        # The ledger is never ahead of a member, so the stored version is corrupt.
        if own and others and own > others[:2]:
            self._folder.set_ledger_aside("they give a version that the ledger has not reached")
            own = None
        served = min(filter(None, (own and self._folder.known.etcd, others)), default=None)
        chosen = etcd_program.choose(self._programs, own or (others and others[:2]), served)
        self._is_unfit = isinstance(chosen, str)
        if isinstance(chosen, str):
            return Wait(chosen)
        self._etcd = chosen
        return None

    @property
    def _nodes(self) -> list[str]:
        return [node.name for node in self._folder.known.nodes]

    async def _reports(self, announcement: Announcement | None = None) -> dict[str, MemberReport]:
        """A machine that is off costs a time-out, so a fenced one is asked only if its answer is needed."""
        me, own, known = self._node.name, await self.report(), self._folder.known
        asked = {node.name for node in known.nodes if node.ledger}.difference(known.roster.fenced)
        asked.update(known.roster.joining)
        if not own.led:
            asked.update(
                known.roster.fenced if own.failing else guard.unfenced_by(own, known.roster, self._nodes)
            )
        peers = {node.name: node for node in known.nodes if node.name in asked}
        peers |= {node.name: node for node in known.roster.voters}
        peers.pop(me, None)
        reports = {me: own} | await self._link.reports(peers.values(), Ask(announcement))
        if guard.is_unborn(reports):
            reports |= await self._link.reports(node for node in known.nodes if node.name not in reports)
        self._folder.adopt(guard.newest_roster(reports))
        for name, report in reports.items():
            if report.led and (start := (report.starts or {}).get(name)):
                self.witness.hear(Announcement(name, start, resumes=False))
        holding = set(self.witness.holding_posts).union(*(one.holding_posts for one in reports.values()))
        self.witness.set_holding_posts(holding & {me, *peers})
        return reports

    def _see_members(self, earlier: Any, later: Any, infos: list[MemberInfo]) -> None:
        """As a member listed them between these two statuses of its own."""
        voters = [info.node for info in infos if not info.learner]
        joining = [info.node.name for info in infos if info.learner and info.has_started]
        ids = [info.id for info in infos if not info.learner]
        roster = self._folder.known.roster.followed_by(
            earlier.raftAppliedIndex, later.raftIndex, voters, joining, ids
        )
        if roster.ledger_id in (0, later.header.cluster_id):
            self._folder.adopt(msgspec.structs.replace(roster, ledger_id=later.header.cluster_id))

    async def _decide(self, announcement: Announcement | None = None) -> Start | Wait:
        reports = await self._reports(announcement)
        self._decided_on = reports
        gone, until = self._forced_without
        return guard.decide(self._node.name, reports, gone if time.monotonic() < until else None, self._nodes)

    async def _join(self) -> Launch | Wait | None:
        others = [node for node in self._folder.known.roster.voters if node.name != self._node.name]
        async with admin.connect(others, self._tls) as ledger:
            with contextlib.suppress(Unavailable):  # if the others differ on it, this member must settle that
                await self._read_nodes(ledger)
            leader = await ledger.leader()
            running_at = [
                tuple(map(int, re.findall(r"\d+", s.version)[:3])) for s in (leader.status, *leader.followers)
            ]
            if unfit := await self._choose_etcd(min(running_at)):
                return unfit
            before = await self._reports()
            await ledger.confirm(leader)
            infos = await members_known_to(leader.member)
            voters = [info.node for info in infos if not info.learner]
            self._see_members(leader.status, await leader.member.call(rpc.StatusRequest()), infos)
            info, own = admin.member_of(self._node, infos), await self._read_log()
            is_bad = own.damaged or self._has_rotted or self._failed_runs >= FAILING_AFTER_RUNS
            is_bad = is_bad or self._is_unreadable or not info or own.member_id != info.id
            if info and not info.learner and not self._may_follow_fenced(before, is_bad):
                # A leader remembers how far this member's log went, and would commit entries that it lacks.
                has_spare = guard.has_spare_voter(voters, before, await self._reports())
                await (ledger.change_leader() if has_spare else ledger.end_term(leader))
                if is_bad:
                    self._folder.set_ledger_aside(
                        "they are damaged or outdated, and the others hold everything"
                    )
            else:
                nodes = await self._read_nodes(ledger)
                if info:
                    await ledger.remove(info.id)
                self._folder.set_ledger_aside("they belong to a member that was removed")
                is_wanted = any(node.name == self._node.name and node.ledger for node in nodes)
                if not is_wanted or self._node.successor_among(nodes):
                    return None
                await ledger.add_learner(self._node)
                infos = await ledger.list_members()
        mine = admin.member_of(self._node, infos)
        return Launch([self._node if info is mine else info.node for info in infos])

    def _may_follow_fenced(self, reports: dict[str, MemberReport], starts_empty: bool) -> bool:
        """Whether it could form a quorum with a fenced member that still runs. It then needs a new id."""
        roster = self._folder.known.roster
        own = MemberReport(roster=roster) if starts_empty else reports[self._node.name]
        return any(
            name not in reports or reports[name].claimed
            for name in guard.unfenced_by(own, roster, self._nodes)
        )

    async def _read_nodes(self, ledger: admin.LedgerAdmin) -> list[Node]:
        membership, revision = await ledger.membership(self._folder.known.nodes)
        if revision:
            self._folder.remember(nodes=membership.nodes)
        return membership.nodes

    @contextlib.asynccontextmanager
    async def _witnessed_to_its_end(self, gate: LedgerGate) -> AsyncIterator[None]:
        try:
            yield
        finally:
            gate.close()  # also if etcd never started
            self.witness.follow()

    async def _run_etcd(self, launch: Launch) -> bool:
        """Run etcd. True if its log can be trusted: we saw it killed, and its disk has not changed since."""
        self._folder.set_waiting("this node's ledger member is catching up")
        if self._config.settings.tls and not etcd_versions.is_for_production(self._etcd.version):
            log.warning("%s is below etcd's minimum for production: run `clippool etcd`", self._etcd.path)
        self._has_rotted = self._gives_way = self._is_prepared = False
        command = etcd_program.command(
            self._etcd, self._config, self._node, self._folder.ledger, *launch, may_dial=not self._only_from
        )
        member, started_at = Member(self._node, self._tls), time.monotonic()
        env, lock_fd = etcd_program.environment(), self._folder.lock_fd
        follow_authorities = partial(self._follow_authorities, Certificates.of(self._tls).latest().ca)
        self._started_at, folder, link = started_at, self._folder, Link(self._tls, keeps=True)
        new_posts = partial(
            DirectPosts, link, folder.possible_nodes, lambda: folder.known.roster.is_large, self._only_from
        )
        gate = LedgerGate(self._node, self._tls, self._names, folder.path, self.witness.follow, new_posts)
        async with (
            self._witnessed_to_its_end(gate),
            running(command, env, lock_fd, STOP_TIMEOUT_S, asyncio.subprocess.PIPE, cwd=gate.folder) as child,
        ):
            self._child = child
            stoppers: list[Callable[[asyncio.subprocess.Process], Awaitable[None]]]
            stoppers = [self._scrub, self._give_way, self._end_stuck_start, follow_authorities]
            stoppers += [self._end_catching_up] if self._only_from else []
            work: tuple[Callable[[], Awaitable[None]], ...] = (
                partial(self._watch, member),
                self._prepare_for_restarts,
                self._meet_voters,
                self._repeat_start,
                partial(pad_log, member, self._leading_at, lambda: self.witness.logged_bytes),
                partial(
                    keep_seats, member, folder, self._tls, self._config.settings.tuning, self._leading_at
                ),
                *(partial(one, child) for one in stoppers),
            )
            tasks = [asyncio.create_task(_restart_on_error(task)) for task in work]
            tasks.append(asyncio.create_task(gate.serve()))
            try:
                await relay(child.stderr, logging.getLogger("etcd"), harmless=b"transport is closing")
                code = await child.wait()
            finally:
                for task in tasks:
                    task.cancel()
                gate.close()
                link.close()
                self._child = self._serving = self.applied_index = None
                await member.close()
        if self._was_hung:
            await self._disk.wait_for_write()
        log.warning("the ledger member ended", extra={"exit_code": code})
        self._folder.set_waiting("this node's ledger member has ended, and will restart")
        settled = time.monotonic() - started_at > SETTLED_AFTER_S
        self._failed_runs = 0 if settled else self._failed_runs + (code > 0)
        own = await self._read_log()
        is_whole = (
            not self._has_rotted and not own.bad_tail and own.position[1] >= max(1, self._committed_index)
        )
        await self._check_database()
        return code < 0 and is_whole and not (self._was_hung or self._is_unreadable or self._gives_way)

    async def _watch(self, member: Member) -> None:
        caught_up, started_at, maintained_at = False, time.monotonic(), -1
        unanswered, had_no_leader = 0, False
        while True:
            # etcd answers only once a write of its own has committed and been applied here.
            status = await member.status()
            self.applied_index = status.raftAppliedIndex if status and status.leader else None
            unanswered = 0 if status or not caught_up else unanswered + 1
            if unanswered == HUNG_AFTER_POLLS and self._child:
                log.error("this node's ledger member has stopped answering, so it will start again")
                with contextlib.suppress(ProcessLookupError):
                    self._child.kill()
            if status:
                self._leads = status.leader == status.header.member_id
                self._serving, self._forced_without = member, ([], 0)
                self._committed_index = status.raftIndex
                self._note_log_is_current(self._recovered if status.leader else 0)
                if time.monotonic() - started_at > SETTLED_AFTER_S:
                    self._failed_runs = 0
                with contextlib.suppress(Unavailable):
                    if status.raftAppliedIndex != maintained_at or status.isLearner or status.errors:
                        await self._maintain(member, status)
                        maintained_at = status.raftAppliedIndex
                    if not caught_up and not status.isLearner:
                        await asyncio.to_thread(self._folder.sync_ledger)
                        caught_up = True
                        self._folder.remember(etcd=self._etcd.version)
                        log.info("the ledger member is serving")
            if unanswered >= SILENT_AFTER_POLLS:
                self._folder.set_waiting("this node's ledger member does not answer")
            elif caught_up and status and not status.leader and had_no_leader:
                self._folder.set_waiting("a quorum of the ledger")
            elif caught_up and status and self._is_prepared:
                self._folder.set_waiting(None)
            had_no_leader = bool(status and not status.leader)
            await asyncio.sleep(WATCH_EVERY_S if caught_up and self._is_prepared else self._eager_poll_s())

    def _note_log_is_current(self, recovered: int) -> None:
        """A recovery is made known only once it has a leader. Until then, it needs every member's log."""
        known = self._folder.known
        if known.log_recovered != (recovered := max(recovered, known.roster.recovered)):
            roster = msgspec.structs.replace(known.roster, recovered=recovered)
            self._folder.remember(roster=roster, log_recovered=recovered)

    def _eager_poll_s(self) -> float:
        """A start that takes long may be short of processor time, which polls would take from it."""
        return min(max(FIRST_POLL_S, (time.monotonic() - self._started_at) / 50), WATCH_EVERY_S)

    def _leading_at(self) -> int | None:
        return self.applied_index if self._leads else None

    async def _prepare_for_restarts(self) -> None:
        """Commit an entry after each fence, so that the logs go past it, and before the witness begins."""
        passed: dict[str, int] | None = None
        while True:
            await asyncio.sleep(WATCH_EVERY_S if self._is_prepared else self._eager_poll_s())
            roster, withdrawals = self._folder.known.roster, self.witness.withdrawals
            if self.applied_index is None or (self.witness.is_following and roster.fenced == passed):
                continue
            with contextlib.suppress(Unavailable, OSError):
                async with admin.connect(roster.voters, self._tls) as ledger:
                    ledger.give_up_after_s = PREPARE_TIMEOUT_S
                    partition_map, passed = await read_map(ledger, fresh=True), roster.fenced
                known_format = partition_map.known_format if partition_map else FORMAT
                if known_format < WITNESS_FORMAT:
                    self._is_prepared = True
                    await asyncio.sleep(AWAIT_FORMAT_S)
                else:
                    await self._begin_witness(withdrawals, known_format)

    async def _begin_witness(self, withdrawals: int, known_format: int) -> None:
        if is_new := not self.witness.is_following:
            await self.witness.begin(withdrawals)
        if self._folder.known.roster.is_large and known_format >= HELD_POSTS_FORMAT:
            self.witness.set_holding_posts([self._node.name, *self.witness.holding_posts])
        if is_new:
            await self._reports()  # which tell it of the others' starts
        self._is_prepared = True

    async def _meet_voters(self) -> None:
        """Learn each voter's start, to confirm it later. In a large ledger, also learn that its gate holds
        posts: a witness counts there only after that."""
        me, witness, wait_s = self._node.name, self.witness, WATCH_EVERY_S
        while True:
            await asyncio.sleep(wait_s)
            roster, met = self._folder.known.roster, set(witness.starts)
            met.intersection_update(witness.holding_posts if roster.is_large else met)
            if self.applied_index is None or all(node.name in met for node in roster.voters):
                wait_s = WATCH_EVERY_S
                continue
            wait_s = min(2 * wait_s, AWAIT_FORMAT_S)
            with contextlib.suppress(Unavailable):
                if roster.is_large and me not in witness.holding_posts:
                    async with admin.connect(roster.voters, self._tls) as ledger:
                        partition_map = await read_map(ledger, fresh=False)
                    if partition_map and partition_map.known_format >= HELD_POSTS_FORMAT:
                        witness.set_holding_posts([me, *witness.holding_posts])
                await self._reports()

    async def _repeat_start(self) -> None:
        """Until each voter knows of it. A large ledger's member starts once most do, and may need all."""
        me, told = self._node.name, {self._node.name}
        while True:
            await asyncio.sleep(WATCH_EVERY_S)
            roster, start = self._folder.known.roster, self.witness.starts.get(me)
            untold = [node for node in roster.voters if node.name not in told]
            if start and untold and roster.is_large and self.applied_index is not None:
                told.update(await self._link.reports(untold, Ask(Announcement(me, start, resumes=False))))

    async def _scrub(self, child: asyncio.subprocess.Process) -> None:
        """Stop this member if its data differs from the others'. It then rejoins with a copy of theirs."""
        node, wait_s = msgspec.structs.replace(self._node, ledger=True), WATCH_EVERY_S
        while not self._has_rotted:
            await asyncio.sleep(wait_s)
            with contextlib.suppress(Unavailable):
                if self._serving and self._is_prepared:
                    wait_s = min(2 * wait_s, SCRUB_EVERY_S)
                    voters = self._folder.known.roster.voters
                    self._has_rotted = await self._scrubbed.differs_from_the_rest(node, voters, self._tls)
        log.error("this ledger member's database differs from the others', and will be copied from them")
        with contextlib.suppress(ProcessLookupError):
            child.kill()

    async def _give_way(self, child: asyncio.subprocess.Process) -> None:
        """A member with a slow disk votes and commits too late. While a quorum needs it, a stopped member can
        neither join nor resume. So they take turns."""
        election_s = self._config.settings.tuning.ledger_election_ms / 1000
        troubled_since = troubled_at = -math.inf
        while not self._gives_way:
            await asyncio.sleep(WATCH_EVERY_S)
            if self.applied_index is not None:
                self._turns = 0
                continue
            patience_s = max(MIN_PATIENCE_S, GIVE_WAY_AFTER_ELECTIONS * election_s) * 2**self._turns
            if (now := time.monotonic()) - troubled_at > patience_s:  # a brief leader ends no trouble
                troubled_since = now
            troubled_at = now
            if now - troubled_since > patience_s:
                reports = await self._reports()
                self._gives_way = guard.is_in_the_way(self._node.name, reports, self._nodes)
                if not any(report.waiting for report in reports.values()):
                    troubled_since, self._turns = now, 0
        self._turns += 1
        log.warning("the ledger is held up with this member, which stops so that another may start")
        with contextlib.suppress(ProcessLookupError):
            child.kill()

    async def _end_stuck_start(self, child: asyncio.subprocess.Process) -> None:
        """An etcd with no log first asks its peers, with no time-out, and answers none meanwhile."""
        await asyncio.sleep(FIRST_LOG_S * 2**self._turns * random.uniform(1, 2))  # so that one goes first
        named = [node for node in self._folder.known.roster.voters if not node.listen_host]
        for node in () if self._serving else named:
            try:
                await asyncio.get_running_loop().getaddrinfo(node.host, None)
            except OSError:
                log.warning("the ledger member waits for the name %s, which does not resolve", node.host)
                await asyncio.sleep(RESOLVING_S)
        if self._serving or wal.version(self._folder.ledger) != {}:  # so it has a segment
            await asyncio.Event().wait()
        self._turns += 1
        log.warning("the ledger member waits for a peer that does not answer, so it will start again")
        with contextlib.suppress(ProcessLookupError):
            child.kill()

    async def _end_catching_up(self, child: asyncio.subprocess.Process) -> None:
        """Once it serves, it has applied an entry of its own, and with that the fence."""
        give_up_at = time.monotonic() + FIRST_LOG_S * 2**self._turns
        while not self._serving and time.monotonic() < give_up_at:
            await asyncio.sleep(self._eager_poll_s())
        if self._serving:
            log.info("the ledger member has caught up, and restarts so that it can reach any member")
            self._only_from = None
        else:  # the other member may have lost its log meanwhile
            log.warning("the ledger member has not caught up, and will ask again how it may start")
            self._gives_way, self._turns = True, self._turns + 1
        with contextlib.suppress(ProcessLookupError):
            child.kill()
        await asyncio.Event().wait()

    async def _follow_authorities(self, trusted: bytes, child: asyncio.subprocess.Process) -> None:
        """etcd reads its certificate for each connection, but the trusted authorities only when it starts."""
        while Certificates.of(self._tls).latest().ca == trusted:
            await asyncio.sleep(READ_EVERY_S)
        earlier = sum(voter.name < self._node.name for voter in self._folder.known.roster.voters)
        await asyncio.sleep(RESTARTS_APART_S * earlier)
        log.info("restarting the ledger member, since the trusted authorities have changed")
        with contextlib.suppress(ProcessLookupError):
            child.terminate()
            await asyncio.sleep(STOP_TIMEOUT_S)
            child.kill()

    async def _maintain(self, member: Member, status: Any) -> None:
        own_id = status.header.member_id
        if status.isLearner:
            if not guard.may_be_promoted(self._node.name, await self._reports()):
                return
            async with admin.connect(self._folder.known.roster.voters, self._tls) as ledger:
                await ledger.promote(own_id)
            return
        infos = await members_known_to(member)
        later = await member.call(rpc.StatusRequest())  # the list may show a removal since the first status
        self._see_members(status, later, infos)
        if any("NOSPACE" in error for error in status.errors):
            await self._make_room(member, status)

    async def _make_room(self, member: Member, status: Any) -> None:
        """etcd refuses writes once its file passes the quota, until told otherwise. It never shrinks it."""
        most_bytes = QUOTA_SHARE * self._config.settings.tuning.ledger_quota_bytes
        if status.dbSize < most_bytes:
            self._times_full = 0
            await self._disarm(member, status.header.member_id)
        elif status.dbSizeInUse < QUOTA_SHARE * most_bytes:
            log.warning("the ledger has passed its quota, so this member's file is rewritten smaller")
            await member.call(rpc.DefragmentRequest(), DEFRAGMENT_TIMEOUT_S)
        elif time.monotonic() > self._said_full_at + LOG_WAITING_EVERY_S:
            self._said_full_at, self._times_full = time.monotonic(), self._times_full + 1
            log.error("the ledger is full, and takes no writes: raise `ledger_quota_bytes`")
            # etcd may count freed pages as used until its next write, so this is tried ever more seldom.
            if self._times_full > 1 and self._times_full.bit_count() == 1:
                await member.call(rpc.DefragmentRequest(), DEFRAGMENT_TIMEOUT_S)

    async def _disarm(self, member: Member, own_id: int) -> None:
        """Turn off this member's alarm, and those of members that are down or removed: each stops all writes.

        One that is still full raises its own again once it is back.
        """

        async def turn_off(id: int) -> None:
            off = rpc.AlarmRequest(action=rpc.AlarmRequest.DEACTIVATE, memberID=id, alarm=rpc.NOSPACE)
            await member.call(off)

        await turn_off(own_id)
        alarms = (await member.call(rpc.AlarmRequest(action=rpc.AlarmRequest.GET))).alarms
        if others := {one.memberID for one in alarms if one.alarm == rpc.NOSPACE}:
            async with admin.connect(self._folder.known.roster.voters, self._tls) as ledger:
                statuses = await asyncio.gather(*map(Member.status, ledger.members))
            for id in others - {one.header.member_id for one in statuses if one}:
                await turn_off(id)

    def _cut_bad_tail(self, own: wal.Log) -> None:
        if own.bad_tail:
            log.warning("cutting an unreadable tail off the ledger's log", extra={"damaged": own.damaged})
            wal.cut_bad_tail(own)

    async def _read_log(self) -> wal.Log:
        """A segment has up to 64 MB, so it is read again only once it has changed."""
        async with self._log_lock:
            version = wal.version(self._folder.ledger)
            if version is None or version != self._log[0]:
                self._log = (version, await asyncio.to_thread(wal.read, self._folder.ledger))
            own, roster, recovered = self._log[1], self._folder.known.roster, self._folder.known.log_recovered
            is_anothers = roster.ledger_id and own.ledger_id not in (0, roster.ledger_id)
            is_overwritten = recovered is not None and recovered < roster.recovered
            return wal.Log() if is_anothers or is_overwritten else own


async def _restart_on_error(task: Callable[[], Awaitable[None]]) -> None:
    while True:
        try:
            await task()
        except Exception:
            log.exception("a task of the ledger member failed, and will start again")
        await asyncio.sleep(RESTART_TASK_S)
