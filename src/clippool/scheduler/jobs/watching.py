"""Until when a job's draws were *watched*: had one ended by then, its score would have been saved.

A lost draw is aged only that far. A greater age would make it pass for a slow outcome, and a smaller one
would favour the quick outcomes that were saved meanwhile. The time goes with the job's checkpoints, since a
later host cannot tell when this one stopped.
"""

import math
from collections.abc import Callable
from functools import cached_property

import msgspec

from clippool.scheduler.jobs.attempts import Attempt, Listed
from clippool.scheduler.messages import Profile

Run = tuple[str, str | None]  # a worker's id and its `run_id`

AGE_ERROR = 0.05  # of a mean draw's length
MIN_ERROR_S, MAX_ERROR_S = 0.25, 5.0


def allowed_error_s(mean_draw_s: float) -> float:
    """How far off a later host may be in a draw's age, before that is worth a checkpoint."""
    return min(max(AGE_ERROR * mean_draw_s, MIN_ERROR_S), MAX_ERROR_S)


def run_of(worker: Profile) -> Run:
    return worker.id, worker.info.run_id


class Watch(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """As a checkpoint has it. Its times are ages of the job."""

    until_s: float
    silent: list[tuple[Run, float]]  # the runs that were watched only until an earlier time
    has_quiet: bool = True  # attempts, whose workers tell a later host of them only when asked
    unarrived: frozenset[tuple[int, int]] = (
        frozenset()
    )  # the attempts that their workers seem never to have got

    @cached_property
    def _silent_at(self) -> dict[Run, float]:
        return dict(self.silent)

    def of(self, run: Run) -> float:
        return min(self._silent_at.get(run, math.inf), self.until_s)

    def of_attempt(self, shard: int, listed: Listed) -> float:
        return (
            listed.began_s
            if (shard, listed.number) in self.unarrived
            else self.of((listed.worker, listed.run_id))
        )


class Watcher:
    def __init__(self) -> None:
        self.until = -math.inf  # of the workers that are not silent
        self._heard_at: dict[Run, float] = {}  # by this host or an earlier one
        self._current: dict[str, Run] = {}  # by worker: the run that this host heard last
        self._silent: list[tuple[Run, float]] = []  # as of the last review, like `unarrived`
        self.has_quiet, self.unarrived = False, frozenset[tuple[int, int]]()  # as in a `Watch`
        self._earlier, self._accepted_at = NO_WATCH, 0.0
        self.ask_at: dict[Run, float] = {}  # which of a busy earlier host's assignments it got

    def hear(self, worker: Profile, at: float) -> None:
        """It told of this job, and so of all its draws of the job that had ended."""
        self._current[worker.id] = run = run_of(worker)
        self._heard_at[run] = at

    def heard_at(self, worker: Profile) -> float:
        return self._heard_at.get(run_of(worker), -math.inf)

    def has_told_all(self, worker: Profile) -> bool:
        """Of its attempts from the earlier host, whose news is due by the time that a job has moved."""
        return not self._earlier.has_quiet and self._current.get(worker.id) == run_of(worker)

    def of_unheard(self, attempt: Attempt, listed: Listed) -> float:
        """For an earlier host's attempt. Unless it is quiet, a worker that had it would have told of it."""
        if self._earlier.has_quiet and (attempt.shard, listed.number) not in self._earlier.unarrived:
            return self.heard_at(attempt.worker)
        return self._accepted_at + self._earlier.of_attempt(attempt.shard, listed)

    def take_up(self, watch: Watch, runs: set[Run], accepted_at: float, now: float) -> None:
        """These runs have attempts of the earlier host that saved the `watch`."""
        self.until, self._earlier, self._accepted_at = now, watch, accepted_at
        self.ask_at = dict.fromkeys(runs if watch.has_quiet else (), now)
        for run in sorted(runs - self._heard_at.keys(), key=str):
            self._heard_at[run] = accepted_at + watch.of(run)
            self._silent.append((run, self._heard_at[run]))

    def review(self, has_attempts: Callable[[str], object], is_silent: Callable[[Run], bool]) -> None:
        """The first takes a worker's id."""
        self._heard_at = {run: at for run, at in self._heard_at.items() if has_attempts(run[0])}
        self._silent = [
            (run, at)
            for run, at in self._heard_at.items()
            if is_silent(run) or self._current.get(run[0]) != run
        ]

    def to_save(self, accepted_at: float) -> Watch:
        silent = [(run, at - accepted_at) for run, at in self._silent]
        return Watch(
            self.until - accepted_at, silent, self.has_quiet, self.unarrived | self._earlier.unarrived
        )


NO_WATCH = Watch(-math.inf, [])
