"""The state of one job, which `dealing`, `hearing` and `timing` act on."""

import logging
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import cached_property
from random import Random

from msgspec import UNSET, UnsetType

from clippool.model.errors import Invalid
from clippool.model.job import Failure
from clippool.model.provenance import EVERY_ROLLOUT, LostDraw
from clippool.model.report import why_invalid
from clippool.model.spec import Spec
from clippool.scheduler.identities import subject_of
from clippool.scheduler.jobs.adviser import Adviser
from clippool.scheduler.jobs.attempts import Attempt
from clippool.scheduler.jobs.blocks import Blocks
from clippool.scheduler.jobs.closing import Closing
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.lengths import Lengths
from clippool.scheduler.jobs.members import Member
from clippool.scheduler.jobs.outbox import JobOutbox, ShardReport
from clippool.scheduler.jobs.retries import Retries
from clippool.scheduler.jobs.shards import Shards
from clippool.scheduler.jobs.share import Shares
from clippool.scheduler.jobs.trials import Seeding, Trial
from clippool.scheduler.messages import Ended, ToHome
from clippool.wire.work import MAX_BEAT_S

logger = logging.getLogger(__name__)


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
        self.mail: list[ToHome] = []
        self.shards = Shards(spec, self.mail)
        self.members = defaultdict[str, Member](Member)
        self.lengths = Lengths()
        self.shares = Shares(id, spec, self.shards, self.members)
        self.retries = Retries(spec, self.shards)
        self.seeding = Seeding(spec)
        self.outbox = JobOutbox(run_id)
        self.waived: dict[int, ShardReport] = {}  # a seeded job's reports, with the losses that they left out
        self.reported_losses: dict[int, list[tuple[LostDraw, str | None]]] = {}  # by shard, with workers
        self.trials: dict[str, Trial] = {}  # by worker
        self.contributors: set[tuple[str, str | None]] = set()  # the name and team of each that a report has
        self.unaccounted = Counter[int]()  # by group: an earlier scheduler's draws that no worker has told of
        self.deadline_at, self.roll_ends_at = float("inf"), float("-inf")
        self.beat_s = MAX_BEAT_S / 4
        self.longest_attempt_s = 0.0
        self.starts_in_batches = False  # as the task's function has been seen to

    @cached_property
    def blocks(self) -> Blocks:
        return Blocks(self.shards.group_of)

    @cached_property
    def closing(self) -> Closing:
        return Closing(self.spec)

    @cached_property
    def adviser(self) -> Adviser | None:
        return Adviser(self.spec) if self.spec.stop else None

    @cached_property
    def group_names(self) -> list[str | UnsetType]:
        return [*(self.spec.groups or [UNSET])]

    def width(self, attempt: Attempt) -> int:
        """How many rollouts one of the attempt's draws has."""
        is_whole = attempt.is_batch and not attempt.draws
        return self.shards.rollouts if is_whole else 1

    def note_speed(self, shard: int, worker: str, seconds: list[float], width: int, now: float) -> None:
        """Learn from finished draws of `width` rollouts each, unless they are instant and all score alike."""
        member = self.members[worker]
        member.note_draws(width * len(seconds), sum(seconds), self.shards.rollouts)
        self.shares.note_change(member, now)
        if member.has_varied or not self.shares.is_instant(member):
            for each in seconds:
                self.lengths.add(each / width, self.shards.group_of[shard], shard, worker)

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
            self.outbox.to_amend = sorted(self.waived)

    def void(self, shard: OpenShard, attempts: Sequence[Attempt], now: float) -> None:
        for attempt in attempts:
            if attempt in self.shards.live:
                self.shards.stop(attempt, None, now)
            self.shards.move(shard, attempt, "void")
        shard.take_all_again()
        self.shards.touch(shard)

    def settle(self, now: float) -> None:
        """End each event: report the shards that it has decided, and file the others that it has changed."""
        shards = self.shards
        while shards.touched:
            shard = shards.touched.pop(next(iter(shards.touched)))
            if not shard.is_decided:
                shards.file(shard)
                if shard.index in shards.spent:
                    self.blocks.note_outcome(shard.index)
            elif reason := self._report(shard):
                self._reject(shard, reason, now)

    def _report(self, shard: OpenShard) -> str | None:
        """Queue a decided shard's report, or return why its draws make none."""
        if not (counted := shard.counted_attempts()):
            return "no rollout has a score"
        first, lost = counted[0], shard.losses()
        # Which shards the unaccounted draws had is not known, so their group's next new ones answer for them.
        unaccounted = shard.new_draws_as_lost(self.unaccounted[shard.group])
        if unaccounted:
            lost = list(dict.fromkeys([*unaccounted, *lost]))
        try:
            values, unscored, source = shard.fold(self.metrics, lost, lambda id: self.members[id].slowness)
        except Invalid as error:
            return str(error)
        if reason := why_unfit(self.spec, values):
            return reason
        if unaccounted:
            self.unaccounted[shard.group] -= len(unaccounted)
        generation = min(attempt.generation for attempt in counted)
        report = ShardReport(shard.index, first.number, generation, unscored, values, source, shard)
        self.waived.pop(shard.index, None)
        self.reported_losses.pop(shard.index, None)
        if lost:
            self.reported_losses[shard.index] = shard.with_workers(lost)
        if lost and self.seeding.holds:
            self.waived[shard.index] = report
            source = shard.fold(self.metrics, [], lambda id: self.members[id].slowness).provenance
            report = report._replace(source=source)
        for info in (attempt.worker.info for attempt in counted):
            if info.code:
                self.outbox.note_code(info.code, info.name)
        self.contributors.update(subject_of(each.worker.id) for each in shard.named_attempts())
        self.members[first.worker.id].note_estimate(values[0])
        self.mail.append(
            Ended(first.worker.id, shards=1, is_failing=self.members[first.worker.id].is_failing)
        )
        self.blocks.note_outcome(shard.index, first.worker.id, values)
        self.closing.add(shard.index, values, unscored)
        self.seeding.plan_check(shard, values)
        self.shards.finish(shard.index)
        self.outbox.unsaved[shard.index] = report
        if self.adviser:
            self.adviser.add(report)
        return None

    def _reject(self, shard: OpenShard, reason: str, now: float) -> None:
        """A shard whose draws make no valid report has failed as a whole."""
        if shard.given_up and not shard.counted_attempts():
            shard.given_up = {EVERY_ROLLOUT}
            self.void(shard, [each for each in shard.valid() if each.state == "finished"], now)
            return
        last = (shard.counted_attempts() or shard.valid())[-1]
        shard.earlier_losses.append(LostDraw(EVERY_ROLLOUT, "error"))
        shard.given_up &= {EVERY_ROLLOUT}
        self.void(shard, shard.valid(), now)
        self.retries.strike(shard, last, now, is_whole=True)
        self.blame(last, reason, now)
