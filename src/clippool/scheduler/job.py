"""One job's dealing. Workers ask for one shard for each free slot, so an unstarted shard waits on nobody."""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import islice
from random import Random

from clippool.model.job import Failure
from clippool.model.spec import Spec, key_of
from clippool.scheduler import failures, hedging
from clippool.scheduler.attempts import Attempt, OpenShard
from clippool.scheduler.blocks import Blocks
from clippool.scheduler.failures import Streak, Strike
from clippool.scheduler.fleet import LEASE_S, SLOW, Census, Fleet, Worker
from clippool.scheduler.outbox import Outbox, Report
from clippool.scheduler.pace import MIN_SHARD_S, Member, Paces
from clippool.scheduler.shards import Shards
from clippool.scheduler.share import AT_ONCE_S, Shares
from clippool.wire.work import MAX_BEAT_S, News, WorkerInfo

MIN_BEAT_S = 0.05
MIN_HANG_S = 10.0
HANG_SHARDS = 20
PATIENCE = 0.25  # of the deadline
OTHERS_FIRST_S = 1.0  # a worker leaves the retry of its own failure to others for this long
LAST_OUTAGE_S = 10.0  # how long a job that could close without them waits for its last shards
STANDSTILL_S = 10.0
MAX_SCAN = 64


@dataclass
class Shared:
    """What all the jobs of a task have in common."""

    fleet: Fleet
    random: Random
    running: Counter[str | None]
    lateness: hedging.Lateness = field(default_factory=hedging.Lateness)
    excused: list[Strike] = field(default_factory=list)  # for their jobs to reconsider


class Job:
    def __init__(self, id: str, spec: Spec, accepted_ms: int, owner: str | None, shared: Shared, now: float):
        self.id, self.spec, self.accepted_ms, self.owner = id, spec, accepted_ms, owner
        self.key, self.policy, self.metrics = key_of(id), spec.policy, tuple(spec.metrics or ())
        self.generation = 0
        self.opens_at = self.tick_at = now
        self.shards = Shards(spec, owner, shared.running)
        self.paces = Paces(spec.rollouts_per_shard or 1)
        self.outbox = Outbox()
        self._shared = shared
        self._hedges = self.policy.kind in ("hedge", "parity")
        self._streak = Streak()
        self._dealt_at = self._moved_at = -math.inf  # `_moved_at`: by a worker within its rights
        self._recovered_at = -math.inf  # from an outage
        self._stood_still_at = -math.inf
        self._named: set[str] = set()
        self._shares = Shares(id, spec.shards, self.paces, shared.fleet)
        self._has_ended = False

    @cached_property
    def blocks(self) -> Blocks:
        return Blocks(self.spec.group_index().tolist() if self.spec.groups else None)

    @property
    def undealt(self) -> int:
        return self.shards.deck.size if self.shards.deck else 0

    def is_ready(self, now: float) -> bool:
        """It has a shard to deal. A job whose reports cannot be saved would only waste rollouts."""
        deck = self.shards.deck
        return (
            bool(deck and (deck.size or self.shards.wanting))
            and now >= self.opens_at
            and not self.outbox.is_failing
        )

    def _census(self, now: float) -> Census:
        return self._shared.fleet.census(self.spec.task_version, now)

    # Dealing

    def deal(
        self, worker: Worker, info: WorkerInfo, now: float, keep_last: bool
    ) -> tuple[int, Attempt] | None:
        shards, deck, fleet = self.shards, self.shards.deck, self._census(now)
        member = self.paces.members.get(worker.name) or Member()
        if not deck or now < member.rest_until:
            return None
        if self._moved_at == -math.inf:
            self._moved_at = now
        is_past_share = self._shares.is_past(worker, info.slots, member, fleet)
        if is_past_share and not self._may_pass_share(worker, member, fleet, now):
            return None
        if (
            self._hedges
            and worker.is_slow
            and self._in_last_wave()
            and now - self._dealt_at < 2 * self.paces.shard_s
        ):
            return None
        for shard in islice(shards.wanting.values(), MAX_SCAN):
            if self._suits(shard, worker, info, fleet, now):
                shard.backups += self._hedges and bool(shard.live)
                break
        else:
            if deck.size <= keep_last:
                return None
            shard = shards.opened(deck.draw(4 * (fleet.slots - info.slots) + 1, self._shared.random))
            self.blocks.note_dealt(shard.index, worker, fleet.workers)
            if deck.size <= keep_last:
                self.blocks.note_all_dealt()
        self.paces.members[worker.name] = member
        attempt = Attempt(shard.next_attempt, worker, member, info.zone, now, now, now, self._beat_s())
        attempt.generation, attempt.is_past_share, self._dealt_at = self.generation, is_past_share, now
        self._start(shard, attempt, now)
        return shard.index, attempt

    def _start(self, shard: OpenShard, attempt: Attempt, now: float) -> None:
        attempt.hangs_before = shard.hangs
        self.shards.start(shard, attempt, now)
        self.tick_at = min(self.tick_at, now + attempt.beat_s)
        if not attempt.member.shard_s:
            self.paces.note_change()

    def _has_backing(self, worker: Worker, member: Member, fleet: Census, now: float) -> bool:
        self.paces.refresh(now)
        return self._shares.is_vouched_for(member, fleet, now) or self._shares.is_true_to_form(
            worker, member, self._longest_running_s()
        )

    def _may_pass_share(self, worker: Worker, member: Member, fleet: Census, now: float) -> bool:
        """Without backing, the result names it."""
        if now - self._moved_at > STANDSTILL_S and not self._shared.running.total():
            self._stood_still_at = now  # those with room in their shares are not taking any
        does_work = member.shard_s >= AT_ONCE_S if member.shard_s else not member.running
        return (
            (does_work and self._stood_still_at > self._moved_at)
            or self._has_backing(worker, member, fleet, now)
            or self._shares.is_typical_of_the_rest(member, fleet, now)
            or self._shares.cannot_be_outvoted(member, fleet)
            or self._is_out_of_patience(self._moved_at, now)
        )

    def _is_out_of_patience(self, since: float, now: float) -> bool:
        return now - since > PATIENCE * self.spec.deadline_s

    def _suits(self, shard: OpenShard, worker: Worker, info: WorkerInfo, fleet: Census, now: float) -> bool:
        if shard.strikes and not self._may_retry(shard, worker, fleet, now):
            return False
        if not shard.live:
            return True
        if any(attempt.worker is worker for attempt in shard.live):
            return False
        if self._hedges:  # a backup's report is charged to another, so it must be above doubt
            return not (worker.overtaken or worker.is_hasty or worker.is_suspect)
        if worker.is_slow and all(attempt.worker.is_slow for attempt in shard.live):
            return False  # slow workers lose their races together, and would come back to share a shard
        taken = {attempt.zone for attempt in shard.live}
        return info.zone not in taken or len(taken) >= fleet.zones

    def _may_retry(self, shard: OpenShard, worker: Worker, fleet: Census, now: float) -> bool:
        """A worker that may be broken must not use up a shard's tries."""
        is_last_try = shard.failures + len(shard.live) >= self.spec.max_attempts - 1 and shard.failures > 0
        if (is_last_try or shard.hangs) and fleet.proven and not worker.is_proven:
            return self._is_out_of_patience(shard.retry_at, now)
        own = [strike for strike in shard.strikes if strike.worker == worker.name]
        if not own or len({strike.worker for strike in shard.strikes}) >= fleet.workers:
            return True
        if shard.live or now < shard.retry_at + OTHERS_FIRST_S:
            return False
        is_cleared = self.paces.member(worker.name).finished or not any(strike.counts for strike in own)
        return bool(is_cleared) or self._is_out_of_patience(shard.retry_at, now)

    def _in_last_wave(self) -> bool:
        """Until then a laggard holds nothing up, and may finish at no extra cost."""
        return self.undealt <= self.shards.attempts

    def _beat_s(self) -> float:
        if not self.paces.shard_s:
            return min(max(self._longest_running_s(), MAX_BEAT_S) / 4, MAX_BEAT_S)
        is_watched = self._in_last_wave() and self.policy.kind != "none"
        return min(max(self.paces.shard_s * (0.1 if is_watched else 1.5), MIN_BEAT_S), MAX_BEAT_S)

    def _longest_running_s(self) -> float:
        """Roughly: shards are listed in the order of their first attempts."""
        for shard in islice(self.shards.open.values(), MAX_SCAN):
            if shard.live:
                return shard.live[0].elapsed_s
        return 0

    # News

    def find(self, worker: Worker, zone: str, news: News, generation: int, now: float) -> Attempt | None:
        """An unknown attempt comes from an earlier scheduler or a worker thought lost, and is taken up."""
        shards = self.shards
        shard = shards.open.get(news.shard) or shards.spent.get(news.shard)
        if shard and (attempt := shard.attempt(news.attempt, worker)):
            return attempt
        if news.shard in shards.done or generation < shards.void_before.get(news.shard, 0):
            return None
        if shard and (shard.is_refused or (not news.record and (news.attempt, worker.name) in shard.ended)):
            return None
        shard, member = shards.opened(news.shard), self.paces.member(worker.name)
        shard.losses = max(shard.losses - 1, 0)
        attempt = Attempt(
            news.attempt, worker, member, zone, now - news.elapsed_s, now, now, MAX_BEAT_S, generation
        )
        attempt.steps = news.steps
        self._start(shard, attempt, now)
        return attempt

    def hear_running(self, index: int, attempt: Attempt, news: News, now: float) -> float | None:
        """Returns how soon the attempt should speak again, or None if it should stop."""
        shard, lateness = self.shards.open[index], self._shared.lateness
        lateness.note(attempt, now)
        if attempt.hear(news.steps, now):
            self.paces.note_steps(attempt.member, news.steps, min(news.elapsed_s, attempt.elapsed_s))
            if not attempt.is_past_share:
                self._moved_at = now
        elif attempt.stalled_s > MIN_HANG_S and self._stop_if_hung(shard, attempt, now):
            return None
        if (
            self._hedges
            and len(shard.live) > 1
            and hedging.has_lost(attempt, shard, self.paces, lateness, now)
        ):
            self.release(index, attempt, now)
            return None
        attempt.beat_s = self._beat_s()
        return attempt.beat_s

    def _stop_if_hung(self, shard: OpenShard, attempt: Attempt, now: float) -> bool:
        """The shard may just be long. So the limit grows with each try, and the last one is patient."""
        paces, own_s, patience_s = self.paces, attempt.member.shard_s, PATIENCE * self.spec.deadline_s
        known_s = [each for each in (own_s, paces.slower_shard_s) if each and each < math.inf]
        limit_s = (
            max(HANG_SHARDS * max(known_s) if known_s else patience_s, MIN_HANG_S) * 2**attempt.hangs_before
        )
        is_last_try = shard.failures >= self.spec.max_attempts - 1
        limit_s = max(limit_s, patience_s) if is_last_try else min(limit_s, max(patience_s, MIN_HANG_S))
        if self.shards.done and attempt.stalled_s > limit_s:
            shard.hangs = max(shard.hangs, attempt.hangs_before + 1)
            self.fail(shard.index, attempt, f"hung: no score for {attempt.stalled_s:.0f} s", now)
            return True
        if attempt.stalled_s > 2 * patience_s and not attempt.is_noted:
            attempt.is_noted = True
            self._note(shard.index, attempt, f"may be hung: no score for {attempt.stalled_s:.0f} s")
        return False

    def time(self, worker: Worker, attempt: Attempt | None, news: News, now: float) -> None:
        """Learn from a finished attempt. One that has lost its race still shows how fast its worker is."""
        paces, member, elapsed_s = self.paces, self.paces.member(worker.name), news.elapsed_s
        if attempt:
            attempt.hear(news.steps, now)
            elapsed_s = min(elapsed_s, attempt.elapsed_s)
        paces.note_finished(member, news.steps, elapsed_s, attempt.longest_pause_s if attempt else 0)
        paces.refresh(now)
        if paces.shard_s:
            worker.note_time(max(elapsed_s, MIN_SHARD_S) / paces.shard_s)
        self._shares.judge(worker, member, self._census(now), now)
        for rival in shard.live if (shard := self.shards.open.get(news.shard)) else ():
            least_s = rival.elapsed_s / (rival.steps + 1) * paces.steps_per_shard
            if rival is not attempt and least_s > SLOW * max(elapsed_s, MIN_BEAT_S):
                rival.worker.note_time(least_s / max(elapsed_s, MIN_BEAT_S))

    def accept(self, worker: Worker, attempt: Attempt | None, report: Report, now: float) -> None:
        member, fleet = self.paces.member(worker.name), self._census(now)
        member.won += 1
        worker.shards += 1
        if not (attempt and attempt.is_past_share) or self._has_backing(worker, member, fleet, now):
            self._moved_at = now
        elif worker.name not in self._named:
            self._named.add(worker.name)
            self.outbox.note.unvouched_workers.append(worker.name)
        if worker.info and worker.info.code:
            self.outbox.note_code(worker.info.code, worker.name)
        if self._is_outage(fleet, now):
            self._recovered_at = now
            for each in self.paces.members.values():
                each.failures_in_a_row, each.rest_until = 0, 0
        self._streak.end()
        if worker.streak.is_wide:
            self._shared.fleet.recount()
        worker.streak.end()
        member.failures_in_a_row, member.rest_until, worker.rest_until = 0, 0, 0
        self.shards.finish(report.shard)
        self.blocks.note_outcome(report.shard, worker, report.values)
        self.outbox.unsaved[report.shard] = report
        if (
            len(self.shards.done) == self.spec.shards
        ):  # in a small job, the quickest finished before any could judge
            for name, each in self.paces.members.items():
                self._shares.judge(self._shared.fleet.named(name), each, fleet, now)

    def release(self, index: int, attempt: Attempt, now: float) -> None:
        shard = self.shards.open[index]
        shard.ended.add((attempt.number, attempt.worker.name))
        self.shards.end(shard, attempt)
        self.shards.review(shard, now)
        self.paces.note_change()

    # Failures

    def _note(self, index: int, attempt: Attempt, error: str) -> None:
        self.outbox.note_failure(Failure(index, error, attempt.worker.name, attempt.number))

    def _rest(self, member: Member, now: float) -> None:
        """Its slots fail together, and should not double the rest once each."""
        if now >= member.rest_until:
            member.failures_in_a_row += 1
            member.rest_until = now + failures.rest_s(member.failures_in_a_row)

    def defer(self, index: int, attempt: Attempt, error: str, retry_s: float, now: float) -> None:
        self.shards.open[index].retry_at = now + retry_s
        self._rest(attempt.member, now)
        self._note(index, attempt, error)
        self.release(index, attempt, now)

    def fail(self, index: int, attempt: Attempt, error: str, now: float) -> None:
        shard, worker, shared = self.shards.open[index], attempt.worker, self._shared
        strike = Strike(self.id, index, worker.name, is_first_try=not shard.strikes)
        shard.strikes = [each for each in shard.strikes if each.counts or each.worker != worker.name] + [
            strike
        ]
        strike.counts = attempt.started_at >= shard.failed_at  # copies that ran together are one try
        self._streak.add(strike, now)
        worker.streak.add(strike, now)
        worker.failures += 1
        if strike.is_first_try and worker.streak.first_tries == failures.STREAK:
            shared.fleet.recount()
        self._rest(attempt.member, now)
        if worker.streak.is_wide and worker.failed_job != self.id:  # one bad job must not keep it from others
            worker.rest_until = now + min(failures.rest_s(worker.streak.length), MAX_BEAT_S)
        worker.failed_job, fleet = self.id, self._census(now)
        if self._is_outage(fleet, now):
            shared.excused += self._streak.excuse()
            wait_s = failures.probe_s(now - self._streak.since, self.spec.deadline_s)
            shard.retry_at = max(shard.retry_at, now + wait_s)
        elif attempt.started_at < self._recovered_at:
            strike.counts = False
        elif worker.streak.is_wide and fleet.failing < fleet.workers:
            shared.excused += worker.streak.excuse()
        elif strike.counts:
            shard.failed_at = now
            shard.retry_at = now + failures.retry_s(shard.failures, self.spec.deadline_s)
        self._note(index, attempt, error)
        self.release(index, attempt, now)

    def _is_outage(self, fleet: Census, now: float) -> bool:
        """Nothing succeeds, and more shards have failed than are still running.

        The last few bad shards look the same, so a job that can close without them does not wait long.
        """
        streak = self._streak
        if not streak.length:
            return False
        is_shared = streak.is_wide and streak.first_tries >= self.shards.attempts
        if not (is_shared or fleet.failing == fleet.workers):
            return False
        is_needed = self.undealt > 0 or len(self.shards.done) < self.spec.min_shards
        return is_needed or now - streak.since < LAST_OUTAGE_S

    def give_up(self, report: Report, error: str, now: float) -> None:
        """The replicas refused a report that passed our checks, and would refuse the next as well."""
        self.shards.undo([report.shard])
        shard = self.shards.opened(report.shard)
        shard.is_refused = True
        self.shards.review(shard, now)
        self.outbox.note_failure(Failure(report.shard, error, report.worker, report.attempt))

    def reconsider(self, index: int, now: float) -> None:
        if shard := self.shards.open.get(index) or self.shards.spent.get(index):
            self.shards.review(shard, now)

    def _lose(self, shard: OpenShard, attempt: Attempt, now: float) -> None:
        """Copies that fall silent together are one loss: a pause of the fleet is not the shard's doing."""
        if attempt.started_at >= shard.lost_at:
            shard.losses, shard.lost_at = shard.losses + 1, attempt.heard_at + MIN_BEAT_S
        self.outbox.must_read = True  # it may have reported with its ticket, past the scheduler
        self._note(shard.index, attempt, f"the worker was not heard from for {LEASE_S:.0f} s")
        self.shards.end(shard, attempt)
        self.shards.review(shard, now)
        self.paces.note_change()

    # Time, and the replicas

    def tick(self, now: float) -> None:
        """It looks for lost and lagging attempts about twice a beat."""
        shards = self.shards
        self.paces.refresh(now)
        self.tick_at = now + min(self._beat_s() / 2, 5 * MIN_BEAT_S)
        shards.release_retries(now)
        is_hedging = self._hedges and self._in_last_wave()
        for shard in list(shards.open.values()):
            for attempt in shard.live[:]:
                if now - attempt.heard_at > LEASE_S:
                    self._lose(shard, attempt, now)
            if is_hedging and shard.live:
                may_try = now >= shard.retry_at and not shards.is_out_of_tries(shard)
                if may_try and hedging.needs_backup(shard, self.paces, self._shared.lateness, now):
                    shards.wanting[shard.index] = shard
                else:
                    shards.wanting.pop(shard.index, None)
        for index in shards.spent if not shards.open else ():
            self.blocks.note_outcome(index)

    def check_end(self) -> None:
        """The map phase ends when every shard is done or spent."""
        shards = self.shards
        has_ended = bool(shards.deck and shards.spent) and not (self.undealt or shards.open)
        if has_ended != self._has_ended:
            self._has_ended = self.outbox.must_end_map = has_ended

    def drop(self, worker: Worker, now: float) -> None:
        """Stop a convicted worker's attempts, and void its reports."""
        if not (member := self.paces.members.get(worker.name)):
            return
        for shard in list(self.shards.open.values()) if member.running else ():
            for attempt in [each for each in shard.live if each.worker is worker]:
                self.release(shard.index, attempt, now)
        if member.won:
            unsaved = self.outbox.unsaved
            shards = [shard for shard, report in unsaved.items() if report.worker == worker.name]
            for index in shards:
                del unsaved[index]
            self.shards.undo(shards)
            self.outbox.to_redo.add(worker.name)
            self.outbox.note.convicted_workers.append(worker.name)
        del self.paces.members[worker.name]
        self.paces.note_change()

    def reconcile(self, generation: int, shards: Sequence[int], workers: Sequence[str]) -> None:
        """Take in the replicas' reports, with the worker of each."""
        if generation > self.generation:
            self.shards.retry_spent()
        self.generation = max(generation, self.generation)
        done, unsaved = set(shards), self.outbox.unsaved
        won = Counter(workers)
        won.update(report.worker for shard, report in unsaved.items() if shard not in done)
        self.shards.reconcile(done | unsaved.keys(), self.generation)
        for name in won.keys() - self.paces.members.keys():
            self.paces.member(name)
        for name, member in self.paces.members.items():
            member.won = won[name]
