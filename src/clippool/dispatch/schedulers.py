"""This reducer's parts of every task's scheduler. It hands each letter to its part, and gives them time."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from random import Random

from clippool.dispatch.hosts import RETIRE_AFTER_S, Hosts
from clippool.dispatch.limits import Keepers
from clippool.dispatch.matchers import Matchers
from clippool.dispatch.port import SchedulingPort
from clippool.dispatch.post import PostOffice, TaskPost
from clippool.model.errors import Forbidden, Invalid, Overloaded, Unavailable
from clippool.model.spec import key_of
from clippool.reducer import contained
from clippool.reducer.tasks import resolve
from clippool.scheduler import letters, tickets
from clippool.scheduler.home import Answer, Home
from clippool.scheduler.letters import Letter
from clippool.scheduler.matcher import ToMatcher
from clippool.wire.work import Order, Take, Taken, Tell, taken

TICK_S, UPKEEP_S = 0.025, 0.2
MAX_WAITERS = 100_000

_Answer = asyncio.Future[list[Order] | None]


@dataclass(eq=False)
class _Housed:
    task: str
    home: Home
    called_at: float
    waiting: dict[_Answer, None] = field(default_factory=dict)


class Schedulers:
    def __init__(self, port: SchedulingPort, secret: str, random: Random) -> None:
        self.office = PostOffice(port, self._deliver, self._act, self._is_urgent)
        self.hosts = Hosts(port, self.office, secret, random)
        self.matchers = Matchers(port, self.office, secret, random)
        self._keepers = Keepers(port, self.office, random)
        self._port, self._secret, self._random = port, secret, random
        self._loop = asyncio.get_running_loop()
        self._homes: dict[str, _Housed] = {}  # by task
        self._changed: dict[_Housed, None] = {}
        self._waiters = 0
        self._is_ticking = False
        port.verdicts.on_change = self._on_verdicts
        port.spawn(self._keep_up())

    def _on_verdicts(self) -> None:
        self.matchers.on_verdicts()
        self.hosts.on_verdicts()

    def on_moved(self) -> None:
        now = self._port.now()
        self.hosts.reroute()
        self.matchers.reroute(now)
        self._keepers.reroute(now)
        for housed in list(self._homes.values()):
            self._in_home(housed, housed.home.reroute, now)

    def _in_home(self, housed: _Housed, work: Callable[[float], object], now: float) -> None:
        """A home that fails is dropped. Its workers are refused, and their next calls make another."""
        try:
            if self._homes.get(housed.task) is housed:
                work(now)
        except Exception as error:
            contained.note(f"a home of task {housed.task}", error)
            del self._homes[housed.task]
            for answer in housed.waiting:
                resolve(answer, None)

    # Workers' calls

    async def tell(self, tell: Tell) -> list[Order]:
        for news in tell.news:
            attempt = (
                key_of(news.job),
                news.shard,
                news.attempt,
                tell.worker.name,
                tickets.generation_of(news.ticket),
            )
            if not tickets.is_genuine(self._secret, news.ticket, *attempt):
                raise Forbidden(
                    f"ticket: shard {news.shard} of job {news.job} was not assigned to this worker"
                )
            tells_of_draws = tell.worker.form != "record" and not news.record
            if (news.state == "finished") != (news.record is not None) and not tells_of_draws:
                raise Invalid("record: it must be given exactly when state is 'finished'")
        housed = self._home(tell.worker.task)
        return await self._call(housed, partial(housed.home.tell, tell))

    async def take(self, take: Take) -> Taken:
        housed, numbers = self._home(take.worker.task), list[int]()
        try:
            return taken(
                await self._call(housed, lambda *rest: numbers.append(housed.home.take(take, *rest)))
            )
        finally:
            if numbers:
                self._in_home(housed, lambda _now: housed.home.withdraw(*numbers), self._port.now())

    async def _call(self, housed: _Housed, ask: Callable[[Answer, float], None]) -> list[Order]:
        answer: _Answer = self._loop.create_future()
        self._waiters, housed.waiting[answer] = self._waiters + 1, None
        try:
            self._in_home(housed, partial(ask, partial(resolve, answer)), self._port.now())
            orders = await answer
        finally:
            self._waiters -= 1
            del housed.waiting[answer]
        if orders is None:
            raise Unavailable("this reducer cannot reach the others")
        return orders

    def _home(self, task: str) -> _Housed:
        if not self._port.places.reducers:
            raise Unavailable("this reducer cannot reach the others")
        if self._waiters >= MAX_WAITERS:
            raise Overloaded("too many workers are waiting for their scheduler")
        if not (housed := self._homes.get(task)):
            home = Home(TaskPost(task, self._port, self.office), self._random.getrandbits(62))
            housed = self._homes[task] = _Housed(task, home, 0)
        housed.called_at, self._changed[housed] = self._port.now(), None
        if not self._is_ticking:
            self.office.wake()
        return housed

    # Letters and time

    def _is_urgent(self, task: str, letter: Letter) -> bool:
        """A job's last scores are, and so is the exchange in which the matcher then judges its workers."""
        if isinstance(letter, letters.Told):
            return self.hosts.has_last_scores(task, letter)
        return isinstance(letter, (letters.Offers, letters.Judged))

    def _deliver(self, sender: str, task: str, letter: Letter, now: float) -> None:
        if isinstance(letter, letters.ToHome):
            if housed := self._homes.get(task):
                self._in_home(housed, partial(housed.home.receive, letter), now)
        elif isinstance(letter, ToMatcher):
            self.matchers.deliver(sender, task, letter, now)
        elif isinstance(letter, letters.Demand):
            self._keepers.deliver(sender, task, letter, now)
        elif isinstance(letter, letters.Told | letters.LotGrant) or sender == self._port.places.owner_of(
            task
        ):
            self.hosts.deliver(sender, task, letter, now)
            if isinstance(letter, letters.View) and (housed := self._homes.get(task)):
                self._in_home(housed, partial(housed.home.receive, letter), now)

    def _act(self, now: float) -> None:
        while self._changed:
            housed, _ = self._changed.popitem()
            self._in_home(housed, housed.home.flush, now)
        self.matchers.act(now)
        self.hosts.act(now)
        if not (self._is_ticking or self._is_idle):
            self._is_ticking = True
            self._port.spawn(self._tick_while_busy())

    @property
    def _is_idle(self) -> bool:
        return (
            self.hosts.is_idle
            and self.matchers.is_idle
            and all(housed.home.is_idle for housed in self._homes.values())
        )

    def _tick(self, *, with_idle: bool = False) -> None:
        now = self._port.now()
        for housed in list(self._homes.values()):
            self._in_home(housed, housed.home.tick, now)
            self._in_home(housed, housed.home.flush, now)
        self.matchers.tick(now, with_idle=with_idle)
        self.hosts.tick(now, with_idle=with_idle)

    async def _tick_while_busy(self) -> None:
        while not self._is_idle:
            await self._port.in_turn(self._tick)
            await asyncio.sleep(TICK_S)
        self._is_ticking = False

    async def _keep_up(self) -> None:
        while True:
            await self._port.in_turn(self._do_upkeep)
            await asyncio.sleep(UPKEEP_S)

    def _do_upkeep(self) -> None:
        self._tick(with_idle=True)
        self.matchers.keep_up(now := self._port.now())
        self.hosts.keep_up(now)
        self._keepers.keep_up(now)
        self._homes = {
            task: one for task, one in self._homes.items() if now - one.called_at <= RETIRE_AFTER_S
        }
