"""Attempts that send no heartbeats of their own.

A heartbeat for each of 400,000 attempts would cost twenty times what their scores do. So a busy host tells
workers to speak of an attempt only when something happens to it. A worker that was heard at some moment, and
has said nothing of such an attempt, was still running the same draw then. The host *vouches* for that. It
takes the moment from the worker's own clock, or a letter's wait in a queue would add to the draw's age.

While other jobs wait for slots and the host is short of time, most quiet attempts are also *lazy*: their news
waits for the worker's next message. A job's last attempts are never lazy. A slot that waits to be cleared
for a further rollout asks soon, unless the job's draws are long.
"""

import math
from array import array
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from clippool.model.spec import key_of
from clippool.scheduler.jobs.attempts import Attempt
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.timing import LAST_ATTEMPTS
from clippool.scheduler.letters import Alive
from clippool.scheduler.messages import LEASE_S, VOUCH_S, Fate
from clippool.scheduler.tickets import generation_of
from clippool.wire.work import DRAW_GAP_S, MAX_BEAT_S, News, Order, WorkerInfo

QUIET_S = 60.0  # even a quiet attempt is told of this often
MIN_ATTEMPTS = 256  # a host with fewer lets them all beat, since that gives their ages sooner
BRIEF_S, BRIEF_GAP_S = 0.5, 2.0  # a job's draws that are briefer on average are told only so often
BRIEF_WAVES = 2  # draws for each slot, before their mean is believed. The first to end are the briefest
LONG_S = 10.0  # after draws that are longer on average, a slot can wait for its worker's next heartbeat
SHORT_S = 3.0  # a job with shorter draws may soon close, once all are dealt
SLICES, MIN_SLICE = 32, 500  # a pass over all quiet attempts takes at most so many ticks
MIN_LAZY_RATE, RATE_S = 400, 4.0  # starts and scores a second, and about how long those are remembered
LATE_S, LATE_KEPT_S = 0.1, 60.0  # a letter that waited so long shows a busy reducer, for so long
_NEVER = math.inf, 0.0


def key_of_run(id: str, info: WorkerInfo) -> int:
    return key_of(f"{id}\0{info.run_id}")


def is_ending(job: TaskJob) -> bool:
    return not job.shards.undealt and (
        len(job.shards.live) <= LAST_ATTEMPTS or 0 < job.lengths.mean_s < SHORT_S
    )


def lazy_s_of(job: TaskJob) -> float:
    if job.policy.kind == "parity" or is_ending(job):
        return 0
    if job.lengths.mean_s >= LONG_S:
        return MAX_BEAT_S
    if not 0 < job.lengths.mean_s < BRIEF_S:
        return DRAW_GAP_S
    ended = sum(usual.draws for usual in job.lengths.usual.values())
    return BRIEF_GAP_S if ended > BRIEF_WAVES * len(job.shards.live) else DRAW_GAP_S


def alive(told: Iterable[tuple[int, float, float]]) -> Alive:
    """From each worker's `key_of_run`, how long ago its latest `Tell` was heard, and that one's `clock_s`."""
    keys, ago_s, clocks_s = list(zip(*told, strict=True)) or [(), (), ()]
    return Alive(array("Q", keys).tobytes(), array("f", ago_s).tobytes(), array("d", clocks_s).tobytes())


class Load:
    """Whether a host is short of time. Lazy attempts save a third of it, but leave up to 7% of slots idle."""

    def __init__(self, now: float) -> None:
        self._events, self._at, self._late_until = 0.0, now, -math.inf

    def note(self, events: int, lag_s: float, now: float) -> None:
        """Other tasks and jobs share its reducer, and show only in `lag_s`."""
        self._events, self._at = self._events * math.exp((self._at - now) / RATE_S) + events, now
        if lag_s > LATE_S:
            self._late_until = now + LATE_KEPT_S

    @property
    def is_high(self) -> bool:
        return self._events >= MIN_LAZY_RATE * RATE_S or self._at < self._late_until


class Speaker(NamedTuple):
    """The sender of a `Tell`."""

    run: int  # its `key_of_run`
    clock_s: float
    round_trip_s: float


class _Quiet(NamedTuple):
    run: int
    clock_s: float
    job: TaskJob
    attempt: Attempt
    told_at: float
    elapsed_s: float  # as told then
    age_s: float
    lazy_s: float


class QuietAttempts:
    def __init__(self) -> None:
        self._by_worker: dict[str, dict[str, _Quiet]] = {}  # and then by ticket
        self._latest: dict[int, tuple[float, float]] = {}  # by run, as in `Alive`
        self._listed_at = -math.inf
        self._to_visit: list[str] = []
        self._pass_at = self._last_pass_at = math.inf  # when the latest two passes began

    def __bool__(self) -> bool:
        return bool(self._by_worker)

    def late_s(self, now: float) -> float:
        """How much longer than usual some attempt has waited to be vouched for."""
        since = self._last_pass_at if self._to_visit else self._pass_at
        return now - since - VOUCH_S if self._by_worker else 0

    def add(self, speaker: Speaker, job: TaskJob, worker: str, news: News, lazy_s: float, now: float) -> bool:
        """Returns whether the attempt may be quiet. A trial may not, nor one of a `parity` job."""
        shard = job.shards.open.get(news.shard)
        attempt = shard and shard.attempts.get((news.attempt, generation_of(news.ticket), worker))
        if not attempt or attempt.state != "running" or job.policy.kind == "parity":
            return False
        if not self._by_worker:
            self._last_pass_at = self._pass_at = now
        clock_s = speaker.clock_s + min(speaker.round_trip_s, MAX_BEAT_S) * attempt.starts_on_answer
        quiet = _Quiet(speaker.run, clock_s, job, attempt, now, attempt.elapsed_s, attempt.age_s, lazy_s)
        self._by_worker.setdefault(attempt.worker.id, {})[news.ticket] = quiet
        job.has_quiet = True
        return True

    def end(self, worker: str, news: News) -> None:
        """Call it before the job hears the news, which must not seem older than what was vouched for."""
        if (attempts := self._by_worker.get(worker)) and (quiet := attempts.pop(news.ticket, None)):
            quiet.attempt.elapsed_s = quiet.elapsed_s

    def note_death(self, job: TaskJob, fate: Fate) -> None:
        """A lazy draw was watched only until its worker's last message, so it must not be aged past that."""
        heard_at = fate.watched_until - fate.quiet_s
        for quiet in self._by_worker.get(fate.worker, {}).values():
            attempt, passed_s = quiet.attempt, heard_at - quiet.told_at
            is_last = attempt.started >= min(attempt.end, job.shards.rollouts)
            if quiet.job is job and passed_s > -MAX_BEAT_S and quiet.lazy_s > DRAW_GAP_S * (not is_last):
                attempt.heard_at = max(attempt.heard_at, fate.watched_until)

    def hear(self, letter: Alive, now: float) -> None:
        if self._by_worker:
            times = zip(array("f", letter.ago_s), array("d", letter.clocks_s), strict=True)
            self._latest = dict(zip(array("Q", letter.keys), times, strict=True))
            self._listed_at = now
            if not self._to_visit:
                self._to_visit = list(self._by_worker)
                self._last_pass_at, self._pass_at = self._pass_at, now

    def vouch(self, running: int, jobs: Mapping[str, TaskJob], since: float) -> Iterator[tuple[str, Order]]:
        """Move some attempts on to when their workers were last heard, if that was after `since`.

        `running` is the host's number. Yields each order that is waiting for one of them, with its worker.
        """
        left = max(running // SLICES, MIN_SLICE)
        while self._to_visit and left > 0:
            attempts = self._by_worker[worker := self._to_visit.pop()]
            left -= len(attempts) + 1
            for ticket, quiet in list(attempts.items()):
                run, told_s, job, attempt, told_at, elapsed_s, age_s, lazy_s = quiet
                ago_s, clock_s = self._latest.get(run, _NEVER)
                heard_at, passed_s = self._listed_at - ago_s, clock_s - told_s
                is_running = attempt.state == "running" and jobs.get(job.id) is job
                if not is_running or self._listed_at > told_at + QUIET_S + LEASE_S:
                    attempt.elapsed_s = elapsed_s
                    del attempts[ticket]
                elif (
                    heard_at > attempt.heard_at and heard_at > since and lazy_s < passed_s < QUIET_S + LEASE_S
                ):
                    attempt.heard_at, attempt.starts_on_answer = heard_at, False
                    attempt.elapsed_s, attempt.age_s = elapsed_s + passed_s, age_s + passed_s
                    job.shards.live.move_to_end(attempt)
                    # Only its own news can show that it is too late to start another attempt's draw first.
                    uncounted = job.shards.live[attempt].uncounted
                    must_tell = uncounted and any(attempt.steps < each < attempt.end for each in uncounted)
                    if must_tell or attempt.asked_end is not None:
                        order = Order(
                            job.id,
                            attempt.shard,
                            attempt.number,
                            MAX_BEAT_S if must_tell else QUIET_S,
                            None,
                            ticket,
                            attempt.steps,
                            attempt.asked_end,
                            lazy_s,
                        )
                        yield worker, order
            if not attempts:
                del self._by_worker[worker]
