"""One job's dispatch. Workers pull one shard for each free slot, so unstarted shards wait on nobody.

All of this is soft state. A new lead rebuilds it from the counted shards and from workers' news.
"""

import math
from collections.abc import Iterable, Iterator
from itertools import islice

from clippool.dispatch import hedging
from clippool.dispatch.hedging import Attempt, OpenShard
from clippool.dispatch.messages import MAX_BEAT_S, Census, News, WorkerInfo
from clippool.dispatch.pace import Pace, Paces
from clippool.model import limits
from clippool.model.job import Failure
from clippool.model.spec import Spec

MAX_FAILURES_PER_SHARD = 3
MAX_LOSSES_PER_SHARD = 6
LEASE_S = 5.0
MIN_BEAT_S = 0.05
TAKEOVER_S = 1.25 * MAX_BEAT_S
STALL_S = 0.25
MIN_HANG_S = 10.0
HANG_SHARDS = 20
PATIENCE = 0.25  # of the deadline
MAX_REST_S = 5.0
MAX_SCAN = 256
MAX_BLOCKS = 2048

_FRESH, _OPEN, _COUNTED, _GIVEN_UP = range(4)
_IS_COUNTED = bytes(state == _COUNTED for state in range(256))


def _scattered(shards: int) -> Iterator[int]:
    """Teams often sort tasks by difficulty. A golden-ratio stride gives every worker a fair mix of them.

    A large job strides over blocks, which keeps its list of missing ranges short.
    """
    size = math.ceil(shards / MAX_BLOCKS)
    blocks = math.ceil(shards / size)
    stride = round(blocks * 0.618)
    while math.gcd(stride, blocks) != 1:
        stride += 1
    for turn in range(blocks):
        first = turn * stride % blocks * size
        yield from range(first, min(first + size, shards))


class JobDispatch:
    def __init__(self, spec: Spec, now: float, *, taking_over: bool = False) -> None:
        """A lead that is `taking_over` first listens for a beat, to learn which shards are running."""
        self.spec = spec
        self.policy = spec.policy
        self.fleet = Census()
        self.paces = Paces(spec.rollouts_per_shard or 1)
        self.counted = 0
        self.failures: dict[int, Failure] = {}  # by shard: those that the team has not yet been told
        self._hedges = self.policy.kind in ("hedge", "parity")
        self._state = bytearray(spec.shards)
        self._fresh = spec.shards
        self._order = _scattered(spec.shards)
        self._open: dict[int, OpenShard] = {}
        self._again: dict[int, None] = {}  # open shards that want one more attempt, oldest first
        self._catching_up = False
        self._opens_at = now + TAKEOVER_S * taking_over
        self._given_at = self._plausible_at = self._tick_at = now

    @property
    def has_ended(self) -> bool:
        """Every shard is counted or out of retries."""
        return not self._fresh and not self._open

    @property
    def slow_workers(self) -> list[str]:
        return sorted(name for name, pace in self.paces.of.items() if pace.is_shown_slow)

    def wanted(self, now: float) -> int:
        return 0 if now < self._opens_at else self._fresh * self.policy.copies + len(self._again)

    def is_counted(self, shard: int) -> bool:
        return self._state[shard] == _COUNTED

    def counted_flags(self) -> bytes:
        """One byte for each shard: 1 if it is counted, else 0."""
        return bytes(self._state.translate(_IS_COUNTED))

    def told(self, failures: list[Failure]) -> None:
        for failure in failures:
            if self.failures.get(failure.shard) is failure:
                del self.failures[failure.shard]

    def count(self, shards: Iterable[int]) -> None:
        """These shards have a saved report, by whatever path."""
        for shard in shards:
            self._fresh -= self._state[shard] == _FRESH
            self.counted += self._state[shard] != _COUNTED
            self._state[shard] = _COUNTED
            self._open.pop(shard, None)
            self._again.pop(shard, None)
            self.failures.pop(shard, None)

    def assign(self, worker: WorkerInfo, now: float) -> tuple[int, Attempt] | None:
        """A shard for one free slot of this worker, if it should have one."""
        pace = self.paces.of.get(worker.name) or Pace(now)
        if not self.wanted(now) or self._must_wait(worker, pace, now):
            return None
        for index in islice(self._again, MAX_SCAN):
            if self._suits(self._open[index], worker, pace, now):
                break
        else:
            if not self._fresh:
                return None
            index = next(index for index in self._order if self._state[index] == _FRESH)
        shard = self._opened(index)
        shard.backups += self._hedges and bool(shard.live)
        attempt = Attempt(shard.next_attempt, worker, now, now, now, self._beat_s())
        self._start(index, attempt)
        self._given_at = now
        return index, attempt

    def hear(self, worker: WorkerInfo, news: News, now: float) -> float | None:
        """Returns how soon a running attempt should speak again, or None if it should stop."""
        attempt = self._find(worker, news, now)
        self._time(worker, news, attempt, now)
        if news.state == "finished":
            self.count([news.shard])
        elif attempt is None:
            pass
        elif news.state == "running":
            return self._hear_running(news, attempt, now)
        elif news.state == "failed":
            self._fail(news.shard, attempt, news.error, now)
        else:
            self._end(news.shard, attempt)
        return None

    def tick(self, now: float) -> None:
        """Call often. It looks for lost and lagging attempts about twice a beat."""
        if now < self._tick_at or self._was_stalled(now):
            return
        self._refresh_paces(now)
        self._tick_at = now + self._beat_s() / 2
        hedge_now = self._hedges and self._in_last_wave()
        for index, shard in list(self._open.items()):
            for attempt in [each for each in shard.live if now - each.heard_at > LEASE_S]:
                shard.losses += 1
                self.paces.note_gone(self.paces.of[attempt.worker.name])
                self._note(index, attempt, f"the worker was not heard from for {LEASE_S:.0f} s")
                self._end(index, attempt)
            if hedge_now and shard.live:
                if not self._is_spent(shard) and hedging.needs_backup(shard, self.paces, now):
                    self._again[index] = None
                else:
                    self._again.pop(index, None)

    def _refresh_paces(self, now: float) -> None:
        self.paces.refresh(now, more_may_join=self._fresh > 0 and self.fleet.workers > self.paces.present)

    def _was_stalled(self, now: float) -> bool:
        """A lead that has not been listening gives workers time to speak. Another may even have led."""
        late_s = now - self._tick_at
        self._catching_up = late_s > STALL_S and not self._catching_up
        if self._catching_up:
            self._tick_at = now + min(late_s, TAKEOVER_S)
            if late_s > TAKEOVER_S:
                self._opens_at = self._tick_at
        return self._catching_up

    def _in_last_wave(self) -> bool:
        """Until then a laggard holds nothing up, and may finish at no extra cost."""
        return self._fresh <= len(self._open)

    def _beat_s(self) -> float:
        watching = self._in_last_wave() and self.policy.kind != "none"
        if not self.paces.finishes and not watching:
            return min(max(self.paces.shard_s / 4, 5 * MIN_BEAT_S), MAX_BEAT_S)
        return min(max(self.paces.shard_s * (0.1 if watching else 1.5), MIN_BEAT_S), MAX_BEAT_S)

    def _out_of_patience(self, now: float) -> bool:
        return now - self._plausible_at > PATIENCE * self.spec.deadline_s

    def _is_at_a_standstill(self, now: float) -> bool:
        return now - self._given_at > MAX_BEAT_S and not any(shard.live for shard in self._open.values())

    def _needs_trial(self, pace: Pace, now: float) -> bool:
        """News can be lost. With nothing running, only another shard can show how fast workers go."""
        awaits_a_witness = pace.has_spoken and self.paces.awaits_a_witness(self.fleet.workers)
        return not awaits_a_witness and not self.paces.is_hasty(pace) and self._is_at_a_standstill(now)

    def _must_wait(self, worker: WorkerInfo, pace: Pace, now: float) -> bool:
        if now < pace.rest_until:
            return True
        share = math.ceil(self.spec.shards * worker.slots / max(self.fleet.slots, worker.slots))
        if pace.given >= max(share, worker.slots) and self.fleet.workers > 1:
            self._refresh_paces(now)
            is_plausible = self.paces.is_plausible(pace, self.fleet.workers, now)
            if not (is_plausible or self._needs_trial(pace, now) or self._out_of_patience(now)):
                return True
        others_are_taking = now - self._given_at < 2 * self.paces.shard_s
        return self._hedges and others_are_taking and self._in_last_wave() and self.paces.is_slow(pace)

    def _suits(self, shard: OpenShard, worker: WorkerInfo, pace: Pace, now: float) -> bool:
        if worker.name in shard.failed_on and len(set(shard.failed_on)) < self.fleet.workers:
            # It may be broken, so it leaves the retries to others, unless none come and it has had successes.
            may_retry = self._out_of_patience(now) or (pace.steps > 0 and self._is_at_a_standstill(now))
            return may_retry and not shard.live
        if not shard.live:
            return True
        if any(attempt.worker.name == worker.name for attempt in shard.live):
            return False
        if self._hedges:
            return not (pace.overtaken or self.paces.is_hasty(pace))
        holders = (self.paces.of[attempt.worker.name] for attempt in shard.live)
        if self.paces.is_slow(pace) and all(map(self.paces.is_slow, holders)):
            return False  # slow workers lose their races together, and would come back to share a shard
        taken = {attempt.worker.zone for attempt in shard.live}
        return worker.zone not in taken or all(other.zone in taken for other in self.fleet.sample)

    def _opened(self, index: int) -> OpenShard:
        if self._state[index] == _FRESH:
            self._state[index] = _OPEN
            self._fresh -= 1
            self._open[index] = OpenShard()
        return self._open[index]

    def _start(self, index: int, attempt: Attempt) -> None:
        shard = self._opened(index)
        shard.live.append(attempt)
        shard.next_attempt = max(shard.next_attempt, attempt.number + 1)
        self.paces.enrol(attempt.worker.name, attempt.started_at).given += 1
        self._requeue(index, shard)

    def _end(self, index: int, attempt: Attempt) -> None:
        shard = self._open[index]
        shard.live.remove(attempt)
        self._requeue(index, shard)

    def _is_spent(self, shard: OpenShard) -> bool:
        return len(shard.failed_on) >= MAX_FAILURES_PER_SHARD or shard.losses >= MAX_LOSSES_PER_SHARD

    def _requeue(self, index: int, shard: OpenShard) -> None:
        if len(shard.live) < self.policy.copies and not self._is_spent(shard):
            self._again[index] = None
            return
        self._again.pop(index, None)
        if not shard.live:
            self._state[index] = _GIVEN_UP
            del self._open[index]

    def _find(self, worker: WorkerInfo, news: News, now: float) -> Attempt | None:
        """An unknown attempt comes from an earlier lead or a worker thought lost, and is taken up again."""
        if self._state[news.shard] in (_COUNTED, _GIVEN_UP):
            return None
        shard = self._open.get(news.shard)
        if shard:
            for attempt in shard.live:
                if attempt.number == news.attempt and attempt.worker.name == worker.name:
                    return attempt
            if (news.attempt, worker.name) in shard.stopped:
                return None
            shard.losses = max(shard.losses - 1, 0)
        attempt = Attempt(news.attempt, worker, now - news.elapsed_s, now, now, MAX_BEAT_S)
        self._start(news.shard, attempt)
        return attempt

    def _time(self, worker: WorkerInfo, news: News, attempt: Attempt | None, now: float) -> None:
        """An attempt that has lost its race still shows how fast its worker is."""
        pace, elapsed_s = self.paces.enrol(worker.name, now), news.elapsed_s
        self.paces.note_gone(pace, news.state == "released")
        advanced = news.state == "finished"
        if attempt:
            self.paces.note_lateness(now - attempt.heard_at - attempt.beat_s)
            advanced |= attempt.hear(news.steps, now)
            elapsed_s = min(elapsed_s, attempt.elapsed_s)
        if news.state == "finished":
            self.paces.note_finished(pace, news.steps, elapsed_s, attempt.longest_pause_s if attempt else 0)
        elif news.state == "running":
            self.paces.note_running(pace, news.steps, elapsed_s)
        if advanced and self.paces.witnesses > 1 and not self.paces.is_hasty(pace):
            self._plausible_at = now

    def _hear_running(self, news: News, attempt: Attempt, now: float) -> float | None:
        shard = self._open[news.shard]
        if attempt.stalled_s > self._hang_s(shard):
            self._fail(news.shard, attempt, f"hung: no score for {attempt.stalled_s:.0f} s", now)
            return None
        if attempt.stalled_s > 2 * PATIENCE * self.spec.deadline_s and not attempt.noted:
            attempt.noted = True
            self._note(news.shard, attempt, f"may be hung: no score for {attempt.stalled_s:.0f} s")
        if self._hedges and len(shard.live) > 1 and hedging.has_lost(attempt, shard, self.paces, now):
            shard.stopped.add((attempt.number, attempt.worker.name))
            self._end(news.shard, attempt)
            return None
        attempt.beat_s = self._beat_s()
        return attempt.beat_s

    def _hang_s(self, shard: OpenShard) -> float:
        """A good part of the deadline on the last try, or while the pace is a guess: it may just be long."""
        if not self.paces.finishes:
            return math.inf
        limit_s = max(MIN_HANG_S, HANG_SHARDS * self.paces.median_step_s * self.paces.steps_per_shard)
        is_last_try = len(shard.failed_on) >= MAX_FAILURES_PER_SHARD - 1
        is_patient = is_last_try or not self.paces.is_measured
        return max(limit_s, PATIENCE * self.spec.deadline_s) if is_patient else limit_s

    def _fail(self, index: int, attempt: Attempt, error: str, now: float) -> None:
        shard, pace = self._open[index], self.paces.of[attempt.worker.name]
        shard.failed_on.append(attempt.worker.name)
        shard.stopped.add((attempt.number, attempt.worker.name))
        pace.failures_in_a_row += 1
        if self.paces.finishes and not pace.steps:  # it fails where others succeed
            pace.rest_until = now + min(0.01 * 2 ** min(pace.failures_in_a_row, 16), MAX_REST_S)
        self._note(index, attempt, error)
        self._end(index, attempt)

    def _note(self, index: int, attempt: Attempt, error: str) -> None:
        if len(self.failures) < limits.MAX_FAILURES or index in self.failures:
            self.failures[index] = Failure(index, error, attempt.worker.name, attempt.number)
