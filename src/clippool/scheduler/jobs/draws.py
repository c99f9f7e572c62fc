"""One open shard's draws, and the rule that picks those that count: each rollout's first to start."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from clippool.model import limits
from clippool.model.censoring import MIN_AGE_S, first_censored
from clippool.model.folding import CountedDraw, Folded, fold
from clippool.model.provenance import (
    CENSORING_CAUSES,
    EVERY_ROLLOUT,
    LossCause,
    LostDraw,
    Provenance,
    pack_seconds,
)
from clippool.model.rollouts import ReportedRollout
from clippool.scheduler.identities import subject_of
from clippool.scheduler.jobs.attempts import NO_GRANT, OPEN_END, Attempt, AttemptId, Listed
from clippool.scheduler.jobs.losses import NO_LOSSES, Dated, Losses
from clippool.wire.work import MAX_BEAT_S, Draw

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


def _unheard(rollout: int, cause: LossCause) -> LostDraw:
    """A draw that was given up before it was known to have begun. Its age must say nothing."""
    return LostDraw(rollout, cause if cause in CENSORING_CAUSES else "preempted", MIN_AGE_S)


def _may_not_have_begun(attempt: Attempt, loss: LostDraw) -> bool:
    return loss.rollout >= attempt.started and loss.age_s == MIN_AGE_S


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
    earlier_losses: Losses = NO_LOSSES  # of attempts that are no longer kept
    earlier_losers: dict[LostDraw, str] = field(default_factory=dict)  # the workers of those, where known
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
            attempt.lost = Losses(
                (attempt.starts[0], replace(each, rollout=saved.rollout)) for each in saved.lost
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

    def lose(self, attempt: Attempt, lost: Sequence[LostDraw]) -> None:
        attempt.lost = Losses((attempt.start_of(attempt.steps), loss) for loss in lost)
        self.losers[attempt] = None

    def keep_losses(self, lost: Iterable[LostDraw]) -> None:
        """These draws stay lost, whatever becomes of the attempts."""
        if more := [(-math.inf, loss) for loss in lost]:
            self.earlier_losses = Losses([*self.earlier_losses, *more])

    def _named(self, rollouts: range) -> Sequence[int]:
        """As losses name them. A worker may claim any number, which only a shard's size would bound."""
        is_unbounded = self.most > limits.MAX_SINGLE_ROLLOUTS and len(rollouts) > limits.MAX_LOST_DRAWS
        return [EVERY_ROLLOUT] if is_unbounded else rollouts

    def date(self, attempt: Attempt, began_s: float) -> None:
        """Say when an earlier scheduler's attempt began, which moves its draws and its losses."""
        attempt.note_beginning(began_s)
        if attempt.lost:
            self.lose(attempt, attempt.lost.draws)

    def date_unlisted(self) -> None:
        """An earlier scheduler's attempt that no checkpoint lists began after those dealt before it."""
        valid = self.valid()
        for attempt in [each for each in valid if each.inherited and each.began_s is None]:
            before = (
                one for one in valid if (one.generation, one.number) < (attempt.generation, attempt.number)
            )
            if known := [each.began_s for each in before if each.began_s is not None]:
                self.date(attempt, max(known))

    def is_outlived(self, attempt: Attempt, shortest_s: float, now: float) -> bool:
        """Whether a draw that it lost has a stand-in that is running, and has got past the lost draw's age.

        Such a stand-in would have been believed, had it ended by now. So it must count now too, or only the
        quick ones would. A younger one that has ended is not believed, and the estimator allows for that.
        One that is under `shortest_s` old could hardly have ended, so nothing was chosen by its length.
        """
        return any(
            each.number > attempt.number
            and each.steps == loss.rollout < each.started
            and each.age_at(now) >= max(loss.age_s, shortest_s)
            for _, loss in attempt.lost
            if loss.cause in CENSORING_CAUSES and not _may_not_have_begun(attempt, loss)
            for each in self.live
        )

    def lose_late_starts(self, attempt: Attempt, started: int, cause: LossCause) -> None:
        """A stopped attempt went on to the rollout before `started`, while the order was on its way."""
        start = min((at for at, _ in attempt.lost), default=attempt.start_of(attempt.steps))
        late = range(attempt.started, min(started, attempt.end, self.size))
        kept = (each for each in attempt.lost if each[1].rollout not in late)
        attempt.lost = Losses([*kept, *((start, _unheard(rollout, cause)) for rollout in self._named(late))])
        attempt.started += len(late)

    def lose_cleared(self, attempt: Attempt) -> None:
        """Add to an attempt's losses the draws that it was cleared for, and may have begun unheard."""
        if not (cause := attempt.loss_cause):
            return
        if attempt.listed:
            cleared = self.cleared_after(attempt.listed, attempt.lost.draws)
        else:
            end = min(attempt.reach, attempt.end)
            cleared = self._not_among(attempt.lost.draws, range(attempt.started, end), cause)
        attempt.lost = Losses([*((attempt.start_of(loss.rollout), loss) for loss in cleared), *attempt.lost])

    def _reach_of(self, listed: Listed) -> int:
        """The most that an earlier scheduler can have cleared an attempt for."""
        saved_to = (each + 1 for each in self.counted if each < listed.end)
        return min(listed.grant.reach_from(max(listed.first, listed.held_to, *saved_to)), listed.end)

    def take_up_grant(self, attempt: Attempt, listed: Listed) -> None:
        """Its worker keeps what an earlier scheduler cleared it for."""
        attempt.grant, attempt.saved_grant = listed.grant, listed.grant if listed.is_live else NO_GRANT
        attempt.reach = max(
            attempt.reach, self._reach_of(listed), *(loss.rollout + 1 for loss in listed.lost)
        )
        self.lose_cleared(attempt)

    def cleared_after(self, listed: Listed, lost: Sequence[LostDraw]) -> list[LostDraw]:
        """The draws that an earlier scheduler's attempt may have begun besides these, its `unseen` ones."""
        return self._not_among(lost, range(listed.first, self._reach_of(listed)), "preempted")

    def _not_among(self, lost: Sequence[LostDraw], rollouts: range, cause: LossCause) -> list[LostDraw]:
        known = {loss.rollout for loss in lost} | self.counted.keys()
        if EVERY_ROLLOUT in known:
            return []
        return [
            _unheard(each, cause) for each in self._named(rollouts) if each < self.size and each not in known
        ]

    def keep_overtaken_losses(self, attempt: Attempt) -> None:
        """A silent attempt is back. Its unheard draws give way to those that others may have begun.

        Its news may be old, so that cannot show that it never began them.
        """
        others = [each for each in self.valid() if each.number > attempt.number]
        self.keep_losses(
            loss
            for loss in attempt.lost.draws
            if _may_not_have_begun(attempt, loss)
            and max(attempt.started, attempt.inherited) <= loss.rollout
            and loss.rollout not in self.counted
            and any(
                each.first <= loss.rollout < max(each.started, min(each.reach, each.end)) for each in others
            )
        )

    def list_overtaken_start(self, attempt: Attempt) -> None:
        """Its first news of a draw comes after a stand-in was dealt, so its order may have been late too.

        The stand-in may then be the first draw, and gives way whatever its outcome.
        """
        rollout, late_at = attempt.steps, attempt.heard_at + MAX_BEAT_S
        if rollout not in self.counted and any(
            each.dealt_at > late_at and each.first <= rollout < each.started
            for each in self.attempts.values()
        ):
            self.keep_losses([_unheard(rollout, "preempted")])

    def running_as_lost(self, attempt: Attempt, cause: LossCause, age_s: float) -> list[LostDraw]:
        if attempt.may_be_batch and self.counted:  # a batch's age says nothing of one rollout's
            return [LostDraw(each, cause) for each in range(attempt.steps, min(attempt.end, self.size))]
        rollouts = self._named(range(attempt.steps, attempt.started))
        if len(rollouts) == self.size > 1:
            rollouts = [EVERY_ROLLOUT]
        return [LostDraw(rollout, cause, max(age_s, MIN_AGE_S)) for rollout in rollouts]

    def unseen(self, listed: Listed, cause: LossCause, is_saved_singly: bool) -> list[LostDraw]:
        """The losses of an attempt that nobody is left to tell of.

        If its scores were saved as they came, it lost those that were held, and the draw after each run of
        held or saved ones. Any that it started after that one are dropped whatever their own outcomes, so
        their reruns are fair draws.
        """
        rollouts = self._named(range(listed.first, min(listed.end, self.size)))
        if is_saved_singly and not listed.may_be_batch:
            running = max(listed.first, listed.held_to)
            rollouts = [each for each in rollouts if each <= running or each - 1 in self.counted]
        elif rollouts and (self.size == OPEN_END or (len(rollouts) == self.size > 1 and not self.counted)):
            rollouts = [EVERY_ROLLOUT]
        return [LostDraw(rollout, cause) for rollout in rollouts if rollout not in self.counted]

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
        dated = *self.earlier_losses.of(rollout), *self._attempts_losses(rollout)
        lost = [replace(loss, rollout=rollout) for at, loss in dated if at < start]
        return lost if len(lost) <= limits.MAX_LOST_DRAWS else [LostDraw(rollout, "retried")]

    def has_say(self, rollout: int, age_s: float) -> bool:
        """Whether a crash at this age would make the rollout's score unknown, where it was not before."""
        lost = self._lost_before(rollout, math.inf)
        return all(each.cause in CENSORING_CAUSES and each.age_s <= age_s for each in lost)

    def losses(self) -> list[LostDraw]:
        """The lost draws that started before the draws that count. Each rollout's are in order."""
        lost, found = self._attempts_losses(), [*self.earlier_losses.draws]
        if self.whole:
            found += [loss for start, loss in dict(lost).items() if start < self.whole.start_of(0)]
            found += [loss for attempt in self.recalled for _, loss in attempt.lost]
            has_scores = any(each.draws and each.number < self.whole.number for each in self.valid())
            if (has_scores or self.counted) and not found:
                found.append(LostDraw(EVERY_ROLLOUT, "retried"))  # the record replaces earlier scores
            is_one_draw = not self.earliest  # or else the age of a single rollout is not the record's
            return [LostDraw(EVERY_ROLLOUT, loss.cause, loss.age_s * is_one_draw) for loss in found]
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
        lost = self._lost_before(rollout, start) if self.losers or self.earlier_losses else []
        info, first = by.worker.info, self._dealt_first(rollout, by) if lost and draw else by
        loser = (
            next((self.earlier_losers.get(lost[at]) for at in first_censored(lost)), None) if lost else None
        )
        name, team = subject_of(loser) if loser else (first.worker.info.name, first.worker.info.team)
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
            dealt_to=(name, team or "") if loser or first is not by else None,
        )

    def with_workers(self, lost: Sequence[LostDraw]) -> list[tuple[LostDraw, str | None]]:
        """Each of its `losses`, with the id of the worker that lost it, if that is known."""
        workers = {loss: attempt.worker.id for attempt in self.valid() for _, loss in attempt.lost}
        return [(loss, workers.get(loss) or self.earlier_losers.get(loss)) for loss in lost]

    def fold(
        self, metrics: tuple[str, ...], slowness: Callable[[str], float], *, with_losses: bool = True
    ) -> Folded:
        """Its report. Lengths are divided by each worker's `slowness`, as the ages of lost draws are."""
        first, lost = self.counted_attempts()[0], self.losses() if with_losses else []
        info = (self.charged() if with_losses else first).worker.info
        if record := first.record:
            seconds = pack_seconds([first.elapsed_s / slowness(first.worker.id)])
            named = dict.fromkeys((each.name, each.team or "") for each in (info, first.worker.info))
            names, teams = zip(*named, strict=True)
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
