"""The state of one job, which `dealing`, `hearing` and `timing` act on."""

import logging
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import zip_longest
from random import Random

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.censoring import ageless, has_age
from clippool.model.errors import Invalid
from clippool.model.fleet import Subject
from clippool.model.folding import Folded
from clippool.model.job import Failure
from clippool.model.provenance import EVERY_ROLLOUT, RETRIED, LostDraw, Provenance, Source, workers_of
from clippool.model.ranges import ids_in
from clippool.model.report import why_invalid
from clippool.model.rollouts import ReportedRollout
from clippool.model.spec import Spec, key_of
from clippool.scheduler.identities import subject_of
from clippool.scheduler.jobs import hangs
from clippool.scheduler.jobs.adviser import Adviser
from clippool.scheduler.jobs.attempts import Attempt
from clippool.scheduler.jobs.blocks import Blocks
from clippool.scheduler.jobs.closing import Closing
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.lengths import Lengths
from clippool.scheduler.jobs.members import Member
from clippool.scheduler.jobs.outbox import JobOutbox, ShardReport
from clippool.scheduler.jobs.retries import Retries
from clippool.scheduler.jobs.screening import Screening
from clippool.scheduler.jobs.shards import Shards
from clippool.scheduler.jobs.share import Shares
from clippool.scheduler.jobs.trials import Seeding, Trial
from clippool.scheduler.messages import Eligibility, Ended, Mail, Profile
from clippool.wire.work import MAX_BEAT_S

ANY_TEAM = " "  # of a worker whose report does not say. No token has this name
FAILED_WHOLE = LostDraw(EVERY_ROLLOUT, "error")

logger = logging.getLogger(__name__)


def subjects_of(source: Source) -> list[Subject]:
    names = workers_of(source)
    teams = () if isinstance(source, str) else source.teams
    return [
        (name, team or None) for name, team in zip_longest(names, teams[: len(names)], fillvalue=ANY_TEAM)
    ]


def why_unfit(spec: Spec, values: Sequence[float]) -> str | None:
    """Why the replicas would refuse a report of these values, if they would."""
    if not any(values[2::3]):
        return "no rollout has a score"
    if not spec.metrics:
        return why_invalid(values[0], values[1], values[2], spec.value_range)
    for at, name in enumerate(spec.metric_names):
        estimate, precision, n = values[3 * at : 3 * at + 3]
        if n and (reason := why_invalid(estimate, precision, n, spec.metrics[name].value_range)):
            return f"metric {name!r}: {reason}"
    return None


class JobState:
    def __init__(self, id: str, spec: Spec, random: Random, run_id: int) -> None:
        self.id, self.spec, self.random = id, spec, random
        self.policy, self.metrics = spec.policy, tuple(spec.metrics or ())
        self.generation = 0
        self.eligibility = Eligibility()
        self.mail: list[Mail] = []
        self.key = key_of(id)
        self.outbox = JobOutbox(run_id, self.key)
        self.shards = Shards(spec, self.mail, self.outbox.checkpoints)
        self.watcher = self.outbox.checkpoints.watcher
        self.members = defaultdict[str, Member](Member)
        self.lengths = Lengths()
        self.shares = Shares(id, spec, self.shards, self.members)
        self.retries = Retries(spec, self.shards)
        self.seeding = Seeding(spec)
        self.waived: dict[int, OpenShard] = {}  # a seeded job's shards that were saved without their losses
        self.reported_losses: dict[int, Sequence[LostDraw]] = {}  # by shard
        self.losers: set[tuple[str, str]] = set()  # the workers whose lost draws may be saved with their ages
        self.shared: dict[int, Provenance] = {}  # of the reports that several workers ran, by shard
        self.trials: dict[str, Trial] = {}  # by worker
        self.contributors: set[tuple[str, str | None]] = set()  # the name and team of each that a report has
        self.deadline_at = float("inf")
        self.beat_s = MAX_BEAT_S / 4
        self.lazy_s = 0.0  # as its attempts were last ordered
        self.has_quiet = False  # attempts, of which it may hear only every `VOUCH_S`
        self.longest_attempt_s = 0.0
        self.stopped = defaultdict[int, hangs.Stopped](hangs.Stopped)  # by group
        self.starts_in_batches = False  # as the task's function has been seen to
        self.shares_shards = True  # or else each report must be all of one worker's
        self.has_heard_draws = False  # so the task's function tells of them singly

    @cached_property
    def blocks(self) -> Blocks:
        return Blocks(self.shards.group_of)

    @cached_property
    def screened(self) -> dict[str, int]:
        """The metrics that workers are tested on, with their places in a draw's scores.

        Honest machines may differ in the others.
        """
        metrics = self.spec.metrics or {}
        return {name: at for at, name in enumerate(metrics) if not at or metrics[name].judge} or {"": 0}

    @cached_property
    def screening(self) -> Screening:
        """A cross-check runs one rollout twice at once."""
        return Screening({} if self.policy.kind == "none" else self.screened)

    @cached_property
    def closing(self) -> Closing:
        return Closing(self.spec)

    @cached_property
    def adviser(self) -> Adviser | None:
        return Adviser(self.spec) if self.spec.stop else None

    @cached_property
    def left_out_shards(self) -> set[int]:
        """They start afresh, whatever the job's `from_job` had of them."""
        return set(ids_in(self.spec.without_shards or [], self.spec.shards, "without_shards").tolist())

    @cached_property
    def group_names(self) -> list[str | UnsetType]:
        return [*(self.spec.groups or [UNSET])]

    @cached_property
    def _ranges(self) -> list[tuple[float, float]]:
        """Of each metric's scores, in the declared order."""
        most = math.nextafter(limits.MAX_ESTIMATE, 0)
        declared = [each.value_range for each in (self.spec.metrics or {}).values()] or [
            self.spec.value_range
        ]
        return [each or (-most, most) for each in declared]

    def profile_of(self, worker: Profile) -> Profile:
        """Unless shards may be shared, every worker runs them from their first rollout to their last."""
        if self.shares_shards or worker.info.form != "rollout":
            return worker
        return worker._replace(info=replace(worker.info, form="shard"))

    def slowness(self, worker: str) -> float:
        return self.members[worker].slowness

    def width(self, attempt: Attempt) -> int:
        """How many rollouts one of the attempt's draws has."""
        is_whole = attempt.is_batch and not attempt.draws
        return self.shards.rollouts if is_whole else 1

    def learns_limit(self, shard: int) -> bool:
        return not hangs.declared_limit_s(self.spec, self.group_names[self.shards.group_of[shard]])

    def note_speed(
        self, shard: int, worker: str, seconds: list[float], width: int, now: float, *, is_hung: bool = False
    ) -> None:
        """Learn from draws of `width` rollouts each that have scores, unless they are instant and all alike.

        One that `is_hung` was stopped at the learnt limit, and would raise it if it passed for finished.
        """
        member, group = self.members[worker], self.shards.group_of[shard]
        if is_hung:
            self.stopped[group].add(self.spec, seconds[0], now)
            is_hung = not self.stopped[group].show_slowing(now - seconds[0])
        elif group in self.stopped:
            self.stopped[group].note_finished(len(seconds))
        if not member.draws and member.first_dealt_at is not None:
            member.first_score_s = max(now - member.first_dealt_at, seconds[0])
        member.note_draws(width * len(seconds), sum(seconds), self.shards.rollouts)
        self.shares.note_change(member, now)
        if member.has_varied or not self.shares.is_instant(member):
            elapsed_s = max(now - (member.first_dealt_at or now), sum(seconds))
            for each in seconds:
                self.lengths.add(each / width, group, shard, worker, elapsed_s, is_finished=not is_hung)

    def note_failure(self, attempt: Attempt, error: str) -> None:
        failure = Failure(attempt.shard, error, attempt.worker.info.name, attempt.number)
        self.outbox.note_failure(failure, self.generation)

    def blame(self, attempt: Attempt, error: str, now: float) -> None:
        """Tell the team of a failure, and count it toward its worker's streak."""
        member = self.members[attempt.worker.id]
        self.retries.note_failure(member, attempt.shard)
        self.mail.append(Ended(attempt.worker.id, failures=1, is_failing=member.is_failing))
        self.blocks.note_failure(attempt.shard, now)
        self.note_failure(attempt, error)

    def compare_copies(
        self, shard: int, one: Sequence[float | None], other: Sequence[float | None], rollouts: int = 1
    ) -> None:
        if self.seeding.compare(one, other, rollouts):
            logger.warning("job %s is no longer taken as seeded: two runs of shard %d differ", self.id, shard)
            self.outbox.to_amend, self.outbox.checkpoints.draws_differ = sorted(self.waived), True

    def keeps_out(self, worker: tuple[str, str] | UnsetType) -> bool:
        """It takes a `LostDraw.lost_by`."""
        return worker is not UNSET and self.eligibility.excludes(worker[0], worker[1] or None)

    def standing(self, lost: Iterable[LostDraw]) -> tuple[LostDraw, ...]:
        """Less the ages of the workers that are kept out. Every list that is saved comes from here."""
        lost = tuple(ageless(one) if self.keeps_out(one.lost_by) else one for one in lost)
        self.losers.update(one.lost_by for one in lost if one.lost_by and has_age(one))
        return lost

    def relisted(self, rollout: ReportedRollout) -> ReportedRollout:
        """The same object, if its lost draws stand as they are."""
        is_same = not rollout.lost or (lost := self.standing(rollout.lost)) == rollout.lost
        return rollout if is_same else replace(rollout, lost=lost)

    def fold(self, shard: OpenShard) -> Folded:
        return shard.fold(self.metrics, self.slowness, self.standing(shard.losses()))

    def void(
        self, shard: OpenShard, attempts: Sequence[Attempt], now: float, *, leaving: Iterable[LostDraw]
    ) -> None:
        """Their draws go, lost or not. Unless that is blind to their outcomes, they must leave some loss."""
        shard.carry(leaving)
        for attempt in attempts:
            if attempt in self.shards.live:
                self.shards.stop(attempt, None, now)
            self.shards.move(shard, attempt, "void")
        shard.take_all_again(len(self.metrics))
        self.shards.touch(shard)

    def uncount(self, shard: OpenShard, rollouts: Sequence[int]) -> None:
        """These counted rollouts are void. The draws that were lost before them stay lost."""
        lost = list[LostDraw]()
        for rollout in rollouts:
            saved = shard.counted.pop(rollout)
            if shard.earliest[rollout].attempt.is_recalled and shard.earliest[rollout].attempt.lost:
                lost += (replace(loss, rollout=rollout) for loss in saved.lost or ())
        shard.carry(lost)

    def settle(self, now: float) -> None:
        """End each event: save what it has decided, and file the other shards that it has changed.

        Nothing is decided while the job is being loaded, since a checkpoint may list an earlier attempt.
        """
        shards = self.shards
        while shards.touched:
            shard = shards.touched.pop(next(iter(shards.touched)))
            self.count(shard)
            for attempt in shard.losers:
                self.screening.note_losses(attempt)
            if not (shards.is_loaded and shard.is_decided):
                shards.file(shard)
                if shard.index in shards.spent:
                    self.blocks.note_outcome(shard.index)
                    self.save_losses(shard, shard.losses())
            elif not self.shares_shards and (others := shard.attempts_of_helpers()):
                self.void(shard, others, now, leaving=[RETRIED])
            elif reason := self._report(shard):
                self._reject(shard, reason, now)

    def save_losses(self, shard: OpenShard, lost: Sequence[LostDraw]) -> None:
        """The job may close with only some of this shard's scores, and must then allow for these draws."""
        if not shard.counted or self.seeding.waives(shard):
            return
        by_rollout = defaultdict[int, list[LostDraw]](list)
        for loss in self.standing(lost):
            for rollout in range(shard.size) if loss.rollout == EVERY_ROLLOUT else [loss.rollout]:
                by_rollout[rollout].append(loss)
        for rollout in sorted(by_rollout.keys() - shard.counted.keys()):
            own = tuple(by_rollout[rollout][: limits.MAX_LOST_DRAWS])
            self.outbox.unsaved_rollouts.setdefault(shard.index, {})[rollout] = ReportedRollout(
                self.id, shard.index, rollout, generation=self.generation, lost=own, is_pending=True
            )

    def count(self, shard: OpenShard) -> None:
        """Save each of the shard's finished draws that is now sure to count.

        A shard with no score yet, and a score that is out of range, may still make the shard fail as a whole.
        """
        if (
            shard.whole
            or shard.awaits_redo
            or not (
                shard.uncounted and self.shards.saves_singly and self.shards.is_loaded and shard.has_score
            )
        ):
            return
        for rollout in sorted(shard.uncounted):
            scores = zip(shard.earliest[rollout].draw.scores, self._ranges, strict=True)
            if shard.is_first(rollout) and all(
                each is None or low <= each <= high for each, (low, high) in scores
            ):
                start, draw, attempt = shard.earliest[rollout]
                self._note_contributor(attempt)
                self.screening.add(attempt.worker.id, shard.index, start, draw)
                self.queue_rollout(shard, shard.single(self.id, rollout, self.slowness))

    def _note_contributor(self, attempt: Attempt) -> None:
        info = attempt.worker.info
        self.contributors.add(subject_of(attempt.worker.id))
        if info.code:
            self.outbox.note_code(info.code, info.name)

    def queue_rollout(self, shard: OpenShard, rollout: ReportedRollout) -> None:
        rollout = shard.counted[rollout.rollout] = self.relisted(rollout)
        shard.uncounted.discard(rollout.rollout)
        self.outbox.checkpoints.note_counted(shard)
        self.closing.lengths.note(shard.index, rollout.rollout, rollout.seconds)
        if rollout.lost and self.seeding.waives(shard):
            self.waived[shard.index], rollout = shard, replace(rollout, lost=(), dealt_to=None)
        self.outbox.unsaved_rollouts.setdefault(shard.index, {})[rollout.rollout] = rollout

    def queue_report(self, shard: OpenShard, folded: Folded) -> None:
        counted = shard.counted_attempts()
        generation = min(
            (each.generation for each in counted if not each.is_recalled), default=self.generation
        )
        shard.is_saved_whole = self.screening.lacks_draws = True
        self.closing.lengths.note_shard(shard.index, folded.provenance.seconds)
        self.shared.pop(shard.index, None)
        if folded.provenance.others:
            self.shared[shard.index] = folded.provenance
        self.contributors.update(subjects_of(folded.provenance))
        for attempt in counted:
            self._note_contributor(attempt)
        self.outbox.unsaved[shard.index] = ShardReport(
            shard.index,
            counted[0].number,
            max(generation, shard.least_generation),
            folded.unscored,
            folded.values,
            folded.provenance,
            shard,
        )

    def _report(self, shard: OpenShard) -> str | None:
        """Queue what is left to save of a decided shard, or return why its draws make no report."""
        if not (counted := shard.counted_attempts()):
            return "no rollout has a score"
        try:
            folded = self.fold(shard)
        except Invalid as error:
            return str(error)
        if reason := why_unfit(self.spec, folded.values):
            return reason
        self.reported_losses.pop(shard.index, None)
        if lost := folded.provenance.lost:
            self.reported_losses[shard.index] = lost
            if self.seeding.waives(shard):
                self.waived[shard.index] = shard
                folded = shard.fold(self.metrics, self.slowness, None)
        if shard.whole or shard.uncounted or shard.size != shard.most or not self.shards.saves_singly:
            self.queue_report(shard, folded)
        else:
            for rollout in sorted(shard.given_up - shard.counted.keys() - {EVERY_ROLLOUT}):
                self.queue_rollout(shard, shard.single(self.id, rollout, self.slowness))
        self._finish(shard, counted[0].worker.id, folded)
        return None

    def _finish(self, shard: OpenShard, worker: str, folded: Folded) -> None:
        self.members[worker].note_estimate(folded.values[0])
        self.mail.append(Ended(worker, shards=1, is_failing=self.members[worker].is_failing))
        self.blocks.note_outcome(shard.index, worker, folded.values)
        self.closing.add(shard.index, folded.values, folded.unscored)
        self.seeding.plan_check(shard, folded.values)
        self.shards.finish(shard.index)
        if not self.outbox.holds(shard.index):
            self.outbox.checkpoints.delete(shard.index)
        if self.adviser:
            self.adviser.add(shard.index, folded)

    def _reject(self, shard: OpenShard, reason: str, now: float) -> None:
        """A shard whose draws make no valid report has failed as a whole."""
        drawn = [each for each in shard.counted_attempts() if not each.is_recalled]
        if not drawn and (shard.given_up or not shard.valid()):
            shard.given_up = {EVERY_ROLLOUT}
            self.void(shard, [each for each in shard.valid() if each.state == "finished"], now, leaving=())
            return
        last = (drawn or shard.valid())[-1]
        shard.given_up &= {EVERY_ROLLOUT}
        self.void(shard, shard.valid(), now, leaving=[FAILED_WHOLE])
        self.retries.strike(shard, last, now, is_whole=True)
        self.blame(last, reason, now)
