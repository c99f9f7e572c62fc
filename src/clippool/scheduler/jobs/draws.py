"""One open shard's draws, and the rule that picks those that count: each rollout's first to start."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from clippool.model.folding import CountedDraw, Folded, fold
from clippool.model.provenance import (
    CENSORING_CAUSES,
    EVERY_ROLLOUT,
    LossCause,
    LostDraw,
    Provenance,
    pack_seconds,
)
from clippool.scheduler.identities import subject_of
from clippool.scheduler.jobs.attempts import OPEN_END, Attempt, AttemptId
from clippool.wire.work import Draw

Range = tuple[int, int]
MIN_AGE_S = 1e-3  # an age of 0 would mean that it is not known


class Earliest(NamedTuple):
    start: float
    draw: Draw
    attempt: Attempt


class Strike(NamedTuple):
    """A failure, which counts toward one rollout's `max_attempts`."""

    rollout: int
    worker: str
    at: float


@dataclass(slots=True, eq=False)
class OpenShard:
    index: int
    group: int
    most: int  # rollouts, or `OPEN_END` if the job does not say
    size: int  # the same, until its function has ended sooner or later than that
    next_attempt: int = 0
    attempts: dict[AttemptId, Attempt] = field(default_factory=dict)
    live: list[Attempt] = field(default_factory=list)
    earliest: dict[int, Earliest] = field(default_factory=dict)  # by rollout, of its draws that have ended
    whole: Attempt | None = None  # the earliest attempt that gave a record
    earlier_losses: list[LostDraw] = field(default_factory=list)  # of attempts that are no longer kept
    gaps: list[Range] = field(default_factory=list)  # the rollouts that need an attempt now
    wanted_copies: list[Range] = field(default_factory=list)
    backups: int = 0
    has_failed: bool = False  # even if that was excused
    strikes: list[Strike] = field(default_factory=list)
    retry_at: dict[int, float] = field(default_factory=dict)  # by rollout, or `EVERY_ROLLOUT`
    given_up: set[int] = field(default_factory=set)  # likewise
    crashed: list[int] = field(default_factory=list)  # the rollout of each crash of a process
    died_on: list[str] = field(default_factory=list)  # the workers that died while they ran it

    def take(self, attempt: Attempt, since: int = 0) -> None:
        """Consider an attempt's results, from its draw number `since` on."""
        for start, draw in zip(attempt.starts[since:], attempt.draws[since:], strict=True):
            rival = self.earliest.get(draw.rollout)
            if not rival or start < rival.start:
                self.earliest[draw.rollout] = Earliest(start, draw, attempt)
        if attempt.record:
            if not self.whole or attempt.start_of(0) < self.whole.start_of(0):
                self.whole = attempt
        elif attempt.state == "finished" and attempt.end == OPEN_END:
            self.size = max(attempt.steps, max(self.earliest, default=-1) + 1)

    def take_all_again(self) -> None:
        """After some attempts have become void."""
        self.earliest, self.whole, self.size = {}, None, self.most
        for attempt in self.valid():
            self.take(attempt)

    def valid(self) -> list[Attempt]:
        return [attempt for attempt in self.attempts.values() if attempt.state != "void"]

    def lose(self, attempt: Attempt, cause: LossCause, age_s: float) -> None:
        """Record that the attempt's running draws will give no score."""
        rollouts: Sequence[int] = range(attempt.steps, attempt.started)
        if len(rollouts) == self.size > 1:
            rollouts = [EVERY_ROLLOUT]
        start = attempt.start_of(attempt.steps)
        attempt.lost = [(start, LostDraw(rollout, cause, max(age_s, MIN_AGE_S))) for rollout in rollouts]

    def unstarted(self, attempt: Attempt) -> int:
        return 0 if self.size == OPEN_END else max(min(attempt.end, self.size) - attempt.started, 0)

    def find_gaps(self) -> list[Range]:
        """The rollouts that have no score, that no live attempt holds, and that may be tried now."""
        if self.whole or EVERY_ROLLOUT in self.given_up or EVERY_ROLLOUT in self.retry_at:
            return []
        covered = [(each.first, each.steps) for each in self.valid()]
        covered += [(each.first, each.end) for each in self.live]
        covered += [(rollout, rollout + 1) for rollout in (*self.given_up, *self.retry_at)]
        gaps, at = [], 0
        for first, end in (*sorted(covered), (self.size, OPEN_END + 1)):
            if first < end:
                if at < min(first, self.size):
                    gaps.append((at, min(first, self.size)))
                at = max(at, end)
        return gaps

    def awaited(self, attempt: Attempt) -> Iterator[int]:
        """The rollouts for which a live attempt's draw would count, as far as is known."""
        if self.whole and self.whole.start_of(0) < min(attempt.starts[:1] or [attempt.start_of(0)]):
            return
        for rollout in range(attempt.steps, min(attempt.end, self.size)):
            rival = self.earliest.get(rollout)
            if not rival or attempt.start_of(rollout) < rival.start:
                yield rollout

    @property
    def has_all_scores(self) -> bool:
        """Every rollout has a finished draw or is given up, though an earlier draw may still be running."""
        return bool(self.whole) or (
            len(self.earliest) + len(self.given_up) >= self.size
            and all(each in self.earliest or each in self.given_up for each in range(self.size))
        )

    @property
    def is_decided(self) -> bool:
        """A function that gave the last score is awaited too: it may be cleaning up, or have more."""
        if not self.has_all_scores or (EVERY_ROLLOUT in self.retry_at and self._unaccounted()):
            return False
        last = self.earliest.get(self.size - 1)
        return not any(
            (last and last.attempt is attempt) or next(self.awaited(attempt), None) is not None
            for attempt in self.live
        )

    def counted_attempts(self) -> list[Attempt]:
        """In the order of dealing."""
        if self.whole:
            return [self.whole]
        return sorted({each.attempt for each in self.earliest.values()}, key=lambda each: each.id)

    def named_attempts(self) -> list[Attempt]:
        """Those whose workers the report names. The first answers for it in the estimator's tests.

        That is the first to be dealt, even if it was preempted before it had a score. Otherwise it would be
        judged on its quick outcomes alone, and the worker that ran the rest again on the slow ones.
        """
        counted = self.counted_attempts()
        censored = [a for a in self.valid() if any(loss.cause in CENSORING_CAUSES for _, loss in a.lost)]
        first = min([*counted, *censored], key=lambda each: each.id, default=None)
        return [first, *counted] if first and counted and first is not counted[0] else counted

    def losses(self) -> list[LostDraw]:
        """The lost draws that started before the draws that count, in the order of their starts."""
        lost = sorted((each for attempt in self.valid() for each in attempt.lost), key=lambda each: each[0])
        found = [*self.earlier_losses, *self._unaccounted()]
        if self.whole:
            found += [loss for start, loss in dict(lost).items() if start < self.whole.start_of(0)]
            if not found and any(each.attempt.number < self.whole.number for each in self.earliest.values()):
                found.append(LostDraw(EVERY_ROLLOUT, "retried"))  # the record replaces earlier scores
            is_one_draw = not self.earliest  # or else the age of a single rollout is not the record's
            return [LostDraw(EVERY_ROLLOUT, loss.cause, loss.age_s * is_one_draw) for loss in found]
        for start, loss in lost:
            counted = self.earliest.get(self.size - 1 if loss.rollout == EVERY_ROLLOUT else loss.rollout)
            if loss.rollout < self.size and (not counted or start < counted.start):
                found.append(loss)
        return found

    def with_workers(self, lost: Sequence[LostDraw]) -> list[tuple[LostDraw, str | None]]:
        """Each of its `losses`, with the id of the worker that lost it, if that is known."""
        workers = {loss: attempt.worker.id for attempt in self.valid() for _, loss in attempt.lost}
        return [(loss, workers.get(loss)) for loss in lost]

    def _unaccounted(self) -> list[LostDraw]:
        """Attempts are numbered in turn, so a missing number is one that ended under an earlier scheduler."""
        inherited = {each.number: each for each in self.attempts.values() if each.inherited}
        if not inherited:
            return []
        last = inherited[max(inherited)]
        missing = last.number + 1 - last.generation - sum(number >= last.generation for number in inherited)
        return [LostDraw(rollout, "unaccounted") for rollout, _ in self._newest_first()[: max(missing, 0)]]

    def new_draws_as_lost(self, most: int) -> list[LostDraw]:
        """Losses for up to so many draws that this scheduler dealt, and that stand in for no known one."""
        if most <= 0:
            return []
        known = {loss.rollout for loss in self.losses() if loss.cause != "unaccounted"}
        new = [rollout for rollout, by in self._newest_first() if not by.inherited and rollout not in known]
        return [LostDraw(rollout, "unaccounted") for rollout in new[:most]]

    def _newest_first(self) -> list[tuple[int, Attempt]]:
        """The rollout and the attempt of each draw that counts. The newest are the likeliest to be reruns."""
        if self.whole:
            return [(EVERY_ROLLOUT, self.whole)]
        counted = ((rollout, each.attempt) for rollout, each in self.earliest.items())
        return sorted(counted, key=lambda each: (-each[1].number, each[0]))

    def fold(
        self, metrics: tuple[str, ...], lost: Sequence[LostDraw], slowness: Callable[[str], float]
    ) -> Folded:
        """Its report. Lengths are divided by each worker's `slowness`, as the ages of lost draws are."""
        first = self.counted_attempts()[0]
        info = (self.named_attempts()[0] if lost else first).worker.info
        if record := first.record:
            seconds = pack_seconds([first.elapsed_s / slowness(first.worker.id)])
            named = dict.fromkeys((each.name, each.team or "") for each in (info, first.worker.info))
            names, teams = zip(*named, strict=True)
            provenance = Provenance(
                info.name, others=names[1:], teams=teams, token=info.token, lost=tuple(lost), seconds=seconds
            )
            return Folded(record.values(metrics), record.unscored, provenance)
        draws = {
            rollout: CountedDraw(subject_of(by.worker.id), draw.seconds / slowness(by.worker.id), draw.scores)
            for rollout, (_, draw, by) in self.earliest.items()
        }
        return fold(draws, lost, self.size, metrics, (info.name, info.team), info.token)
