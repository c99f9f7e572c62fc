"""One job, as the rest of the scheduler sees it. Each event may leave messages for the homes in `mail`."""

import hashlib
import math
from collections.abc import Sequence, Set
from functools import cached_property
from random import Random

from msgspec import Raw

from clippool.model.codec import to_json
from clippool.model.fleet import Subject
from clippool.model.provenance import (
    EVERY_ROLLOUT,
)
from clippool.model.spec import Spec
from clippool.scheduler import tickets
from clippool.scheduler.identities import id_of, subject_of
from clippool.scheduler.jobs import hangs
from clippool.scheduler.jobs.attempts import OPEN_END
from clippool.scheduler.jobs.dealing import Dealer, Dealt
from clippool.scheduler.jobs.hearing import declared_scores
from clippool.scheduler.jobs.outbox import ShardReport
from clippool.scheduler.jobs.reserves import Reserves
from clippool.scheduler.jobs.state import ANY_TEAM, FAILED_WHOLE, JobState, subjects_of
from clippool.scheduler.jobs.timing import Timer
from clippool.scheduler.messages import (
    Census,
    Eligibility,
    Fate,
    Profile,
    ScoredBlock,
    TooFast,
)
from clippool.stopping import Advice, waiting
from clippool.wire.work import Assignment

MAX_TICK_S = 0.25
AWAITED_SHIFT = 1 / 6  # standard errors. Workers that are yet to be found add to it, so it is under a quarter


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
        self.accepted_ms, self.owner = accepted_ms, owner
        without = frozenset((name, None) for name in spec.without_workers or ())
        self.invited = Eligibility(spec.task_version, owner, without)
        self.eligibility, self._barred = self.invited, frozenset[Subject]()  # less those that have a verdict
        self.judged = {name: spec.metric_names.index(name) if name else 0 for name in self.screened}
        self.opens_at = self.tick_at = self.hold_until = now
        self.overdue_at = math.inf  # when it may next be able to close without its last draws
        self._dealer, self._timer, self._reserves = Dealer(self), Timer(self), Reserves(self)
        self.is_superseded = False  # another scheduler has had the job since, so all this is out of date
        self._has_ended = self._was_settled = False
        self._advice: Advice | None = None
        self._passed: set[int] = set()  # open shards that no look waits for

    @property
    def has_timers(self) -> bool:
        outbox = self.outbox
        has_steps = (
            outbox.is_failing or outbox.unsaved or outbox.unsaved_rollouts or outbox.checkpoints.has_changes
        )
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

    @cached_property
    def _on_error(self) -> dict[str, float] | None:
        scores = zip(self.metrics, declared_scores(self.spec, "error") or (), strict=False)
        return {name: score for name, score in scores if score is not None} or None

    def is_ready(self, now: float) -> bool:
        """It has something to deal. A job whose reports cannot be saved would only waste rollouts.

        Shards that were given up may yet be excused by a failing worker's trial.
        """
        shards = self.shards
        may_try = self.seeding.to_check or (shards.spent and len(shards.done) < self.spec.min_shards)
        has_work = bool(shards.is_loaded and (shards.wanting or shards.undealt or may_try))
        checkpoints = self.outbox.checkpoints
        is_failing = self.outbox.is_failing or (checkpoints.is_failing and checkpoints.has_changes)
        return has_work and now >= self.opens_at and not is_failing

    def deal(self, worker: Profile, fleet: Census, now: float, keep_last: bool) -> Dealt | None:
        if not (self.shards.is_loaded and self.eligibility.admits(worker.info)):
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
            seed=spec.rollout_seed,
            rollouts=self.shards.rollouts,
            params=self.params,
            beat_s=self.beat_s,
            parity=(policy.data, policy.parity) if policy.kind == "parity" else None,
            metrics=self.metrics,
            first=dealt.first,
            end=None if dealt.end == OPEN_END else dealt.end,
            name=spec.name_of(dealt.shard),
            from_job=spec.from_job,
            timeout_s=hangs.declared_limit_s(spec, self.group_names[self.shards.group_of[dealt.shard]]),
            cleanup_s=spec.cleanup_s,
            needs_draws=dealt.needs_draws,
            reach=dealt.reach,
            is_single=spec.most_rollouts == 1,
            on_error=self._on_error,
        )

    def tick(self, fleet: Census, has_backlog: bool, missing: Set[str], now: float) -> None:
        self._timer.tick(fleet, has_backlog, now)
        self._reserves.review(missing, now)
        self.tick_at = now if self._timer.sweep else now + min(self.beat_s / 2, MAX_TICK_S)
        self.settle(now)

    def watch(self, heard_until: float, missing: Set[str], now: float) -> None:
        """The job has had all the news that reached its host by the first of these times."""
        self._timer.watch(heard_until, missing, now)

    def lose(self, fate: Fate, now: float) -> None:
        self._timer.lose(fate, now)
        self.settle(now)

    def note_stopped(self, shard: int, attempt: int, now: float) -> None:
        self.shards.note_stopped(shard, attempt)
        self.settle(now)

    def review(self, fleet: Census, now: float) -> None:
        """After any change. The map phase ends when every shard is done or spent, unless the job is held."""
        shards, spec = self.shards, self.spec
        self.overdue_at = self._timer.give_up_overdue(now)
        self.tick_at = min(self.tick_at, self.overdue_at)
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
        if self.screening.is_due(len(shards.live), shards.is_settled, now):
            self.mail += self.screening.weigh(shards.group_of, shards.done, shards.live, now)
        self.outbox.may_close = bool(spec.stop) or len(shards.done) >= spec.min_shards
        is_settled = self._was_settled and shards.deal_to == spec.shards
        has_ended = is_settled and bool(shards.spent) and spec.close != "hold"
        if has_ended != self._has_ended:
            self._has_ended = self.outbox.must_end_map = has_ended

    def await_checks(self, likely_broken: Sequence[str], now: float) -> None:
        """A result cannot be changed, so the last save waits for the verdicts that are likely to move it."""
        own = [
            id
            for id in (likely_broken if self.shards.is_settled and now < self.hold_until else ())
            if not self.contributors.isdisjoint([who := subject_of(id), (who[0], ANY_TEAM)])
        ]
        self.outbox.awaits_check = bool(own) and self.screening.effect_of(own) >= AWAITED_SHIFT
        if self.outbox.awaits_check:
            self.outbox.checkpoints.keep(self.outbox.unsaved_rollouts)
            if self.adviser:
                self.adviser.put_off_closing(now)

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
        self.outbox.checkpoints.abandon()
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
            if (is_too_fast := self.shares.is_too_fast(member, fleet, now)) is not None:
                self.mail.append(TooFast(worker, is_too_fast))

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
            self.void(shard, shard.valid(), now, leaving=[FAILED_WHOLE])
            self.settle(now)

    def drop_kept_out(self, now: float) -> None:
        """Void the draws and the reports of the workers that may not run this job."""
        if not self.eligibility.without:
            return
        excludes = self.eligibility.excludes
        for index, report in list(self.outbox.unsaved.items()):
            if any(excludes(*each) for each in subjects_of(report.source)):
                del self.outbox.unsaved[index]
                self.shards.reopen(report.draws)
                self.waived.pop(index, None)
        theirs = (
            own for worker, own in self.shards.of_worker.items() if own and excludes(*subject_of(worker))
        )
        for shard in {
            shard: None for own in theirs for shard in own if self.shards.get(shard.index) is shard
        }:
            drawn = *shard.valid(), *shard.recalled
            if attempts := [each for each in drawn if excludes(*subject_of(each.worker.id))]:
                if gone := [at for at in shard.counted if shard.earliest[at].attempt in attempts]:
                    self.contributors.update(subject_of(shard.earliest[at].attempt.worker.id) for at in gone)
                    self.uncount(shard, gone)
                    shard.awaits_redo = True  # or their reruns would be void as well
                self.void(shard, attempts, now, leaving=())
        for rollout in [one for own in self.outbox.unsaved_rollouts.values() for one in own.values()]:
            if excludes(rollout.worker, rollout.team or None):
                self.outbox.drop_rollout(rollout)
                self.outbox.must_read = True  # which reopens its shard, as for the rollouts that were saved
            else:
                self.outbox.unsaved_rollouts[rollout.shard][rollout.rollout] = self.relisted(rollout)
        if out := set(filter(self.keeps_out, self.losers)):
            self.losers, self.outbox.must_read = self.losers - out, True  # which lists their draws anew
        names = {name for name, _ in self.eligibility.without}
        for name, team in sorted((each for each in self.contributors if each[0] in names), key=str):
            if team == ANY_TEAM or excludes(name, team):
                self.contributors.remove((name, team))
                self.members.pop(id_of(name, team), None)
                self.screening.forget(id_of(name, team))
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
