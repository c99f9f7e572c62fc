"""What makes a refusal sure, cheap and quick at the reducer that serves the submit. See journal/380."""

import asyncio
import math
from collections.abc import Collection, Sequence
from functools import partial

from clippool.protocol.messages import Heartbeat, JobState, Nothing, ReadJob
from clippool.protocol.placement.partitions import PartitionMap, Placement, partition_of
from clippool.protocol.timing import SLOW_TICK_S, TICK_S
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Clock
from clippool.reducer.quorum import Call
from clippool.reducer.tasks import resolve, within

ROUND_S = 2 * TICK_S
MAX_REQUEST_DELAY_MS = 16 * 60_000  # TCP gives up on bytes that it cannot deliver within this time


class Refusals:
    """A refusal costs little but its frames and wake-ups. So while jobs are being refused, submits go to
    their replicas in rounds, which all reducers start together by the wall clock."""

    def __init__(self, clock: Clock) -> None:
        self._clock, self._refused_at = clock, -math.inf
        self._gathered: list[asyncio.Future[None]] = []
        self._settled: dict[str, int] = {}  # the latest `settled_version` of each reducer
        self._latest_ms = 0

    def hear(self, sender: str, heartbeat: Heartbeat) -> None:
        self._settled[sender] = max(self._settled.get(sender, 0), heartbeat.settled_version)
        self._latest_ms = max(self._latest_ms, heartbeat.refused_ms)

    def may_have_overtaken(self, stamp_ms: int) -> bool:
        """Whether a request that is read at that time may have been repeated elsewhere, and refused."""
        return stamp_ms - self._latest_ms < MAX_REQUEST_DELAY_MS

    def spare_in(self, latest: PartitionMap, placement: Placement) -> set[str]:
        """The replicas that can have voted on no new job without its proposer still knowing."""
        if len(placement.slots) == placement.quorum:
            return set()
        tenures = dict(zip(placement.reducers, map(latest.tenure, placement.slots), strict=True))
        return {
            name
            for name in tenures
            if name in latest.given_up
            or all(self._settled.get(name, 0) >= since for other, since in tenures.items() if other != name)
        }

    def note(self) -> None:
        self._refused_at = self._clock.now()

    @property
    def are_likely(self) -> bool:
        return self._clock.now() - self._refused_at < SLOW_TICK_S

    async def gather(self, lag_s: float) -> None:
        """A loop that lags gathers submits by itself, and a round would cost each of them two more turns."""
        if self.are_likely and lag_s < ROUND_S / 2:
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
    """Has replicas confirm that an id is unused, and fence it. See `protocol/consensus/refused_ids.py`.

    Make it before any of them is asked. All must confirm, but one that is `spare`.
    """

    def __init__(
        self, peers: Peers, refusals: Refusals, latest: PartitionMap, key: int, refused_ms: int
    ) -> None:
        self._peers, self._read = peers, ReadJob(latest.version, key, "entry", refused_ms=refused_ms)
        self._placement = placement = latest.placement_of(key)
        self._spare = refusals.spare_in(latest, placement)
        self._unsure, self._awaited = set(placement.reducers), set[str]()
        self._answered: asyncio.Future[None] | None = None
        self._submit: Call | None = None
        self.know_the_job = self.know_a_submit = False

    def _is_enough_without(self, names: Collection[str]) -> bool:
        return len(names) <= 1 and self._spare.issuperset(names)

    @property
    def are_too_few(self) -> bool:
        return not self._is_enough_without(list(filter(self._peers.is_lost, self._placement.reducers)))

    def ask_beside(self, submit: Call) -> None:
        """Ask the fewest that will do if the one replica that has the submit refuses it.

        If too few seem able, ask all: after this process has stalled, a sound peer looks like a dead one.
        """
        if self._submit or submit.tries > 1 or len(submit.unasked) < len(self._unsure) - 1:
            return
        peers, partition, self._submit = self._peers, partition_of(self._read.key), submit
        spare = [name for name in reversed(submit.unasked) if name in self._spare]
        left_out = min(
            spare,
            key=lambda name: (peers.is_able(name, partition), not peers.is_slow(name), name == peers.name),
            default="",
        )
        fewest = [name for name in submit.unasked if name != left_out]
        self._ask(fewest if all(peers.is_able(name, partition) for name in fewest) else submit.unasked)

    async def confirm_beside(self, submit: Call) -> bool:
        """Call once the submit is refused."""
        self.ask_beside(submit)
        if not self._submit or submit.tries > 1 or len(submit.unasked) < len(self._placement.reducers) - 1:
            return False  # the refusal may be a witness's own, or of another epoch
        self._unsure &= set(submit.unasked)
        return await self._confirm(submit.silence_s)

    async def confirm_with_all(self, silence_s: float) -> bool:
        self._ask(self._placement.reducers)
        return await self._confirm(silence_s)

    def _ask(self, names: Sequence[str]) -> None:
        self._awaited.update(names)
        for name in names:
            self._peers.ask(name, self._read, partial(self._on_answer, name))

    def _on_answer(self, name: str, answer: object) -> None:
        self._awaited.discard(name)
        if isinstance(answer, JobState) and not answer.step:
            self._unsure.discard(name)
        elif isinstance(answer, Nothing):
            self.know_a_submit |= answer.is_under_way
        elif answer:
            self.know_the_job = True
        if self._answered:
            resolve(self._answered, True)

    async def _confirm(self, silence_s: float) -> bool:
        while not (self.know_the_job or self.know_a_submit):
            if self._is_enough_without(self._unsure):
                return True
            self._answered = asyncio.get_running_loop().create_future()
            if not self._is_enough_without(self._unsure - self._awaited):
                break
            is_silent = not await within(silence_s, self._answered)
            if is_silent and not (self._submit and self._submit.is_queued_at(self._awaited)):
                break
        return False
