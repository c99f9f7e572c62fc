"""Reads the checkpoints in which releases up to 0.15 kept each open shard's attempts and lost draws.

An *attempt* was one worker's run of a range of a shard's rollouts. No worker of those releases tells of one
now, so each of its draws that may have begun, and has no saved score, is lost.
"""

import math
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.censoring import MIN_AGE_S, Redos
from clippool.model.provenance import EVERY_ROLLOUT, LostDraw
from clippool.model.rollouts import ReportedRollout

# A job saved its `Watch` again once that was late by this share of a mean draw, within these bounds.
LATE_SHARE, MIN_LATE_S, MAX_LATE_S = 0.05, 0.25, 5.0


class Saved(NamedTuple):
    """A rollout's saved score."""

    attempt: int
    seconds: float


class Attempt(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """It may have drawn the rollouts from `first` up to `end`. Its times are ages of its job."""

    number: int
    generation: int
    worker_id: str
    run_id: str | None
    first: int
    end: int
    may_be_batch: bool  # so all of its rollouts may have started together
    has_started: bool
    lost: tuple[LostDraw, ...]
    began_s: float
    is_live: bool
    window: int = 0  # it could start up to twice so many rollouts past its first unsaved one. 0 is any number
    held_to: int = 0  # its draws of the rollouts before this one may have ended without being saved
    waited_s: float = 0  # between its draws
    ignores_window: bool = False
    token_id: str = ""
    passed_to: int = 0  # the rollout after its last draw that has ended and does not count, as a copy's may
    passed_s: float = 0  # the total length of its draws before that rollout

    @property
    def worker(self) -> tuple[str, str]:
        """As `LostDraw.lost_by` has it."""
        team, has_team, name = self.worker_id.partition("\0")
        return (name, team) if has_team else (self.worker_id, "")

    def last_start(self, saved: Mapping[int, Saved]) -> tuple[int, float]:
        """The first rollout that it is not known to have ended, and when it got to that."""
        rollout, start_s = max(self.first, self.passed_to), self.began_s + self.waited_s + self.passed_s
        while rollout < self.end and (score := saved.get(rollout)) and score.attempt == self.number:
            rollout, start_s = rollout + 1, start_s + score.seconds
        return rollout, start_s

    def unseen(self, saved: Mapping[int, Saved], size: int, saves_singly: bool) -> list[int]:
        """The rollouts whose draws may have run to any age."""
        rollouts = [at for at in range(self.first, min(self.end, size)) if at not in saved]
        if self.may_be_batch or not saves_singly:
            return rollouts
        return [at for at in rollouts if at <= max(self.first, self.held_to) or at - 1 in saved]

    def cleared(self, saved: Mapping[int, Saved], size: int) -> range:
        """The rollouts that it was free to start."""
        unsaved = max(self.first, self.held_to, *(at + 1 for at in saved if at < self.end))
        reach = self.end if self.ignores_window or not self.window else unsaved + 2 * self.window - 1
        return range(self.first, min(reach, self.end, size))


class Watch(msgspec.Struct, frozen=True, array_like=True):
    """Until when a job's draws were watched: had one ended by then, its score would have been saved."""

    until_s: float = -math.inf
    silent: list[tuple[tuple[str, str | None], float]] = []  # workers' runs, with an earlier time for each
    has_quiet: bool = True
    unarrived: frozenset[tuple[int, int]] = frozenset()  # by shard and number: attempts that no worker got

    def of(self, shard: int, attempt: Attempt) -> float:
        if (shard, attempt.number) in self.unarrived:
            return attempt.began_s
        run = attempt.worker_id, attempt.run_id
        return min([self.until_s, *(at_s for one, at_s in self.silent if one == run)])


class Checkpoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    job_key: int  # a job with a `from_job` started with that job's checkpoints
    next_attempt: int
    attempts: list[Attempt]
    losses: list[LostDraw]  # of attempts that are no longer listed
    watch: Watch | None = None  # of the whole job
    draws_differ: bool = False  # two draws of a rollout have, so the job is not `seeded`
    generation: int | None = None  # its `losses` allow for the redos up to this one. None before 0.14
    last_scores: list[ReportedRollout] = []  # they count, but were held back for a cross-check


decode = msgspec.msgpack.Decoder(Checkpoint).decode


class Reader(NamedTuple):
    """Of one job. `saved` is by shard and then rollout, and a shard has `size` rollouts at most."""

    key: int
    redos: Redos
    checkpoints: Mapping[int, Checkpoint]
    saved: Mapping[int, Mapping[int, Saved]]
    size: int
    saves_singly: bool

    def losses(self) -> Iterator[tuple[int, list[LostDraw]]]:
        """By shard, as the job's redos have left them. Each rollout's are in the order of their starts."""
        watches = self._watches()
        for shard, checkpoint in self.checkpoints.items():
            is_own, generation = checkpoint.job_key == self.key, checkpoint.generation
            if generation is None:
                generations = (one.generation for one in checkpoint.attempts)
                generation = min(generations, default=limits.MAX_GENERATION)
            attempts = [replace(one, generation=one.generation * is_own) for one in checkpoint.attempts]
            attempts = [one for one in attempts if not self.redos.has_voided(one.worker[0], one.generation)]
            lost = [*self.redos.outlasting(checkpoint.losses, shard, generation * is_own)]
            for one in attempts:
                named = (replace(loss, lost_by=one.worker) for loss in one.lost)
                lost += self.redos.outlasting(named, shard, one.generation)
            running = [one for one in attempts if one.generation >= self.redos.restarted_in]
            for one, loss in self._running(shard, running, watches.get(checkpoint.job_key, Watch())):
                lost += self.redos.outlasting([loss], shard, one.generation)
            yield shard, lost

    def _watches(self) -> dict[int, Watch]:
        """By job. It went on saving scores until its next watch was due, so it watched for that long."""
        watches, saved_until_s, lengths = dict[int, Watch](), dict[int, float](), list[float]()
        for shard, checkpoint in self.checkpoints.items():
            key, saved = checkpoint.job_key, self.saved.get(shard, {})
            if checkpoint.watch and checkpoint.watch.until_s > watches.get(key, Watch()).until_s:
                watches[key] = checkpoint.watch
            for one in checkpoint.attempts:
                rollout, start_s = one.last_start(saved)
                if rollout > max(one.first, one.passed_to):
                    saved_until_s[key] = max(saved_until_s.get(key, 0), start_s)
                    lengths.append(saved[rollout - 1].seconds)
        late_s = min(max(LATE_SHARE * sum(lengths) / max(len(lengths), 1), MIN_LATE_S), MAX_LATE_S)
        return {
            key: replace(one, until_s=min(max(saved_until_s.get(key, 0), one.until_s), one.until_s + late_s))
            for key, one in watches.items()
        }

    def _running(
        self, shard: int, attempts: list[Attempt], watch: Watch
    ) -> Iterator[tuple[Attempt, LostDraw]]:
        """Of the copies of a rollout, the oldest is its first draw, and the others have no say.

        A draw that had only been cleared is dropped whatever its outcome, so its rerun is fair.
        """
        saved, oldest = self.saved.get(shard, {}), dict[int, tuple[float, int]]()
        for one in attempts:
            (rollout, start_s), unseen = (
                one.last_start(saved),
                one.unseen(saved, self.size, self.saves_singly),
            )
            is_timed = one.is_live and self.saves_singly and not (one.may_be_batch and unseen[1:])
            if is_timed and rollout in unseen and (until_s := watch.of(shard, one)) > -math.inf:
                own = max(until_s - start_s, MIN_AGE_S), one.number
                oldest[rollout] = max(own, oldest.get(rollout, own))
        for one in attempts:
            unseen, ended = one.unseen(saved, self.size, self.saves_singly), {at.rollout for at in one.lost}
            if EVERY_ROLLOUT in ended:
                continue
            for at in sorted(set(unseen) - ended):
                if at not in oldest:
                    yield one, LostDraw(at, "retried", lost_by=one.worker)
                elif oldest[at][1] == one.number:
                    yield one, LostDraw(at, "retried", oldest[at][0], one.worker, cut_short=True)
            for at in sorted(set(one.cleared(saved, self.size)).difference(unseen, ended, saved, oldest)):
                yield one, LostDraw(at, "preempted", MIN_AGE_S, one.worker)
