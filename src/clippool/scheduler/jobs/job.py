"""One job, as the rest of the scheduler sees it. Each event may leave messages for the homes in `mail`."""

import hashlib
from collections import Counter
from collections.abc import Sequence
from functools import cached_property
from itertools import zip_longest
from random import Random

from msgspec import Raw

from clippool.model.codec import to_json
from clippool.model.fleet import Subject
from clippool.model.provenance import (
    EVERY_ROLLOUT,
    LostDraw,
    Source,
    unpack_scores,
    unpack_seconds,
    workers_of,
)
from clippool.model.rows import Rows
from clippool.model.spec import Spec, key_of
from clippool.scheduler import tickets
from clippool.scheduler.identities import id_of, subject_of
from clippool.scheduler.jobs import hangs
from clippool.scheduler.jobs.attempts import OPEN_END, Attempt
from clippool.scheduler.jobs.dealing import Dealer, Dealt
from clippool.scheduler.jobs.outbox import ShardReport
from clippool.scheduler.jobs.state import JobState
from clippool.scheduler.jobs.timing import Timer
from clippool.scheduler.messages import (
    NO_HOLDER,
    Census,
    Eligibility,
    Fate,
    Haste,
    Holder,
    Profile,
    ScoredBlock,
)
from clippool.stopping import Advice, waiting
from clippool.wire.work import Assignment

MAX_TICK_S = 0.25
MAX_RECALLED_DRAWS = 4096
_ANY_TEAM = " "  # of a worker whose report does not say. No token has this name


def _judged_columns(spec: Spec) -> dict[str, int]:
    """The metrics that workers are tested on, headline first. Honest machines may differ in the others."""
    metrics, names = spec.metrics or {}, spec.metric_names
    return {name: names.index(name) for at, name in enumerate(metrics) if not at or metrics[name].judge} or {
        "": 0
    }


def _subjects(source: Source) -> list[Subject]:
    names = workers_of(source)
    teams = () if isinstance(source, str) else source.teams
    return [
        (name, team or None) for name, team in zip_longest(names, teams[: len(names)], fillvalue=_ANY_TEAM)
    ]


def _holder(attempt: Attempt) -> Holder:
    return attempt.worker.id, attempt.worker.info.run_id or ""


class TaskJob(JobState):
    def __init__(
        self,
        id: str,
        spec: Spec,
        accepted_ms: int,
        owner: str | None,
        random: Random,
        run_id: int,
        now: float,
    ) -> None:
        super().__init__(id, spec, random, run_id)
        self.key, self.accepted_ms, self.owner = key_of(id), accepted_ms, owner
        without = frozenset((name, None) for name in spec.without_workers or ())
        self.invited = Eligibility(spec.task_version, owner, without)
        self.eligibility, self._barred = self.invited, frozenset[Subject]()  # less those that have a verdict
        self.judged = _judged_columns(spec)
        self.opens_at = self.roll_ends_at = self.tick_at = self.hold_until = now
        self._dealer, self._timer = Dealer(self), Timer(self)
        self._has_ended = self._was_settled = False
        self._advice: Advice | None = None
        self._passed: set[int] = set()  # open shards that no look waits for

    @property
    def has_timers(self) -> bool:
        has_steps = self.outbox.is_failing or self.outbox.unsaved
        return bool(
            self.shards.open or self.trials or has_steps or (self.adviser and self.adviser.has_timers)
        )

    @property
    def slow_workers(self) -> set[str]:
        slow = {id for id, member in self.members.items() if member.slowness > 1 or member.overtaken}
        return {subject_of(id)[0] for id in slow}

    @cached_property
    def params(self) -> Raw:
        return Raw(to_json(self.spec.params))

    @cached_property
    def params_digest(self) -> str:
        return hashlib.blake2b(self.params, digest_size=8).hexdigest()

    @property
    def deals_at(self) -> float:
        """A worker that an earlier scheduler dealt to has a lease in which to tell of its attempts."""
        is_waiting = any(count > 0 for count in self.unaccounted.values())
        return max(self.opens_at, self.roll_ends_at) if is_waiting else self.opens_at

    def held_draws(self) -> Counter[tuple[Holder, int]]:
        """The running, unsaved and lost draws, by who could tell a new scheduler of them, and by group.

        No worker could tell of a loss that awaits its rerun. Once that is dealt, its number shows the loss.
        """
        held = Counter((_holder(attempt), shard.group) for attempt, shard in self.shards.live.items())
        for shard in (report.draws for report in self.outbox.unsaved.values()):
            by = [shard.whole] if shard.whole else [each.attempt for each in shard.earliest.values()]
            held.update((_holder(attempt), shard.group) for attempt in by)
        for index, lost in self.shards.redone_losses.items():
            held[NO_HOLDER, self.shards.group_of[index]] += len(lost)
        held.update({(NO_HOLDER, group): count for group, count in (+self.unaccounted).items()})
        idle = (each for each in self.shards.open.values() if each.gaps or each.retry_at)
        for shard in *idle, *self.shards.spent.values():
            held[NO_HOLDER, shard.group] += len(shard.losses())
        return +held

    def is_ready(self, now: float) -> bool:
        """It has something to deal. A job whose reports cannot be saved would only waste rollouts.

        Shards that were given up may yet be excused by a failing worker's trial.
        """
        shards = self.shards
        may_try = self.seeding.to_check or (shards.spent and len(shards.done) < self.spec.min_shards)
        has_work = bool(shards.deck and (shards.wanting or shards.undealt or may_try))
        return has_work and now >= self.deals_at and not self.outbox.is_failing

    def deal(self, worker: Profile, fleet: Census, now: float, keep_last: bool) -> Dealt | None:
        if not self.eligibility.admits(worker.info):
            return None
        dealt = self._dealer.deal(worker, fleet, now, keep_last)
        self.settle(now)
        return dealt

    def assignment(self, dealt: Dealt, worker: str, secret: str) -> Assignment:
        spec, policy = self.spec, self.policy
        return Assignment(
            job=self.id,
            shard=dealt.shard,
            attempt=dealt.attempt,
            ticket=tickets.sign(secret, self.key, dealt.shard, dealt.attempt, worker, self.generation),
            seed=spec.seed or 0,
            rollouts=self.shards.rollouts,
            params=self.params,
            beat_s=self.beat_s,
            parity=(policy.data, policy.parity) if policy.kind == "parity" else None,
            metrics=self.metrics,
            first=dealt.first,
            end=None if dealt.end == OPEN_END else dealt.end,
            name=spec.name_of(dealt.shard),
            timeout_s=hangs.declared_limit_s(spec, self.group_names[self.shards.group_of[dealt.shard]]),
            cleanup_s=spec.cleanup_s,
        )

    def tick(self, fleet: Census, has_backlog: bool, now: float) -> None:
        self._timer.tick(fleet, has_backlog, now)
        self.tick_at = now + min(self.beat_s / 2, MAX_TICK_S)
        self.settle(now)

    def lose(self, fate: Fate, now: float) -> None:
        self._timer.lose(fate, now)
        self.settle(now)

    def note_stopped(self, worker: str, now: float) -> None:
        self.shards.note_stopped(worker)
        self.settle(now)

    def review(self, fleet: Census, now: float) -> None:
        """After any change. The map phase ends when every shard is done or spent, unless the job is held."""
        shards, spec = self.shards, self.spec
        if spec.stop and shards.is_last_wave:
            self.blocks.await_no_retries(lambda index, workers: self._can_retry(index, workers, fleet, now))
        if self.adviser and shards.deck:
            advice = self.adviser.review(shards.done, shards.spent.keys() | self._overdue(), now)
            if advice != self._advice:
                self._advice, shards.deck.deal_to = advice, advice.deal_to
                self._judge_speeds(fleet, now)
        if shards.is_settled and not self._was_settled:
            self._judge_speeds(fleet, now)
        self._was_settled = shards.is_settled
        self._send_blocks(now)
        self.outbox.may_close = bool(spec.stop) or len(shards.done) >= spec.min_shards
        is_settled = self._was_settled and shards.deal_to == spec.shards
        has_ended = is_settled and bool(shards.spent) and spec.close != "hold"
        if has_ended != self._has_ended:
            self._has_ended = self.outbox.must_end_map = has_ended

    def _can_retry(self, index: int, workers: set[str], fleet: Census, now: float) -> bool:
        """Whether a failed shard runs again, or one of these workers may take it."""
        if not (shard := self.shards.open.get(index)):
            return False
        return bool(shard.live) or any(
            self.retries.allows(shard, id, self.members[id], fleet, now) for id in workers
        )

    def close(self, now: float) -> None:
        for attempt, shard in list(self.shards.live.items()):
            self.shards.move(shard, attempt, "stop")
        if self.shards.deck:
            self.blocks.await_no_retries()
            self._send_blocks(now)

    def _send_blocks(self, now: float) -> None:
        for block in self.blocks.to_score(now):
            self.mail.append(
                ScoredBlock(
                    self.group_names[block.group],
                    block.scored(),
                    self.judged,
                    self.invited,
                    self.params_digest,
                )
            )

    def _judge_speeds(self, fleet: Census, now: float) -> None:
        for worker, member in self.members.items():
            if (is_hasty := self.shares.is_hasty(member, fleet, now)) is not None:
                self.mail.append(Haste(worker, is_hasty))

    def _overdue(self) -> set[int]:
        shards, longest_s = self.shards, self.longest_attempt_s
        self._passed = {index for index in self._passed if index in shards.open}
        if longest_s and not shards.undealt and waiting.are_few(len(shards.open), shards.deal_to):
            for shard in shards.open.values():
                if any(waiting.is_overdue(each.elapsed_s, longest_s) for each in shard.live):
                    self._passed.add(shard.index)
        return self._passed

    # Verdicts and the replicas

    def give_up(self, report: ShardReport, error: str, now: float) -> None:
        """The replicas refused a report that passed our checks, and would refuse the next as well."""
        shard = report.draws
        if shard.index in self.shards.done and (counted := shard.counted_attempts()):
            self.note_failure(counted[0], error)
            self.shards.reopen(shard)
            shard.given_up = {EVERY_ROLLOUT}
            shard.earlier_losses.append(LostDraw(EVERY_ROLLOUT, "error"))
            self.void(shard, shard.valid(), now)
            self.settle(now)

    def drop_kept_out(self, now: float) -> None:
        """Void the draws and the reports of the workers that may not run this job."""
        if not self.eligibility.without:
            return
        excludes = self.eligibility.excludes
        for index, report in list(self.outbox.unsaved.items()):
            if any(excludes(*subject_of(each.worker.id)) for each in report.draws.named_attempts()):
                del self.outbox.unsaved[index]
                self.shards.reopen(report.draws)
        for shard in [*self.shards.open.values(), *self.shards.spent.values()]:
            if attempts := [each for each in shard.valid() if excludes(*subject_of(each.worker.id))]:
                self.void(shard, attempts, now)
        names = {name for name, _ in self.eligibility.without}
        for name, team in sorted((each for each in self.contributors if each[0] in names), key=str):
            if team == _ANY_TEAM or excludes(name, team):
                self.contributors.remove((name, team))
                self.members.pop(id_of(name, team), None)
                self.outbox.void(name, is_verdict=(name, None) not in self.invited.without)
        self.settle(now)

    def keep_out(self, workers: Sequence[str]) -> None:
        """Deal them no more of this job, or a worker whose reports were redone would run its shards again."""
        without = self.invited.without.union((name, None) for name in workers)
        self.invited = self.invited._replace(without=without)
        self.bar(self._barred)

    def bar(self, workers: frozenset[Subject]) -> bool:
        """These have a verdict. Returns whether that is news."""
        before, self._barred = self._barred, workers
        self.eligibility = self.invited._replace(without=self.invited.without | workers)
        return before != workers

    def _learn_from_saved(
        self, shards: Sequence[int], sources: Sequence[Source], rows: Rows | None, now: float
    ) -> None:
        """Recover from the saved reports what an earlier scheduler knew: shares, speeds and lengths."""
        rollouts = self.shards.rollouts
        step = max(len(shards) * rollouts // MAX_RECALLED_DRAWS, 1)
        for at, (shard, source) in enumerate(zip(shards, sources, strict=True)):
            name, team = _subjects(source)[0]
            member = self.members[worker := id_of(name, None if team == _ANY_TEAM else team)]
            member.taken += not self.spec.from_job
            if at % step or isinstance(source, str):
                continue
            self.closing.is_pass_fail &= bool(source.scores) and {*unpack_scores(source.scores)} <= {
                0,
                1,
                None,
            }
            if self.spec.from_job:  # they may be another fleet's
                continue
            if rows is not None:
                member.note_estimate(float(rows["values"][at, 0, 0]))
            width = 1 if source.scores else rollouts
            if seconds := [each for each in unpack_seconds(source.seconds) if each is not None]:
                member.first_dealt_at = member.first_dealt_at or now
                self.note_speed(shard, worker, seconds, width, now)

    def _amend(self, saved: set[int]) -> None:
        """Once `seeded` is withdrawn and the reports that relied on it are void, they go again in full.

        Until then, one that is gone was redone for another reason, and its shard runs again.
        """
        unsaved = self.outbox.unsaved
        if self.seeding.holds or self.outbox.to_amend:
            self.waived = {at: each for at, each in self.waived.items() if at in saved or at in unsaved}
            return
        for index in sorted(self.waived.keys() - saved):
            unsaved[index] = report = self.waived.pop(index)._replace(generation=self.generation)
            if self.adviser:
                self.adviser.add(report)

    def _keep_losses(self, done: set[int]) -> None:
        """A void report's lost draws are still lost, but for those of a worker that is kept out."""
        for index in self.reported_losses.keys() - done:
            lost = self.reported_losses.pop(index)
            if index in self.shards.done:  # or else it was taken back unsaved, with its attempts
                self.shards.redone_losses[index] = [
                    loss for loss, id in lost if id is None or not self.eligibility.excludes(*subject_of(id))
                ]

    def reconcile(
        self, generation: int, shards: Sequence[int], sources: Sequence[Source], rows: Rows | None, now: float
    ) -> None:
        """Take in the replicas' reports, with the source of each."""
        if rows is not None:
            self.closing.add_saved(rows)
            if self.adviser:
                self.adviser.add_saved(rows, sources)
        if not self.shards.deck:
            self._learn_from_saved(shards, sources, rows, now)
        if generation > self.generation:
            self.shards.retry_spent()
        self.generation = max(generation, self.generation)
        self.contributors.update(subject for source in sources for subject in _subjects(source))
        self._amend(set(shards))
        for index, source in zip(shards, sources, strict=True):
            if not isinstance(source, str) and source.lost:
                self.reported_losses.setdefault(index, [(loss, None) for loss in source.lost])
        self._keep_losses(done := set(shards) | self.outbox.unsaved.keys())
        self.shards.reconcile(done, self.generation)
        self.settle(now)
