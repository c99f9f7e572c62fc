"""This reducer's part in scheduling: its gate, and a leader for each task that is placed here."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import msgspec

from clippool.dispatch import relayed
from clippool.dispatch.credentials import Credentials
from clippool.dispatch.gate import Gate
from clippool.dispatch.leader import Leader
from clippool.dispatch.lending import Keepers
from clippool.dispatch.loans import Allowance, Demand
from clippool.dispatch.operators import Operators
from clippool.dispatch.pieces import Pieces
from clippool.dispatch.pins import Pinner, should_shed
from clippool.dispatch.port import FleetView, SchedulingPort
from clippool.dispatch.quarantine import Quarantine
from clippool.dispatch.relayed import Answers, Carried, Frames, Peers
from clippool.dispatch.slices import Slices
from clippool.model.backlog import Backlog
from clippool.model.errors import Unavailable
from clippool.model.fleet import WorkerStatus
from clippool.model.spec import Spec
from clippool.protocol.reports.values import Entry
from clippool.reducer import contained
from clippool.reducer.process import Reducer
from clippool.scheduler.interface import GATE_SHIFT

UPKEEP_S = 1.0
RESTART_AFTER_S = 1.0  # a scheduler that has failed
STATUSES_TIMEOUT_S, FLEET_TIMEOUT_S = 3.0, 0.25
# A leader that has taken over counts nothing until its predecessor has stopped, and its workers have called.
# It then waits for its jobs and for the workers that have their draws, but not for ever.
SETTLE_S, MAX_SETTLE_S = 3.0, 10.0
MAX_RETURN_S = 2.0  # then it leads all the same, since jobs must run while the ledger is down

encode = msgspec.json.Encoder().encode
_decode_statuses = msgspec.json.Decoder(tuple[list[WorkerStatus], bool]).decode
logger = logging.getLogger(__name__)


class _Question(msgspec.Struct, array_like=True):
    """About one job, or with no task about all workers. The answer is JSON."""

    task: str = ""
    job: str = ""
    shard: int | None = None  # whose running draws are wanted
    is_of_backlog: bool = False


class Scheduling(Operators):
    """Make it inside a running event loop."""

    def __init__(self, reducer: Reducer, port: SchedulingPort) -> None:
        super().__init__(port, reducer.ports.random)
        self.gate = Gate(port, Credentials(reducer), self._random.getrandbits(64 - GATE_SHIFT))
        self.leaders: dict[str, Leader] = {}  # by task
        # A reducer that was cut off has missed news, and leads again only after these.
        self.before_return: list[Callable[[], Awaitable[None]]] = []
        self._has_led, self._cuts, self._cuts_made_up = False, 0, 0
        self._reducer, self._keepers = reducer, Keepers(port, self._random)
        self._pieces, self._pinner = Pieces(self.gate), Pinner(port.name)
        self._early: dict[str, float] = {}  # when each began, of the leaders whose tasks are not here yet
        self._failed: set[str] = set()
        self._drained = frozenset[str]()
        self._quarantines: dict[str, Quarantine] = {}  # by task
        port.verdicts.on_change = self._on_verdicts
        port.listen(self)

    def _is_here(self, task: str) -> bool:
        return self._cuts == self._cuts_made_up and self._port.places.owner_of(task) == self._port.name

    def is_settled(self, task: str) -> bool:
        """Whether the task's leader here can speak for all its jobs and workers."""
        leader, now, moved_at = self.leaders[task], self._port.now(), self._port.places.moved_at
        has_just_taken_over = leader.began_at > moved_at - SETTLE_S and now < moved_at + SETTLE_S
        if has_just_taken_over or not self._is_here(task):
            return False
        return now > leader.began_at + MAX_SETTLE_S or leader.scheduler.has_all(len(leader.jobs))

    def _leader_of(self, task: str) -> Leader | None:
        """Others may see a task move here first. Until this reducer does, its scheduler loads nothing."""
        if task not in self.leaders and task not in self._failed:
            on_failed, aside = partial(self._fail, task), self._quarantines.setdefault(task, Quarantine())
            leader = self.leaders[task] = Leader(task, self._reducer, self._port, on_failed, aside)
            if self._drained:
                leader.set_drained(self._drained)
            if self._is_here(task):
                leader.jobs.begin()
            else:
                self._early[task] = self._port.now()
            self._reducer.tasks.once("leaders", self._keep_up)
        return self.leaders.get(task)

    def _drop(self, task: str) -> None:
        self._quarantines.pop(task, None)
        self._early.pop(task, None)
        if leader := self.leaders.pop(task, None):
            if leader.jobs:
                self._port.note_forgotten()
            leader.close()

    def _fail(self, task: str) -> None:
        def restart() -> None:
            self._failed.discard(task)
            self._port.note_forgotten()

        quarantine = self._quarantines[task]
        if leader := self.leaders.get(task):  # unless it failed as it was made
            quarantine.on_failed(leader.jobs.ids(), leader.jobs.adding, self._port.now())
        self._drop(task)
        self._quarantines[task] = quarantine
        self._failed.add(task)
        asyncio.get_running_loop().call_later(RESTART_AFTER_S, restart)

    async def _keep_up(self) -> None:
        while True:
            began_at = self._port.now()
            await asyncio.sleep(UPKEEP_S)
            self._pieces.tidy(now := self._port.now())
            self._pin(now - began_at, now)
            for task, leader in list(self.leaders.items()):
                is_idle = not leader.jobs and now > leader.needed_until
                if is_idle or now - self._early.get(task, now) > UPKEEP_S:
                    self._drop(task)
                else:
                    leader.jobs.resume(self._quarantines[task].review(leader.jobs.is_loading, now))

    def _pin(self, elapsed_s: float, now: float) -> None:
        costs, peers = dict[str, float](), self._reducer.peers
        for task, leader in self.leaders.items():
            if task not in self._early:
                costs[task], leader.spent_s = leader.spent_s / elapsed_s, 0.0
        peers.pins = self._pinner.review(costs, peers.heartbeats, self._port.places.reducers, now)
        peers.leads_share = sum(costs.values())
        if should_shed(peers.leads_share, peers.heartbeats, self._port.places.reducers):
            self.gate.shed()

    def _on_verdicts(self) -> None:
        for leader in list(self.leaders.values()):
            leader.set_verdicts(self._verdicts.all)

    def set_drained(self, names: frozenset[str]) -> None:
        self._drained = names
        for leader in list(self.leaders.values()):
            leader.set_drained(names)

    def _may_lack_a_leader(self) -> bool:
        """Whether any task that this reducer knows of may be between two."""
        entries = (job.entry for job in self._reducer.state.jobs.values())
        return bool(self._failed) or (
            self._port.now() < self._port.places.moved_at + SETTLE_S
            and (self.gate.has_workers or any(entry and entry.spec.task for entry in entries))
        )

    async def _statuses_here(self) -> bytes:
        parts, slices = list[bytes](), Slices(self._port)
        is_partial = self._may_lack_a_leader() or not all(map(self.is_settled, self.leaders))
        for leader in [leader for task, leader in self.leaders.items() if task not in self._early]:
            with contained.reading("a list of workers"):
                for some in leader.scheduler.roster(self._port.now()):
                    parts += [encode(some)[1:-1]] if some else []
                    await slices.pause()
        return b"[[%b],%b]" % (b",".join(parts), encode(is_partial))

    # The port's `Listener`

    def on_job(self, entry: Entry, generation: int, versions: frozenset[str], deadline_s: float) -> None:
        if entry.spec.task and (leader := self._leader_of(entry.spec.task)):
            leader.jobs.on_open(entry, generation)
            leader.jobs.on_loosened(entry.id, versions, deadline_s)

    def on_promised(self, entry: Entry, promised: int) -> None:
        if leader := self.leaders.get(entry.spec.task or ""):
            leader.jobs.on_promised(entry.id, promised)

    def on_closed(self, job: str) -> None:
        for leader in list(self.leaders.values()):
            leader.jobs.on_closed(job)
        for quarantine in self._quarantines.values():
            quarantine.on_closed(job)

    def on_moved(self) -> None:
        if not self._port.places.reducers:
            self._cuts += self._has_led and bool(self.before_return)
        elif self._cuts != self._cuts_made_up:
            self._reducer.tasks.once(("return", self._cuts), self._come_back, self._cuts)
        self._has_led = bool(self._port.places.reducers)
        self._follow_places()
        self.gate.on_moved()

    async def _come_back(self, cuts: int) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(MAX_RETURN_S):
                for step in self.before_return:
                    await step()
        self._cuts_made_up = max(cuts, self._cuts_made_up)
        self._follow_places()

    def _follow_places(self) -> None:
        for task, leader in list(self.leaders.items()):
            if self._is_here(task):
                self._early.pop(task, None)
                leader.jobs.begin()
            elif task not in self._early:
                logger.info("the scheduler of task %s has left this reducer", task)
                self._drop(task)

    def on_letters(self, sender: str, frame: bytes) -> None:
        try:
            message = relayed.decode(frame)
        except msgspec.DecodeError as error:
            logger.warning("ignored the frames of %s: %s", sender, error)
            return
        if isinstance(message, Answers):
            self.gate.on_answers(message)
        elif isinstance(message, Demand):
            self._keepers.hear(sender, message)
        elif isinstance(message, Peers):
            self.gate.on_peers(message)
        elif isinstance(message, Frames):
            if leader := (self._leader_of if message.links else self.leaders.get)(message.task):
                leader.hear(sender, message)
        elif leader := self.leaders.get(message.task):
            if isinstance(message, Allowance):
                leader.on_allowance(message)
            elif isinstance(message, Carried):
                self._pieces.add(message, leader.scheduler.leader_id, self._port.now())
            else:
                self._port.send(
                    sender, relayed.encode(Peers(message.link, leader.scheduler.peers_of(message.asker)))
                )

    async def on_ask(self, body: bytes) -> bytes:
        question, now = msgspec.msgpack.decode(body, type=_Question), self._port.now()
        if not question.task:
            return await self._statuses_here()
        leader = self.leaders.get(question.task)
        if not leader or (token := leader.jobs.token_of(question.job)) is None:
            quarantine = self._quarantines.get(question.task)
            view = FleetView(waiting_for=quarantine.waiting_for(question.job) if quarantine else None)
            return encode(None if question.is_of_backlog else view)
        scheduler = leader.scheduler
        if question.is_of_backlog:
            backlog = None
            with contained.reading(f"the forecast of job {question.job}"):
                backlog = scheduler.backlog(token, now)
            return encode(backlog)
        if question.shard is not None:
            return encode(FleetView(running=scheduler.running(token, question.shard)))
        workers, slow = scheduler.live_workers(token, now), scheduler.slow_workers(token, now)
        return encode(FleetView(workers, slow, waiting_for=scheduler.waiting_for(token)))

    async def fleet(self, job: str, spec: Spec, shard: int | None) -> FleetView:
        reducer = self._port.places.owner_of(task := spec.task or "")
        answer = reducer and await self._ask(reducer, _Question(task, job, shard), FLEET_TIMEOUT_S)
        return msgspec.json.decode(answer, type=FleetView) if answer else FleetView()

    async def backlog(self, task: str, job: str) -> Backlog | None:
        """None if the task's leader does not answer, or does not have the job yet."""
        reducer = self._port.places.owner_of(task)
        answer = reducer and await self._ask(reducer, _Question(task, job, None, True), FLEET_TIMEOUT_S)
        found: Backlog | None = msgspec.json.decode(answer, type=Backlog | None) if answer else None
        return found

    async def statuses(self) -> tuple[list[WorkerStatus], bool]:
        asked = (self._ask(one, _Question(), STATUSES_TIMEOUT_S) for one in self._port.live_reducers())
        answers, found = await asyncio.gather(*asked), list[WorkerStatus]()
        is_partial = None in answers or not answers
        for some, lacks_any in map(_decode_statuses, filter(None, answers)):
            found, is_partial = found + some, is_partial or lacks_any
        return found, is_partial

    async def _ask(self, reducer: str, question: _Question, timeout_s: float) -> bytes | None:
        with suppress(Unavailable):
            return await self._port.ask(reducer, msgspec.msgpack.encode(question), timeout_s)
        return None
