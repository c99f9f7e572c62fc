"""What keeps a refusal cheap and quick at the reducer that serves the submit. See journal/380."""

import asyncio
import math

from clippool.protocol.messages import JobState, ReadJob
from clippool.protocol.timing import SLOW_TICK_S, TICK_S
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Clock
from clippool.reducer.quorum import Call
from clippool.reducer.tasks import resolve

ROUND_S = 2 * TICK_S


class Refusals:
    """A refusal costs little but its frames and wake-ups. So while jobs are being refused, submits go to
    their replicas in rounds, which all reducers start together by the wall clock."""

    def __init__(self, clock: Clock) -> None:
        self._clock, self._refused_at = clock, -math.inf
        self._gathered: list[asyncio.Future[None]] = []

    def note(self) -> None:
        self._refused_at = self._clock.now()

    @property
    def are_likely(self) -> bool:
        return self._clock.now() - self._refused_at < SLOW_TICK_S

    async def gather(self) -> None:
        if self.are_likely:
            loop = asyncio.get_running_loop()
            if not self._gathered:
                loop.call_later(-self._clock.wall_ns() / 1e9 % ROUND_S, self._start_round)
            self._gathered.append(turn := loop.create_future())
            await turn

    def _start_round(self) -> None:
        gathered, self._gathered = self._gathered, []
        for turn in gathered:
            resolve(turn)


class Witnesses:
    """Asks enough other replicas to make a quorum with the one that got the submit, since a repeat of an
    existing job must not be refused. They need not wait for that one's answer. Each fences the id."""

    def __init__(self, peers: Peers, key: int, submit: Call, made_ms: int) -> None:
        self._submit, self._tries, self._needed = submit, submit.tries, submit.placement.quorum - 1
        # All but one replica must have a fence, for that one to withdraw what it has proposed.
        count = len(submit.placement.reducers) - 2 if self._needed > 1 else self._needed
        self._names = sorted(submit.unasked, key=lambda name: (not peers.is_live(name), name != peers.name))[
            :count
        ]
        self._poll = peers.poll(self._names, ReadJob(submit.version, key, "entry", refused_ms=made_ms))

    async def lack_the_job(self) -> bool:
        """Call once the submit is refused. False if that is not known."""
        submit, needed = self._submit, self._needed
        if submit.tries != self._tries or not set(self._names).issubset(submit.unasked):
            return False  # the refusal may be a witness's own, or of another epoch
        while needed and await self._poll.wait(submit.silence_s):
            answer = await anext(self._poll)
            needed -= isinstance(answer, JobState) and not answer.step
        return not needed
