"""A quick, approximate test of each worker on every draw that counts. It never convicts.

It only says whom to put through a cross-check (`workers/crosschecks.py`). So it may use moved rollouts, which
are no random sample, and need not wait for a job's longest draws.

The model is that of random effects. A *run* is one worker's draws of one shard. Two draws of a run have the
correlation r, since they share a task. With n draws whose standardized scores add up to s, a shift of t
deviations has the log likelihood ratio (t s - t^2 n / 2) / (1 + (n - 1) r). So evidence grows with a run's
draws until the differences between tasks are all that is left. The mean and r come from the other workers.

A worker's quick outcomes come first, so a draw is held back until most that started with it have ended.
Those that are still running then are taken to score as long draws do, until they end. One that was cut short,
as by a preemption, gets the scores of a random draw that outlasted it.
"""

import heapq
import math
from collections import Counter, defaultdict, deque
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from random import Random

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import CENSORING_CAUSES
from clippool.scheduler.jobs.attempts import Attempt, AttemptId
from clippool.scheduler.messages import MIN_WORKERS, SHIFTS, Screened
from clippool.wire.work import Draw

Floats = NDArray[np.float64]
_Run = tuple[str, int]  # a worker and a shard
_Held = tuple[float, int, str, int, Draw]  # its start, a serial number, its worker and its shard

HELD, BATCHED = 2.5, 0.5  # in mean lengths: until what age a draw is held back, and how often any are weighed
MIN_BATCHED_S = 0.25
MIN_OTHERS = 40  # draws to compare with
MAX_DRAW_Z, MAX_RUN_Z = 1.5, 4.0  # in deviations. A rare score, or one odd task, must not count for more
MIN_KEPT_RUNS, RECENT_DRAWS = 1_024, 512
MAX_WEIGHED = 2_000  # draws in one go
_SHIFTS = np.array(SHIFTS)
_OPPOSITE = [SHIFTS.index(-shift) for shift in SHIFTS]


def _evidence(n: Floats, total: Floats, correlation: Floats) -> Floats:
    """By run and shift, from the runs' sums of standardized scores."""
    spread = 1 + np.maximum(n - 1, 0) * correlation
    most = np.minimum(MAX_DRAW_Z * n, MAX_RUN_Z * np.sqrt(n * spread))
    won = np.minimum(np.outer(total, _SHIFTS), np.outer(most, abs(_SHIFTS)))
    logs: Floats = (won - np.outer(n, _SHIFTS**2 / 2)) / spread[:, None]
    return logs


class _Scores:
    """Those of one group and metric.

    A worker's *sums* are of 1, x and x^2 over its scores, and of 1, (x + y) / 2 and x y over the pairs of
    scores within each of its runs.
    """

    def __init__(self) -> None:
        self.new = defaultdict[_Run, list[float]](list)
        self._runs: dict[_Run, tuple[int, float]] = {}  # the number and the sum of the scores
        self._most_runs = MIN_KEPT_RUNS
        self._long_draws, self._long_total, self._correlation = 0.0, 0.0, 1.0
        self._lag = 0.0  # what the old running draws will add to the mean, in deviations
        self._assumed: dict[str, float] = {}  # by worker, the standardized scores of its old running draws
        self._rows: dict[str, int] = {}
        self._sums = np.zeros((0, 6))

    def add(self, run: _Run, score: float, length: float) -> None:
        """`length` is a share of the age until which draws are held back."""
        self.new[run].append(score)
        weight = min(length, 1) ** 4
        self._long_draws += weight
        self._long_total += weight * score

    @property
    def are_enough(self) -> bool:
        """Draws that are weighed against too few others give no evidence, so they wait for more."""
        if len(self.new) < MIN_WORKERS or self._sums[:, 0].sum() >= 2 * MIN_OTHERS:
            return len(self.new) >= MIN_WORKERS
        draws = Counter({worker: int(self._sums[row, 0]) for worker, row in self._rows.items()})
        for (worker, _), scores in self.new.items():
            draws[worker] += len(scores)
        most = max(draws.values())
        return draws.total() * (1 - 1 / MIN_WORKERS) >= MIN_OTHERS <= max(most, draws.total() - most)

    def _assume(self, old: Mapping[_Run, int]) -> dict[str, float]:
        """Each run has so many old running draws. Returns the changes in workers' standardized scores."""
        count, total, squares = self._sums.sum(0)[:3].tolist()
        variance = squares / count - (total / count) ** 2 if count >= MIN_OTHERS else 0
        shift = 0.0
        if variance > 0 and self._long_draws:
            shift = (self._long_total / self._long_draws - total / count) / math.sqrt(variance)
        shift = min(max(shift, -MAX_DRAW_Z), MAX_DRAW_Z)
        self._lag = shift * (running := sum(old.values())) / max(count + running, 1)
        had, has = self._assumed, dict[str, float]()
        for run, draws in old.items():
            spread = 1 + (self._runs.get(run, (0,))[0] + draws - 1) * self._correlation
            has[run[0]] = has.get(run[0], 0) + draws * shift / spread
        self._assumed = has
        return {worker: change for worker in had | has if (change := has.get(worker, 0) - had.get(worker, 0))}

    def forget(self, worker: str) -> None:
        self._sums[self._rows.get(worker, [])] = 0

    def effect_of(self, workers: Iterable[str]) -> tuple[float, float]:
        """The number of scores, and how many standard errors these workers' scores add to their mean."""
        count, total, squares = self._sums.sum(0)[:3].tolist()
        own, own_total = (
            self._sums[[self._rows[id] for id in workers if id in self._rows], :2].sum(0).tolist()
        )
        if 0 < own == count:
            return count, math.inf
        if not own or (variance := squares / count - (total / count) ** 2) <= 0:
            return count, 0.0
        return count, (total / count - (total - own_total) / (count - own)) / math.sqrt(variance / count)

    def prune(self, done: Container[int]) -> None:
        if len(self._runs) > self._most_runs:
            self._runs = {run: sums for run, sums in self._runs.items() if run[1] not in done}
            self._most_runs = max(2 * len(self._runs), MIN_KEPT_RUNS)

    def weigh(self, old: Mapping[_Run, int]) -> tuple[list[str], Floats]:
        """Some workers, with repeats, and what each one's news adds to the evidence for each shift."""
        table = []
        for run, scores in self.new.items():
            had = self._runs.get(run, (0, 0.0))
            has = self._runs[run] = had[0] + len(scores), had[1] + sum(scores)
            row = self._rows.setdefault(run[0], len(self._rows))
            table.append((row, *had, *has, sum([score * score for score in scores])))
        whose, had_n, had_total, n, total, squares = np.array(table).T
        rows, names = whose.astype(int), [worker for worker, _ in self.new]
        self.new.clear()
        self._sums = np.vstack([self._sums, np.zeros((len(self._rows) - len(self._sums), 6))])
        added = (
            n - had_n,
            total - had_total,
            squares,
            (n * (n - 1) - had_n * (had_n - 1)) / 2,
            ((n - 1) * total - (had_n - 1) * had_total) / 2,
            (total**2 - had_total**2 - squares) / 2,
        )
        np.add.at(self._sums, rows, np.transpose(added))
        all_sums = self._sums.sum(0)
        square = all_sums[2] / all_sums[0]
        variance = square - (all_sums[1] / all_sums[0]) ** 2
        if len(self._rows) < MIN_WORKERS or variance <= 1e-12 * square:
            return [], np.empty((0, len(SHIFTS)))
        others, their_total, _, pairs, middles, products = (all_sums - self._sums[rows]).T
        mean, deviation = their_total / np.maximum(others, 1), math.sqrt(variance)
        correlation = (products - 2 * mean * middles + mean**2 * pairs) / np.maximum(pairs, 1) / variance
        few = (n * (n - 1) / 2 / np.maximum(pairs, 1)) ** 2  # near 1 if hardly any other run is so long
        correlation = np.minimum(np.maximum(correlation, 0) + few, 1)
        self._correlation = float(correlation.max())
        changes = self._assume(old)
        mean += deviation * self._lag
        logs = _evidence(n, (total - n * mean) / deviation, correlation)
        logs -= _evidence(had_n, (had_total - had_n * mean) / deviation, correlation)
        logs *= (others >= MIN_OTHERS)[:, None]
        most = int(self._sums[:, 0].argmax())
        if all_sums[0] - self._sums[most, 0] < MIN_OTHERS <= self._sums[most, 0]:
            # The others are too few to be its standard, but it is theirs. So their evidence is on it too.
            names, logs = [*names, list(self._rows)[most]], np.vstack([logs, logs.sum(0)[_OPPOSITE]])
        return [*names, *changes], np.vstack([logs, np.outer([*changes.values()], _SHIFTS)])


class _Group:
    """A group's draws that are held back. Its own lengths say for how long, since groups differ widely."""

    def __init__(self) -> None:
        self.held: list[_Held] = []  # a heap. A draw that was cut short has its age, and no scores
        self._recent = deque[Draw](maxlen=RECENT_DRAWS)
        self._draws, self._drawn_s = 0, 0.0

    def add(self, held: _Held) -> None:
        heapq.heappush(self.held, held)
        self._drawn_s += (draw := held[-1]).seconds
        if draw.scores:
            self._draws += 1
            self._recent.append(draw)

    def outlasting(self, age_s: float, random: Random) -> Draw | None:
        longer = [draw for draw in self._recent if draw.seconds > age_s]
        return random.choice(longer) if longer else None

    def held_s(self, running_s: float) -> float:
        """`running_s` is the total age of its running draws."""
        return max(HELD * (self._drawn_s + running_s) / max(self._draws, 1), 1e-3)


class Screening:
    """One job's. `columns` has the place in a draw's scores of each metric to test on."""

    def __init__(self, columns: Mapping[str, int]) -> None:
        self.lacks_draws = False  # an earlier scheduler counted some, or they were saved as a whole shard
        self._columns = columns
        self._new: list[_Held] = []
        self._groups = defaultdict[int, _Group](_Group)
        self._scores = defaultdict[tuple[int, str], _Scores](_Scores)
        self._cut_short: set[tuple[int, AttemptId]] = set()  # with their shards
        self._random = Random(0)
        self._draws = self._running = 0
        self._has_held = False
        self._busy_s = 0.0  # of all slots. Over `_draws`, it is a mean length that allows for running draws
        self._seen_at = self._weighed_at = 0.0

    def add(self, worker: str, shard: int, start: float, draw: Draw) -> None:
        if self._columns:
            self._draws += 1
            self._new.append((start, self._draws, worker, shard, draw))
            self._has_held = True

    def note_losses(self, attempt: Attempt) -> None:
        """It may be called for one attempt many times."""
        if attempt.lost and (key := (attempt.shard, attempt.id)) not in self._cut_short:
            start, loss = next(iter(attempt.lost))
            if self._columns and loss.cause in CENSORING_CAUSES and loss.age_s:
                self._cut_short.add(key)
                draw = Draw(loss.rollout, loss.age_s, ())
                self._new.append((start, -len(self._cut_short), attempt.worker.id, attempt.shard, draw))

    def forget(self, worker: str) -> None:
        """Its scores are no standard for the others."""
        for held in self._new, *(group.held for group in self._groups.values()):
            held[:] = sorted(each for each in held if each[2] != worker)
        for scores in self._scores.values():
            scores.forget(worker)

    def effect_of(self, workers: Sequence[str]) -> float:
        """The most that their draws move a mean of any group, or of the job, in standard errors.

        It is infinite if some of the job's scores have not been weighed here.
        """
        if self._has_held or self.lacks_draws or not self._scores:
            return math.inf
        most = 0.0
        for metric in self._columns:
            own = [one.effect_of(workers) for (_, name), one in self._scores.items() if name == metric]
            draws = sum(count for count, _ in own)
            of_job = sum(effect * math.sqrt(count / draws) for count, effect in own if count)
            most = max(most, abs(of_job), *(abs(effect) for _, effect in own))
        return most

    def is_due(self, running: int, is_settled: bool, now: float) -> bool:
        """Call it after any change to the number of running attempts."""
        self._busy_s += self._running * (now - self._seen_at)
        self._running, self._seen_at = running, now
        return self._has_held and (
            is_settled or now - self._weighed_at > max(BATCHED * self._busy_s / self._draws, MIN_BATCHED_S)
        )

    def weigh(
        self, group_of: Sequence[int], done: Container[int], live: Iterable[Attempt], now: float
    ) -> Iterator[Screened]:
        self._weighed_at, left, running = now, MAX_WEIGHED, defaultdict[int, list[Attempt]](list)
        while self._new:
            self._groups[group_of[self._new[-1][3]]].add(self._new.pop())
        for attempt in live:
            running[group_of[attempt.shard]].append(attempt)
        old = defaultdict[int, Counter[_Run]](Counter)
        for group, own in self._groups.items():
            held_s = own.held_s(sum([each.age_at(now) for each in running[group]]))
            until = now - held_s if self._running else math.inf
            while left and own.held and own.held[0][0] <= until:
                left, (_, _, worker, shard, held) = left - 1, heapq.heappop(own.held)
                if not (draw := held if held.scores else own.outlasting(held.seconds, self._random)):
                    continue
                for metric, column in self._columns.items():
                    if (score := draw.scores[column]) is not None:
                        self._scores[group, metric].add((worker, shard), score, draw.seconds / held_s)
            old[group].update(
                (each.worker.id, each.shard) for each in running[group] if each.heard_at - each.age_s < until
            )
        self._has_held = any(own.held for own in self._groups.values())
        if not left:
            self._weighed_at = -math.inf
        for (group, metric), scores in self._scores.items():
            if scores.are_enough if self._running else scores.new:
                draws = sum(map(len, scores.new.values())) / len(self._columns)
                workers, logs = scores.weigh(old[group])
                scores.prune(done)
                if workers:
                    places = {worker: place for place, worker in enumerate(dict.fromkeys(workers))}
                    sums = np.zeros((len(places), len(SHIFTS)))
                    np.add.at(sums, [places[worker] for worker in workers], logs)
                    yield Screened(group, metric, draws, list(places), sums.astype(np.float32).tobytes())
