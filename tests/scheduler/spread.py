"""Real workers' logic against a scheduler that is spread over reducers, with a network between them."""

from collections import Counter
from random import Random

import pytest

from clippool.model.provenance import EVERY_ROLLOUT, unpack_scores
from clippool.scheduler.limits import GATHER_S, Keeper
from tests.scheduler.agents import AgentFleet


class SpreadFleet(AgentFleet):
    """A share `loss` of the letters is lost, and as many come twice. Each link keeps their order.

    `queue_s` adds a delay, by sender and receiver.
    """

    REDUCERS = 6

    def __init__(self, slots, draw, seed=0, loss=0.0):
        self.loss, self.sent, self.limits = loss, [], {}
        self._network, self._arrivals, self._keepers, self._keepers_open_at = Random(seed), {}, {}, 0
        self.queue_s = {}
        super().__init__(slots, "rollout", draw, seed)

    def delay_s(self, sender, to, letter):
        self.sent.append((to, letter))
        if sender == to:
            return [0]
        at = self._arrivals[sender, to] = max(
            self.now + self._network.expovariate(200) + self.queue_s.get((sender, to), 0),
            self._arrivals.get((sender, to), self.now) + 1e-6,
        )
        luck = self._network.random()
        return [at - self.now] * (0 if luck < self.loss else 2 if luck < 2 * self.loss else 1)

    def keep(self, task, demand):
        keeper = self._keepers.setdefault(demand.limit, Keeper(self._keepers_open_at))
        return keeper.answer(task, demand, self.limits[demand.limit], self.now)

    def kill_reducers(self, *names):
        """The keepers of limits go with the matcher."""
        if self.scheduler.matcher_at in names:
            self._keepers, self._keepers_open_at = {}, self.now + GATHER_S
        self.scheduler.kill(*names)
        for job in self.jobs.values():
            if job.closed_at is None:
                self.announce(job)

    def move_unknown_to_its_host(self, job, host):
        self.scheduler.pinned[job.id] = host
        self.scheduler.reroute()
        self.announce(job)

    def running(self):
        """Rollouts, by job."""
        live = (worker for number, worker in enumerate(self.workers) if number not in self.dead)
        return Counter(each.given.job for worker in live for each in worker.machine._on_slots.values())

    def check_first_draws(self):
        """Every job has closed, and counts each rollout's first draw or lists it as lost."""
        for job in self.jobs.values():
            assert job.closed_at is not None
            for shard, report in job.reports.items():
                lost = {loss.rollout for loss in report.source.lost}
                scores = unpack_scores(report.source.scores)
                assert len(scores) == job.spec.rollouts_per_shard
                for rollout, score in enumerate(scores):
                    if not {rollout, EVERY_ROLLOUT} & lost:
                        assert score == pytest.approx(self.first_draws[job.id][shard, rollout][0], abs=1e-6)
