"""One job's dealing. Workers ask for one shard for each free slot, so an unstarted shard waits on nobody."""

import hashlib
import math
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import islice, takewhile

from msgspec import UNSET, Raw, UnsetType

from clippool.model.codec import to_json
from clippool.model.job import Failure
from clippool.model.rows import Rows
from clippool.model.spec import Spec, key_of
from clippool.scheduler import hedging
from clippool.scheduler.adviser import Adviser
from clippool.scheduler.attempts import Attempt, OpenShard
from clippool.scheduler.blocks import MIN_WORKERS, Blocks
from clippool.scheduler.fleet import LEASE_S, SILENT_S, SLOW, Census, Eligibility, Worker
from clippool.scheduler.hangs import MIN_HANG_S, Hangs
from clippool.scheduler.outbox import JobOutbox
from clippool.scheduler.pace import MIN_SHARD_S, Member, Paces
from clippool.scheduler.races import Races
from clippool.scheduler.reports import ShardReport
from clippool.scheduler.retries import MIN_BEAT_S, SUSPECT_LOSSES, Retries
from clippool.scheduler.shards import Shards
from clippool.scheduler.share import HASTY, Shares
from clippool.scheduler.shared import MAX_SCAN, PATIENCE, Shared
from clippool.scheduler.usage import Usage
from clippool.stopping import Advice, waiting
from clippool.wire.work import MAX_BEAT_S, News, WorkerInfo

MAX_TICK_S = 0.25


def _judged_columns(spec: Spec) -> dict[str, int]:
    """The metrics that workers are tested on, headline first. Honest machines may differ in the others."""
    metrics, names = spec.metrics or {}, spec.metric_names
    return {name: names.index(name) for at, name in enumerate(metrics) if not at or metrics[name].judge} or {
        "": 0
    }


class TaskJob:
    def __init__(self, id: str, spec: Spec, accepted_ms: int, owner: str | None, shared: Shared, now: float):
        self.id, self.spec, self.accepted_ms, self.owner = id, spec, accepted_ms, owner
        self.key, self.policy, self.metrics = key_of(id), spec.policy, tuple(spec.metrics or ())
        self.invited = Eligibility(spec.task_version, owner, frozenset(spec.without_workers or ()))
        self.eligibility, self._barred = self.invited, frozenset[str]()  # less those that have a verdict
        self.judged = _judged_columns(spec)
        self.generation = self.taken_over = 0
        self.opens_at = self.tick_at = self.hold_until = now
        self.shards = Shards(spec, owner, shared.running)
        self.paces = Paces(spec.rollouts_per_shard or 1)
        self.usage = Usage(spec, shared.run_id)
        self.outbox = JobOutbox(self.usage)
        self.new_witnesses: list[tuple[ShardReport, Attempt, float]] = []  # what it lost to, and its end
        self._shared = shared
        self._shares = Shares(id, spec, self.shards, self.paces, shared)
        self._retries = Retries(id, spec, self.shards, self.paces, shared)
        self.hangs = Hangs(spec, self.shards, self.paces)
        self._races = Races(spec, self.shards, self.paces, shared)
        self._hedges = self.policy.kind in ("hedge", "parity")
        self._beat_s = MAX_BEAT_S / 4
        self._dealt_at = -math.inf
        self._has_ended = False
        self._advice: Advice | None = None
        self._passed: set[int] = set()  # open shards that no look waits for

    @cached_property
    def blocks(self) -> Blocks:
        return Blocks(self.spec.group_index().tolist() if self.spec.groups else None)

    @cached_property
    def group_names(self) -> list[str | UnsetType]:
        return [*(self.spec.groups or [UNSET])]

    @cached_property
    def _adviser(self) -> Adviser | None:
        return Adviser(self.spec) if self.spec.stop else None

    @property
    def has_timers(self) -> bool:
        return bool(
            self.shards.open or self.outbox.is_failing or (self._adviser and self._adviser.has_timers)
        )

    @cached_property
    def params(self) -> Raw:
        return Raw(to_json(self.spec.params))

    @cached_property
    def params_digest(self) -> str:
        return hashlib.blake2b(self.params, digest_size=8).hexdigest()

    def is_ready(self, now: float) -> bool:
        """It has a shard to deal. A job whose reports cannot be saved would only waste rollouts."""
        shards = self.shards
        has_work = bool(shards.deck and (shards.deck.size or shards.wanting))
        return has_work and now >= self.opens_at and not self.outbox.is_failing

    def can_retry(self, index: int, workers: set[Worker], now: float) -> bool:
        """Whether a failed shard runs again, or one of these workers may take it."""
        if not (shard := self.shards.open.get(index)):
            return False
        fleet = self._census(now)
        return bool(shard.live) or any(self._retries.allows(shard, one, fleet, now) for one in workers)

    def _census(self, now: float) -> Census:
        return self._shared.fleet.census(self.eligibility, now)

    # Dealing

    def deal(
        self, worker: Worker, info: WorkerInfo, now: float, keep_last: bool
    ) -> tuple[int, Attempt] | None:
        shards, deck, fleet = self.shards, self.shards.deck, self._census(now)
        member = self.paces.members.get(worker.name) or Member()
        if not deck or not self.eligibility.admits(info):
            return None
        if now < member.rest_until or self._is_too_slow(worker, now):
            return None
        is_past_share = self._shares.is_past(worker, info.slots, member, fleet, now)
        if is_past_share and not self._shares.may_pass(worker, member, fleet, now):
            return None
        gives_way = self._gives_way(worker, member, fleet, is_past_share)
        member.is_held_up = gives_way and member.running >= 2 * info.slots
        if member.is_held_up:
            return None
        if not (shard := self._wanting(worker, info, fleet, now, gives_way, may_draw=deck.size > keep_last)):
            if deck.size <= keep_last:
                return None
            shard = shards.opened(deck.draw(4 * (fleet.slots - info.slots) + 1, self._shared.random))
            self.blocks.note_dealt(shard.index, worker, fleet.workers)
            if deck.size <= keep_last:
                self.blocks.note_all_dealt()
            is_drawn, worker.copies_in_a_row = True, 0
        else:
            shard.backups += self._hedges and bool(shard.live)
            is_drawn, worker.copies_in_a_row = False, worker.copies_in_a_row + bool(shard.live)
        self.paces.members[worker.name] = member
        attempt = Attempt(shard.next_attempt, worker, member, info.zone, now, now, now, self._beat_s)
        attempt.generation, attempt.is_past_share, self._dealt_at = self.generation, is_past_share, now
        attempt.run_id, attempt.is_drawn, attempt.gives_way = info.run_id, is_drawn, gives_way
        self._races.note_dealt(shard, now)
        self._shares.note_dealt(is_past_share, now)
        self.usage.note_dealt(shard.index, attempt.id)
        self._start(shard, attempt, now)
        return shard.index, attempt

    def _gives_way(self, worker: Worker, member: Member, fleet: Census, is_past_share: bool) -> bool:
        """Of two workers, the slower may be the broken one, so the quicker keeps its share."""
        has_rivals = fleet.workers >= MIN_WORKERS or (is_past_share and fleet.workers > 1)
        return self.policy.copies > 1 and has_rivals and self._races.gives_way(worker.name, member)

    def _wanting(
        self, worker: Worker, info: WorkerInfo, fleet: Census, now: float, gives_way: bool, *, may_draw: bool
    ) -> OpenShard | None:
        """An open shard for this worker, unless it should take one from the deck.

        Only those test it. So it cannot live on copies, nor spend its time on races that it keeps losing.
        """
        wanting: Iterable[OpenShard] = islice(self.shards.wanting.values(), MAX_SCAN)
        member = self.paces.members.get(worker.name) or Member()
        if may_draw and member.failures_in_a_row and self._retries.needs_new_shards(now):
            wanting = (shard for shard in wanting if not shard.strikes)
        if (copies := self.policy.copies) > 1 and may_draw and fleet.workers >= MIN_WORKERS:
            is_outrun = 2 * (member.won + 1) * fleet.slots < len(self.shards.done) * info.slots
            if is_outrun or worker.copies_in_a_row >= copies * (copies - 1):
                wanting = (shard for shard in wanting if not shard.live)
        if gives_way:
            wanting = (shard for shard in wanting if not any(each.gives_way for each in shard.live))
        return next((shard for shard in wanting if self._suits(shard, worker, info, fleet, now)), None)

    def _is_too_slow(self, worker: Worker, now: float) -> bool:
        """While others are taking the last shards, one dealt to a slow worker would only need a backup."""
        others_are_taking = now - self._dealt_at < 2 * self.paces.shard_s
        return self._hedges and others_are_taking and worker.is_slow and self.shards.is_last_wave

    def _suits(self, shard: OpenShard, worker: Worker, info: WorkerInfo, fleet: Census, now: float) -> bool:
        if shard.strikes and not self._retries.allows(shard, worker, fleet, now):
            return False
        if shard.lost_on and not self._retries.allows_after_loss(shard, worker, now):
            return False
        if not shard.live:
            return True
        if any(attempt.worker is worker for attempt in shard.live):
            return False
        if self._hedges:  # backups escape the reputation test, so only trusted workers run them
            return not (worker.overtaken or worker.is_hasty or worker.is_suspect)
        if worker.is_slow and all(attempt.worker.is_slow for attempt in shard.live):
            return False  # slow workers lose their races together, and would come back to share a shard
        taken = {attempt.zone for attempt in shard.live}
        return info.zone not in taken or len(taken) >= fleet.zones

    def _start(self, shard: OpenShard, attempt: Attempt, now: float) -> None:
        attempt.hangs_before, attempt.member.worker = shard.hangs, attempt.worker
        attempt.is_last_try = shard.failures >= self.spec.max_attempts - 1
        if len(shard.lost_on) >= SUSPECT_LOSSES:
            attempt.member.suspect_shard = shard.index
        self.shards.start(shard, attempt, now)
        if not attempt.member.shard_s:
            self.paces.note_change()

    # News

    def take_up(self, worker: Worker, zone: str, news: News, generation: int, now: float) -> Attempt | None:
        """An unknown attempt comes from an earlier scheduler, or from a worker that was thought lost."""
        shards, index = self.shards, news.shard
        if index in shards.done or generation < shards.void_before.get(index, 0):
            return None
        if shard := shards.open.get(index) or shards.spent.get(index):
            if shard.is_refused or (
                not news.record and (news.attempt, generation, worker.name) in shard.ended
            ):
                return None
            shard.losses = max(shard.losses - 1, 0)
            if worker.name in shard.lost_on:
                shard.lost_on.remove(worker.name)
        else:
            shards.opened(index).found_at = now
        member, started_at = self.paces.member(worker.name), now - news.elapsed_s
        attempt = Attempt(news.attempt, worker, member, zone, started_at, now, now, MAX_BEAT_S, generation)
        attempt.steps = news.steps
        self._start(shards.opened(index), attempt, now)
        return attempt

    def hear_running(self, attempt: Attempt, news: News, now: float) -> bool:
        """Returns whether the attempt should go on."""
        shards, lateness = self.shards, self._shared.lateness
        shard = shards.attempts[attempt]
        shards.attempts.move_to_end(attempt)
        lateness.note(attempt, now)
        if attempt.hear(news.steps, now):
            if not attempt.member.finished:
                self.paces.note_steps(attempt.member, news.steps, min(news.elapsed_s, attempt.elapsed_s))
            if not attempt.is_past_share:
                self._shares.progress_at = now
        elif self._stop_if_hung(shard, attempt, now):
            return False
        attempt.beat_s = self._beat_s
        if not self._hedges:
            return True
        if len(shard.live) > 1 and hedging.has_lost(attempt, shard, self.paces, lateness, now):
            self.release(attempt, now)
            return False
        if shard.index in shards.wanting or hedging.lags(attempt, self.paces, shard.leeway):
            self._review_backup(shard, now)
        return True

    def _review_backup(self, shard: OpenShard, now: float) -> None:
        shards = self.shards
        may_try = shards.is_last_wave and now >= shard.retry_at and not shards.is_out_of_tries(shard)
        if may_try and hedging.needs_backup(shard, self.paces, self._shared.lateness, now):
            shards.wanting[shard.index] = shard
        else:
            shards.wanting.pop(shard.index, None)

    def _stop_if_hung(self, shard: OpenShard, attempt: Attempt, now: float) -> bool:
        if self.hangs.is_shown_hung(attempt):
            self._restart(attempt, now)
            return True
        if attempt.stalled_s <= MIN_HANG_S:
            return False
        if attempt.stalled_s > self.hangs.limit_s(shard, attempt, self._census(now)):
            shard.hangs = max(shard.hangs, attempt.hangs_before + 1)
            self._stop(attempt, now)
            self.fail(attempt, f"hung: no score for {attempt.stalled_s:.0f} s", now)
            return True
        if self.hangs.is_last_call(shard, attempt, self._census(now), now):
            self._note(attempt, f"restarted: no score for {attempt.stalled_s:.0f} s, near the deadline")
            self._restart(attempt, now)
            return True
        if attempt.stalled_s > 2 * PATIENCE * self.spec.deadline_s and not attempt.is_noted:
            attempt.is_noted = True
            self._note(attempt, f"may be hung: no score for {attempt.stalled_s:.0f} s")
        return False

    def time(self, worker: Worker, attempt: Attempt | None, news: News, now: float) -> None:
        """Learn from a finished attempt, and from those that it has beaten."""
        paces, member, elapsed_s = self.paces, self.paces.member(worker.name), news.elapsed_s
        if attempt:
            attempt.hear(news.steps, now)
            elapsed_s = min(elapsed_s, attempt.elapsed_s)
            self.hangs.note_finished(attempt)
        paces.note_finished(member, news.steps, elapsed_s, attempt.longest_pause_s if attempt else 0)
        paces.refresh(now)
        if paces.shard_s:
            worker.note_time(max(elapsed_s, MIN_SHARD_S) / paces.shard_s)
        self._shares.judge(worker, member, self._census(now))
        for rival in self.shards.attempts[attempt].live if attempt else ():
            least_s = rival.elapsed_s / (rival.steps + 1) * paces.steps_per_shard
            if rival is not attempt and (ratio := least_s / max(elapsed_s, MIN_BEAT_S)) > SLOW:
                rival.worker.note_time(ratio)

    def finish(self, attempt: Attempt, report: ShardReport, now: float) -> None:
        if self.policy.copies == 1:
            self.accept(attempt.worker, attempt, report, now)
            return
        shard = self.shards.attempts[attempt]
        self._races.note_record(shard, attempt, self._estimate(report.values))
        attempt.report = report
        if attempt.is_drawn:
            self.blocks.note_outcome(shard.index, attempt.worker, report.values)
        self._decide(shard, now)

    def _decide(self, shard: OpenShard, now: float) -> None:
        reports = [each.report for each in shard.live if each.report]
        if not reports or self.shards.open.get(shard.index) is not shard:
            del self._races.waiting[shard.index]
        elif (winner := self._races.winner(shard, self.hangs.deadline_at - now, now)) and winner.report:
            del self._races.waiting[shard.index]
            for report in reports:
                if report.worker != winner.worker.name:
                    self._compare(winner.report, report.worker, report.values)
            self.accept(winner.worker, winner, winner.report, now)

    def accept(self, worker: Worker, attempt: Attempt | None, report: ShardReport, now: float) -> None:
        member, fleet = self.paces.member(worker.name), self._census(now)
        member.note_won(self._estimate(report.values))
        worker.shards += 1
        is_past_share = bool(attempt and attempt.is_past_share)
        is_vouched_for = not is_past_share or self._shares.is_vouched_for(worker, member, fleet, now)
        if is_vouched_for:
            self._shares.progress_at = now
        is_disputed = is_past_share and self._shares.is_disputed(member)
        if not is_vouched_for or is_disputed or self._shares.is_unwatched(worker, member, fleet):
            self._list(worker.name, member)
        if worker.info and worker.info.code:
            self.outbox.note_code(worker.info.code, worker.name)
        self._retries.note_success(worker, member, fleet, now)
        self.blocks.note_stand_in(report.shard, worker, report.values)
        if not self._keep_witness(report, attempt, fleet, now):
            self.blocks.note_outcome(report.shard)
        self.shards.finish(report.shard)
        self.outbox.unsaved[report.shard] = report
        if self._adviser:
            self._adviser.add(report)
        if len(self.shards.done) == self.spec.shards:
            self._shares.judge_all(fleet)

    def _estimate(self, values: Sequence[float]) -> float:
        return values[3 * next(iter(self.judged.values()))]

    def _list(self, worker: str, member: Member) -> None:
        if not member.is_listed:
            member.is_listed = True
            self.outbox.note.unvouched_workers.append(worker)

    def hear_witness(self, won: ShardReport, worker: Worker, values: Sequence[float]) -> None:
        self.blocks.note_stand_in(won.shard, worker, values)
        self._compare(won, worker.name, values)

    def _compare(self, won: ShardReport, worker: str, values: Sequence[float]) -> None:
        self._races.compare(won.worker, self._estimate(won.values), worker, self._estimate(values))
        self._races.compare_records(won.values, values)
        for name in won.worker, worker:
            member = self.paces.members.get(name)
            if member and self._races.scores_apart(name, len(self.shards.done)):
                self._list(name, member)

    def _keep_witness(self, report: ShardReport, winner: Attempt | None, fleet: Census, now: float) -> bool:
        """Let the shard's first attempt run on, for as long as its worker could vouch for the winner."""
        if self.policy.copies == 1 or fleet.workers < MIN_WORKERS or not winner:
            return False
        first = self.shards.attempts[winner].live[0]
        if first is winner or first.report or not first.is_drawn:
            return False
        typical_s = self.paces.shard_s or PATIENCE * self.spec.deadline_s / HASTY
        until = first.started_at + HASTY * max(winner.elapsed_s, typical_s)
        self.new_witnesses.append((report, first, until))
        return True

    def _stop(self, attempt: Attempt, now: float) -> None:
        """Its worker has yet to hear, and the function may be slow to end. `none` waits for both."""
        if self.policy.kind == "none":
            shard = self.shards.attempts[attempt]
            shard.retry_at = max(shard.retry_at, now + LEASE_S)

    def _restart(self, attempt: Attempt, now: float) -> None:
        """It may be sound, so this costs its shard no try."""
        self._stop(attempt, now)
        self.release(attempt, now)

    def release(self, attempt: Attempt, now: float) -> None:
        self.shards.attempts[attempt].ended.add(attempt.id)
        self.shards.end(attempt, now)
        self.paces.note_change()

    def _note(self, attempt: Attempt, error: str) -> None:
        index = self.shards.attempts[attempt].index
        self.outbox.note_failure(Failure(index, error, attempt.worker.name, attempt.number), self.generation)

    def fail(self, attempt: Attempt, error: str, now: float) -> None:
        shard = self.shards.attempts[attempt]
        self._retries.note_failure(shard, attempt, self.eligibility, now)
        self.blocks.note_failure(shard.index, now)
        self._note(attempt, error)
        self.release(attempt, now)
        if shard.index in self.shards.spent:
            self.blocks.note_outcome(shard.index)

    def defer(self, attempt: Attempt, error: str, retry_s: float, now: float) -> None:
        self.shards.attempts[attempt].retry_at = now + retry_s
        self._retries.rest(attempt.member, now)
        self._note(attempt, error)
        self.release(attempt, now)

    # Time

    def tick(self, now: float) -> None:
        """Looks for silent attempts. A slow one is noticed when its news comes."""
        shards = self.shards
        self.paces.refresh(now)
        self._beat_s = self._choose_beat_s()
        self.tick_at = now + min(self._beat_s / 2, MAX_TICK_S)
        shards.release_retries(now)
        for shard in list(self._races.waiting.values()):
            self._decide(shard, now)
        allowance_s = self._shared.lateness.allowance_s
        overdue_before = now - hedging.MISSED_BEATS * self._beat_s - allowance_s
        for attempt in list(takewhile(lambda each: each.heard_at < overdue_before, shards.attempts)):
            if now - attempt.heard_at > LEASE_S + allowance_s and not attempt.report:
                self._lose(attempt, now)
            elif self._hedges:
                self._review_backup(shards.attempts[attempt], now)
        if stalled := self.hangs.to_restart(now):
            shard, member = shards.attempts[stalled], stalled.member
            self._restart(stalled, now)
            member.rest_until = max(member.rest_until, shard.retry_at)  # its slot is kept for the rerun
        for index in shards.spent if not shards.open else ():
            self.blocks.note_outcome(index)

    def _choose_beat_s(self) -> float:
        """Heartbeats are most of the traffic, so they are frequent only while a laggard delays the job."""
        if self._shared.has_backlog:
            return MAX_BEAT_S
        if not self.paces.shard_s:
            return min(max(self.shards.longest_running_s(), MAX_BEAT_S) / 4, MAX_BEAT_S)
        is_watched = self.shards.is_last_wave and self.policy.kind != "none"
        return min(max(self.paces.shard_s * (0.1 if is_watched else 1.5), MIN_BEAT_S), MAX_BEAT_S)

    def _lose(self, attempt: Attempt, now: float) -> None:
        """A shard is blamed only if it may have taken its worker down.

        An assignment that a worker never spoke of was lost on its way, unless that worker is gone or has
        restarted. Copies that fall silent together are one loss, since that is a pause of the fleet.
        """
        shard, worker = self.shards.attempts[attempt], attempt.worker
        has_restarted = worker.info and worker.info.run_id != attempt.run_id
        if attempt.has_begun or has_restarted or now - worker.heard_at > SILENT_S:
            self._note(attempt, f"the worker was not heard from for {LEASE_S:.0f} s")
            if attempt.started_at >= shard.lost_at:
                self._retries.note_loss(shard, attempt, self._census(now), now)
        self.outbox.must_read = True  # it may have reported with its ticket, past the scheduler
        self.shards.end(attempt, now)
        self.paces.note_change()

    # The replicas

    def review(self, now: float) -> None:
        """After any change. The map phase ends when every shard is done or spent, unless the job is held."""
        shards, spec = self.shards, self.spec
        if self._adviser and shards.deck:
            advice = self._adviser.review(shards.done, shards.spent.keys() | self._overdue(), now)
            if advice != self._advice:
                self._advice, shards.deck.deal_to = advice, advice.deal_to
                self._shares.judge_all(self._census(now))
        if self._retries.wants_probe and shards.deck:
            self._retries.wants_probe = False
            if shards.deck.has_more and not shards.undealt:  # the look has no new shard left
                shards.review(shards.opened(shards.deck.draw(1, self._shared.random)).index, now)
        self.outbox.may_close = bool(spec.stop) or len(shards.done) >= spec.min_shards
        is_settled = shards.is_settled and shards.deal_to == spec.shards
        has_ended = is_settled and bool(shards.spent) and spec.close != "hold"
        if has_ended != self._has_ended:
            self._has_ended = self.outbox.must_end_map = has_ended

    def _overdue(self) -> set[int]:
        shards, longest_s = self.shards, self.paces.longest_s
        self._passed &= shards.open.keys()
        if longest_s and not shards.undealt and waiting.are_few(len(shards.open), shards.deal_to):
            for shard in shards.open.values():
                if any(waiting.is_overdue(each.elapsed_s, longest_s) for each in shard.live):
                    self._passed.add(shard.index)
        return self._passed

    def give_up(self, report: ShardReport, error: str, now: float) -> None:
        """The replicas refused a report that passed our checks, and would refuse the next as well."""
        self.shards.undo([report.shard])
        self.shards.opened(report.shard).is_refused = True
        self.shards.review(report.shard, now)
        self.outbox.note_failure(Failure(report.shard, error, report.worker, report.attempt), self.generation)

    def drop_kept_out(self, now: float) -> None:
        """Stop the attempts of the workers that may not run this job, and void their reports."""
        for name in sorted(self.paces.members.keys() & self.eligibility.without):
            member, is_verdict = self.paces.members.pop(name), name in self._barred
            self.paces.note_change()
            for attempt in [each for each in self.shards.attempts if each.worker.name == name]:
                self._stop(attempt, now)
                self.release(attempt, now)
            if member.won:
                self.shards.undo(unsaved := self.outbox.forget(name))
                if is_verdict or member.won > len(unsaved):
                    self.outbox.void(name, is_verdict=is_verdict)

    def keep_out(self, workers: Sequence[str]) -> None:
        """Deal them no more of this job, or a worker whose reports were redone would run its shards again."""
        self.invited = self.invited._replace(without=self.invited.without.union(workers))
        self.bar(self._barred)

    def bar(self, workers: frozenset[str]) -> bool:
        """These have a verdict. Returns whether that is news."""
        before, self._barred = self._barred, workers
        self.eligibility = self.invited._replace(without=self.invited.without | workers)
        return before != workers

    def reconcile(
        self, generation: int, shards: Sequence[int], workers: Sequence[str], rows: Rows | None, now: float
    ) -> None:
        """Take in the replicas' reports, with the worker of each. Only a job with a `stop` needs `rows`."""
        if self._adviser and rows is not None:
            self._adviser.add_saved(rows)
        if not self.shards.deck:
            self.hangs.note_earlier(len(shards) - self.taken_over, now)
        if generation > self.generation:
            self.shards.retry_spent()
        self.generation = max(generation, self.generation)
        done, unsaved = set(shards), self.outbox.unsaved
        won = Counter(workers)
        won.update(report.worker for shard, report in unsaved.items() if shard not in done)
        self.shards.reconcile(done | unsaved.keys(), self.generation)
        for name in (*won, *self.paces.members):
            self.paces.member(name).won = won[name]
