"""Starts stand-ins for a worker that has missed a heartbeat, before it is given up.

A machine that goes without notice is waited for for a whole lease. A job's last rollouts are its longest, so
they meet that wait most often, and some meet it twice. A *reserve* is a copy of such a worker's running draw.
It started later, so it counts only if that draw is lost. If the worker is heard again, its reserves are void,
finished or not: keeping only the finished ones would favour quick outcomes. But one that began while
that worker's order was still on its way is the first draw, and stays.
"""

from collections.abc import Set
from typing import NamedTuple

from clippool.scheduler.jobs.attempts import LIVE, Attempt
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.state import JobState
from clippool.scheduler.messages import LEASE_S, MISSED_BEAT_S

MAX_DRAW_S = 3 * LEASE_S  # beside longer draws the wait is little, and not worth a false alarm


class _Reserve(NamedTuple):
    shard: OpenShard
    rollout: int
    first_attempt: int  # the least number that it can have
    asked_at: float


class Reserves:
    def __init__(self, job: JobState) -> None:
        self._job = job
        self._of: dict[Attempt, _Reserve] = {}

    def review(self, missing: Set[str], now: float) -> None:
        """`missing` has the ids of the workers that have missed a heartbeat."""
        job, shards = self._job, self._job.shards
        for attempt, reserve in list(self._of.items()):
            if attempt.state not in LIVE or attempt.heard_at > reserve.asked_at:
                self._end(attempt, self._of.pop(attempt), now)
        may_copy = job.policy.kind != "none" and job.policy.copies == 1 and shards.is_loaded
        if missing and may_copy and shards.is_last_wave and job.lengths.mean_s < MAX_DRAW_S:
            for worker in sorted(shards.of_worker.keys() & missing):
                for shard in shards.of_worker[worker]:
                    for attempt in shard.live:
                        if attempt.worker.id == worker and self._needs_one(shard, attempt, now):
                            self._of[attempt] = _Reserve(shard, attempt.steps, shard.next_attempt, now)
                            shard.wanted_copies.append((attempt.steps, attempt.steps + 1))
                            shards.touch(shard)

    def _needs_one(self, shard: OpenShard, attempt: Attempt, now: float) -> bool:
        """A shard function's copy would have to start from its first rollout."""
        rollout = attempt.steps
        if attempt in self._of or attempt.listed or attempt.worker.info.form != "rollout":
            return False
        has_stand_in = rollout in shard.earliest or any(
            each.number > attempt.number and each.first <= rollout < each.end for each in shard.live
        )
        is_running = rollout < min(attempt.started, shard.size) and attempt.age_s < MAX_DRAW_S
        return is_running and not has_stand_in and now - attempt.heard_at > MISSED_BEAT_S

    def _end(self, attempt: Attempt, reserve: _Reserve, now: float) -> None:
        shard, rollout, shards = reserve.shard, reserve.rollout, self._job.shards
        if shards.get(shard.index) is not shard:
            return
        if (rollout, rollout + 1) in shard.wanted_copies:
            shard.wanted_copies.remove((rollout, rollout + 1))
            shards.touch(shard)
        if attempt.state in LIVE or attempt.steps > rollout:
            counted = shard.earliest[rollout].attempt if rollout in shard.counted else None
            has_ended = attempt.steps > rollout
            start = attempt.starts[rollout - attempt.first] if has_ended else attempt.start_of(rollout)
            copies = [
                each
                for each in shard.valid()
                if each.number >= reserve.first_attempt
                and (each.first, min(each.end, shard.size)) == (rollout, rollout + 1)
                and each is not counted
                and min(each.starts or [each.start_of(rollout)]) > start
            ]
            if copies:
                self._job.void(shard, copies, now, leaving=())
