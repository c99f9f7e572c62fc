"""One open shard's draws, and the rule that picks those that count: each rollout's first to start."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from clippool.model import limits
from clippool.model.censoring import with_first_loser
from clippool.model.folding import CountedDraw, Folded, fold, losers_in
from clippool.model.provenance import (
    CENSORING_CAUSES,
    EVERY_ROLLOUT,
    LostDraw,
    Provenance,
    pack_seconds,
)
from clippool.model.rollouts import ReportedRollout
from clippool.scheduler.identities import subject_of
from clippool.scheduler.jobs.attempts import OPEN_END, Attempt, AttemptId
from clippool.scheduler.jobs.losses import NO_LOSSES, Dated, Losses
from clippool.wire.work import Draw

Range = tuple[int, int]


def without(ranges: Sequence[Range], first: int, end: int) -> list[Range]:
    """The ranges, less the one from `first` up to `end`.

    >>> without([(0, 5), (7, 9)], 2, 3)
    [(0, 2), (3, 5), (7, 9)]
    """
    if first >= end:
        return list(ranges)
    parts = (part for low, high in ranges for part in ((low, min(high, first)), (max(low, end), high)))
    return [(low, high) for low, high in parts if low < high]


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
    uncounted: set[int] = field(default_factory=set)  # the rollouts in `earliest` that are not in `counted`
    counted: dict[int, ReportedRollout] = field(default_factory=dict)  # saved singly, or on their way
    recalled: list[Attempt] = field(default_factory=list)  # for those of them that no valid attempt here drew
    least_generation: int = 0  # to save with, since the redos up to it left its valid attempts standing
    awaits_redo: bool = False  # of a worker that ran some of it. Until then nothing more is dealt or counted
    is_saved_whole: bool = False
    whole: Attempt | None = None  # the earliest attempt that gave a record
    carried: Losses = NO_LOSSES  # the lost draws that no attempt here accounts for
    gaps: list[Range] = field(default_factory=list)  # the rollouts that need an attempt now
    has_stale_gaps: bool = True
    losers: dict[Attempt, None] = field(default_factory=dict)  # the attempts that have ever lost a draw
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
            if not rival or (start < rival.start and draw.rollout not in self.counted):
                self.uncounted.add(draw.rollout)
                self.earliest[draw.rollout] = Earliest(start, draw, attempt)
        if attempt.record:
            if not self.whole or attempt.start_of(0) < self.whole.start_of(0):
                self.whole = attempt
        elif attempt.state == "finished" and attempt.end == OPEN_END:
            self.size = max(attempt.steps, max(self.earliest, default=-1) + 1)

    def recall(self, saved: ReportedRollout, metrics: int) -> None:
        """Count a rollout that the replicas hold."""
        self.recalled.append(attempt := Attempt.recalled(saved, metrics))
        if saved.lost:
            saved = replace(saved, lost=with_first_loser(saved.lost, saved.dealt_to))
            attempt.lost = Losses(
                (attempt.starts[0], replace(each, rollout=saved.rollout)) for each in saved.lost or ()
            )
        self.earliest[saved.rollout] = Earliest(attempt.starts[0], attempt.draws[0], attempt)
        self.counted[saved.rollout] = saved
        self.uncounted.discard(saved.rollout)

    def take_all_again(self, metrics: int) -> None:
        """After some attempts have become void. Their counted rollouts stay, until a redo voids those too."""
        before = self.earliest
        self.earliest, self.uncounted = {rollout: before[rollout] for rollout in self.counted}, set()
        self.whole, self.size = None, self.most
        self.recalled = [each for each in self.recalled if each.state != "void"]
        for rollout, saved in self.counted.items():
            if (attempt := before[rollout].attempt).state == "void":
                self.recall(saved, metrics)
                if not attempt.is_recalled:  # the attempts that had its losses are still here
                    self.recalled[-1].lost = NO_LOSSES
        for attempt in self.valid():
            self.take(attempt)

    def valid(self) -> list[Attempt]:
        return [attempt for attempt in self.attempts.values() if attempt.state != "void"]

    def carry(self, lost: Iterable[LostDraw]) -> None:
        """These draws stay lost, whatever becomes of the attempts."""
        if more := [(-math.inf, loss) for loss in lost]:
            self.carried = Losses([*self.carried, *more])

    def recarry(self, lost: Iterable[LostDraw]) -> None:
        self.carried = NO_LOSSES
        self.carry(lost)

    def date_unlisted(self) -> None:
        """An earlier scheduler's attempt that no checkpoint lists began after those dealt before it."""
        valid = self.valid()
        for attempt in [each for each in valid if each.inherited and each.began_s is None]:
            before = (
                one for one in valid if (one.generation, one.number) < (attempt.generation, attempt.number)
            )
            if known := [each.began_s for each in before if each.began_s is not None]:
                attempt.note_beginning(max(known))

    def unstarted(self, attempt: Attempt) -> int:
        return 0 if self.size == OPEN_END else max(min(attempt.end, self.size) - attempt.started, 0)

    def find_gaps(self) -> list[Range]:
        """The rollouts that have no score, that no live attempt holds, and that may be tried now."""
        if self.whole or self.awaits_redo or EVERY_ROLLOUT in self.given_up or EVERY_ROLLOUT in self.retry_at:
            return []
        covered = [(each.first, each.steps) for each in (*self.valid(), *self.recalled)]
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
            if not rival or (rollout not in self.counted and attempt.start_of(rollout) < rival.start):
                yield rollout

    def is_first(self, rollout: int) -> bool:
        """Whether the rollout's earliest finished draw counts: no draw that started before it is awaited."""
        start = self.earliest[rollout].start
        for each in self.live:
            if each.first <= rollout < each.end and each.steps <= rollout and each.start_of(rollout) < start:
                return False
        return True

    @property
    def has_score(self) -> bool:
        return bool(self.counted) or any(
            score is not None for each in self.earliest.values() for score in each.draw.scores
        )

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
        if not self.has_all_scores or self.awaits_redo:
            return False
        last = self.earliest.get(self.size - 1)
        return not any(
            (last and last.attempt is attempt) or next(self.awaited(attempt), None) is not None
            for attempt in self.live
        )

    def counted_attempts(self) -> list[Attempt]:
        """In the order of dealing, with those that are only recalled last."""
        if self.whole:
            return [self.whole]
        return sorted(
            {each.attempt for each in self.earliest.values()}, key=lambda each: (each.is_recalled, each.id)
        )

    def charged(self) -> Attempt:
        """The attempt whose worker answers for the report in the estimator's tests.

        That is the first to be dealt, even if it was preempted before it had a score. Otherwise it would be
        judged on its quick outcomes alone, and the worker that ran the rest again on the slow ones.
        """
        return (
            self._dealt_first(0, self.whole)
            if self.whole
            else self._dealt_first(at := min(self.earliest), self.earliest[at].attempt)
        )

    def attempts_of_helpers(self) -> list[Attempt]:
        """If its report would name several workers: the attempts of all but the one that got furthest."""
        counted = self.counted_attempts()
        if not counted or len({each.worker.id for each in (self.charged(), *counted)}) == 1:
            return []
        furthest = self.whole or max(self.valid(), key=lambda each: len(each.draws))
        return [each for each in self.valid() if each.worker.id != furthest.worker.id]

    def _dealt_first(self, rollout: int, counted: Attempt) -> Attempt:
        censored = (
            attempt
            for attempt in self.losers
            if attempt.state != "void"
            for _, loss in (attempt.lost if self.whole else attempt.lost.of(rollout))
            if loss.cause in CENSORING_CAUSES
        )
        return min([counted, *censored], key=lambda each: each.id)

    def _attempts_losses(self, rollout: int | None = None) -> list[Dated]:
        """Those of one rollout, or else all, in the order of their starts."""
        lists = (attempt.lost for attempt in self.losers if attempt.state != "void")
        lost = (each for own in lists for each in (own if rollout is None else own.of(rollout)))
        return sorted(lost, key=lambda each: each[0])

    def _lost_before(self, rollout: int, start: float) -> list[LostDraw]:
        dated = *self.carried.of(rollout), *self._attempts_losses(rollout)
        lost = [replace(loss, rollout=rollout) for at, loss in dated if at < start]
        return lost if len(lost) <= limits.MAX_LOST_DRAWS else [LostDraw(rollout, "retried")]

    def has_say(self, rollout: int, age_s: float) -> bool:
        """Whether a crash at this age would make the rollout's score unknown, where it was not before."""
        lost = self._lost_before(rollout, math.inf)
        return all(each.cause in CENSORING_CAUSES and each.age_s <= age_s for each in lost)

    def losses(self) -> list[LostDraw]:
        """The lost draws that started before the draws that count. Each rollout's are in order."""
        lost, found = self._attempts_losses(), [*self.carried.draws]
        if self.whole:
            found += [loss for start, loss in dict(lost).items() if start < self.whole.start_of(0)]
            found += [loss for attempt in self.recalled for _, loss in attempt.lost]
            has_scores = any(each.draws and each.number < self.whole.number for each in self.valid())
            if (has_scores or self.counted) and not found:
                found.append(LostDraw(EVERY_ROLLOUT, "retried"))  # the record replaces earlier scores
            is_one_draw = not self.earliest  # or else the age of a single rollout is not the record's
            return [replace(loss, rollout=EVERY_ROLLOUT, age_s=loss.age_s * is_one_draw) for loss in found]
        for start, loss in lost:
            counted = self.earliest.get(self.size - 1 if loss.rollout == EVERY_ROLLOUT else loss.rollout)
            if loss.rollout < self.size and (not counted or start < counted.start):
                found.append(loss)
        if not self.counted:
            return found
        rest = [rollout for rollout in range(self.size) if rollout not in self.counted] if found else []
        found = [
            replace(loss, rollout=rollout)
            for loss in found
            for rollout in (rest if loss.rollout == EVERY_ROLLOUT else [loss.rollout])
            if rollout not in self.counted
        ]
        return [
            replace(loss, rollout=at) for at, one in self.counted.items() for loss in one.lost or ()
        ] + found

    def single(self, job: str, rollout: int, slowness: Callable[[str], float]) -> ReportedRollout:
        """A decided rollout, to be saved by itself. One with no finished draw is unscored."""
        if earliest := self.earliest.get(rollout):
            start, draw, by = earliest
        else:
            start, draw, by = (
                math.inf,
                None,
                max(
                    self.attempts.values(),
                    key=lambda each: (each.state != "void", each.generation, bool(each.draws)),
                    default=None,
                )
                or self.recalled[0],
            )
        lost = self._lost_before(rollout, start) if self.losers or self.carried else []
        info, first = by.worker.info, self._dealt_first(rollout, by) if lost and draw else by
        carried = (loss for _, loss in self.carried.of(rollout) if loss.cause in CENSORING_CAUSES)
        loser = next((loss.lost_by for loss in carried if loss.lost_by), None)
        return ReportedRollout(
            job,
            self.index,
            rollout,
            draw.scores if draw else None,
            by.number,
            max(by.generation, self.least_generation),
            info.name,
            draw.seconds / slowness(by.worker.id) if draw else None,
            draw.uri if draw else "",
            tuple(lost),
            team=info.team or "",
            token=info.token,
            dealt_to=loser or (first.subject if first is not by else None),
        )

    def fold(
        self, metrics: tuple[str, ...], slowness: Callable[[str], float], lost: Sequence[LostDraw] | None
    ) -> Folded:
        """Its report. Lengths are divided by each worker's `slowness`, as the ages of lost draws are.

        `lost` is None if a rerun is as good as the first draw.
        """
        first, with_losses, lost = self.counted_attempts()[0], lost is not None, lost or ()
        info = (self.charged() if with_losses else first).worker.info
        if record := first.record:
            seconds = pack_seconds([first.elapsed_s / slowness(first.worker.id)])
            named = dict.fromkeys((each.name, each.team or "") for each in (info, first.worker.info))
            names, teams = zip(*named, *sorted(losers_in(lost) - named.keys()), strict=True)
            provenance = Provenance(
                info.name, others=names[1:], teams=teams, token=info.token, lost=tuple(lost), seconds=seconds
            )
            return Folded(record.values(metrics), record.unscored, provenance)
        draws = {
            rollout: CountedDraw(
                subject_of(by.worker.id), draw.seconds / slowness(by.worker.id), draw.scores, draw.uri
            )
            for rollout, (_, draw, by) in self.earliest.items()
        }
        return fold(draws, lost, self.size, metrics, (info.name, info.team), info.token)
