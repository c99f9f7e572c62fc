"""Runs the steps that read single rollouts, for all the metrics of a job whose reports list some."""

from collections.abc import Callable, Collection, Mapping, Sequence

import numpy as np

from clippool.pooling.absurd_rollouts import Screened, screened
from clippool.pooling.ages import Ages
from clippool.pooling.bound import Limits
from clippool.pooling.draws import Draws
from clippool.pooling.estimator import Judgement, Weighed
from clippool.pooling.flags import accused
from clippool.pooling.interval import Interval
from clippool.pooling.reports import WITNESSES, Floats, Range, Settings, Workers, count
from clippool.pooling.rollout_doubts import if_named_are_broken
from clippool.pooling.rollouts import Rollouts, Runners
from clippool.pooling.shared_shards import SharedShards, Suspects, excused, rank_test
from clippool.pooling.stand_ins import StandIns
from clippool.pooling.survey import Survey
from clippool.pooling.within_tasks import WithinTasks


class Listed:
    """`counted.py` calls these methods in the order in which they stand. Metrics are given by their place."""

    def __init__(self, draws: Draws, workers: Workers, settings: Settings) -> None:
        self.draws, self._workers, self._settings = draws, workers, settings
        self._runners = Runners(draws, workers)
        self._shared = 0 if settings.own_scores else count(self._runners.is_shared)
        self._accused = np.zeros(self._runners.count, bool)
        self._screened: dict[int, Screened] = {}
        self._rollouts: dict[int, Rollouts] = {}
        self._tests: dict[int, WithinTasks] = {}
        self._suspects: Suspects | None = None

    def without_absurd(self, values: Floats, ranges: Sequence[Range | None]) -> Floats:
        """Each metric's estimates, precisions and n, once absurd scores have left the shared shards."""
        values = values.copy() if self._shared else values
        for at, ends in enumerate(ranges if self._shared else ()):
            if not ends and (found := screened(self.draws, self._runners, at, values[at])):
                self._screened[at] = found
                self._accused |= found.accused
        return values

    def test_workers(
        self,
        values: Floats,
        weighed: Mapping[int, Weighed],
        tested: Sequence[tuple[int, Weighed]],
        limits: Limits,
    ) -> Limits:
        """Tests workers within tasks, and excuses those that only shared a broken worker's shards.

        Returns the `limits`, widened by what that may change on a neighbour.
        """
        runners = self._runners
        for at, own in weighed.items():
            self._rollouts[at] = Rollouts(self.draws, runners, at, values[at], own.judge.reports)
        if not self._shared:
            return limits
        for at, own in tested:
            rollouts = self._rollouts[at]
            if at not in self._tests:
                self._tests[at] = rank_test(rollouts, rollouts.shared)
            if self._shared >= WITNESSES:
                test = self._tests[at]
                own.excuse(
                    excused(rollouts, test.shared, weighed[at].judge.survey)
                    | test.is_thinned[runners.of_worker]
                )
        tests = [(self._rollouts[at], test) for at, test in self._tests.items()]
        self._suspects = suspects = Suspects.of(tests, runners.count, self._shared)
        self._accused |= suspects.is_convicted
        if self._shared + 1 < WITNESSES:
            return limits
        is_safe = ~suspects.may_be_convicted[runners.of_worker]
        has_shared = np.bincount(self._workers.of_report, runners.is_shared) > 0
        return limits._replace(
            low=limits.low * is_safe,
            if_losing=limits.if_losing * is_safe,
            if_gaining=limits.if_gaining * is_safe,
            high=np.maximum(limits.high, has_shared),
            if_touched=1.0,
        )

    def steps(
        self, at: int, survey: Survey, verdict: Judgement, limits: Limits
    ) -> tuple[SharedShards | None, Ages]:
        """Steps 8 and 9 for one metric."""
        rollouts, shared = self._rollouts[at], None
        if self._suspects:
            trusts = verdict.final, limits.low, np.minimum(limits.if_losing, limits.if_gaining)
            shared = SharedShards(rollouts, survey, self._tests.get(at), self._suspects, trusts)
        ages = Ages(StandIns(rollouts), shared, tests_workers=not self._settings.own_scores)
        if ages.clocks:
            self._accused[ages.clocks.accused] = True
        return shared, ages

    def allow_for_absurd(self, at: int, interval: Interval) -> None:
        """Flags the reports that lost absurd scores, and holds the reading that counts the unproved ones."""
        if found := self._screened.get(at):
            rows = interval.fit.judge.reports.rows
            interval.is_thinned = found.is_thinned[rows]
            interval.consider_rollouts("far_cut", found.unproved[rows], interval.fit.kept)

    def allow_for_suspects(self, intervals: list[Interval]) -> None:
        """Holds the reading with no rollout of a worker that the result names, whoever has its shard."""
        if not self._shared:
            return
        is_named = np.zeros(self._runners.count, bool)
        for interval in intervals:
            is_named[self._runners.of_worker[interval.fit.judge.reports.worker[accused(interval)]]] = True
        for interval in intervals:
            if_named_are_broken(interval, is_named & self._runners.is_named)

    @property
    def is_steady(self) -> bool:
        return all(one.is_steady for one in self._screened.values())

    def accused(self, name_of: Callable[[int], str]) -> set[str]:
        """The names of the workers that these steps convicted."""
        return self.names_of(self._runners.keys[self._accused & self._runners.is_named].tolist(), name_of)

    def names_of(self, keys: Collection[int], name_of: Callable[[int], str]) -> set[str]:
        """`name_of` knows only the workers that reports are charged to."""
        is_chosen = np.isin(self._runners.keys, np.array(list(keys), np.uint64))
        names = self._runners.names_of(is_chosen) if keys else {}
        return {names.get(key) or name_of(key) for key in keys}

    def doubted(self) -> frozenset[str]:
        """The workers that other jobs cast doubt on, and that ran rollouts of other workers' shards."""
        if self._settings.own_scores or not self._settings.doubted:
            return frozenset()
        return frozenset(self._runners.helpers_among(self._settings.doubted)[0])
