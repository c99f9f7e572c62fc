"""Seeded mixes of lost workers, hosts and letters. Every job closes, and lists each draw that ran again."""

from random import Random

import pytest

from clippool.model.provenance import EVERY_ROLLOUT, unpack_scores
from clippool.scheduler import letters, quiet
from clippool.scheduler.jobs import accounting, checkpoints
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.messages import FIRST_TRIAL
from tests.scheduler.spread import SpreadFleet

pytestmark = pytest.mark.slow

TOGETHER_S = 0.3  # a host cannot tell which of two such events came first


def listed_in(encoded, index, rollouts, saved):
    shard, checkpoint = OpenShard(index, 0, rollouts, rollouts, counted=saved), checkpoints.decode(encoded)
    left = (loss for each in checkpoint.attempts for loss in accounting.left_by(shard, each, True))
    return {loss.rollout for loss in (*checkpoint.losses, *left)}


class Troubled(SpreadFleet):
    CHECK_COST = 100

    def __init__(self, draw_s, function, seed, loss):
        def draw(_worker, given, rollout):
            score = random.random()
            if given.attempt < FIRST_TRIAL:
                self.draws.setdefault((given.shard, rollout), []).append((given.attempt, self.now, score))
                self.unsaved.setdefault(given.shard, set()).add(rollout)
            return score, draw_s * random.uniform(0.3, 1.7)

        random, self.draws, self.unheard = Random(seed), {}, set()
        self.unsaved, self.checked = {}, {}  # by shard: its begun rollouts, and what was last checked
        super().__init__([], draw, seed, loss)
        self.function = function
        for _ in range(5):
            self.join(2)

    def _validate(self):
        """After every event, a host that read the job would list each begun rollout that has no score."""
        super()._validate()
        for job in self.jobs.values():
            self.unsaved = {shard: begun for shard, begun in self.unsaved.items() if shard not in job.reports}
            for shard, begun in self.unsaved.items():
                saved, checkpoint = job.rollouts.get(shard, {}), job.checkpoints.get(shard)
                state = len(begun), len(saved), checkpoint
                if self.checked.get(shard) != state and (waiting := begun - saved.keys()):
                    self.checked[shard] = state
                    listed = listed_in(checkpoint[1], shard, job.spec.rollouts_per_shard, saved)
                    assert EVERY_ROLLOUT in listed or waiting <= listed, (self.now, shard, waiting, listed)

    def delay_s(self, sender, to, letter):
        is_lost = isinstance(letter, letters.Told) and int(letter.worker.name) in self.unheard
        return [] if is_lost else super().delay_s(sender, to, letter)

    def add_fault(self, job, at, kind, worker, lasts_s):
        if kind == "kill":
            self.at(at, lambda: self.kill(worker))
        elif kind == "host":
            self.at(at, lambda: self.kill_reducers(self.scheduler.host_of(job.id)))
        else:
            workers = self.cut_off if kind == "cut" else self.unheard
            self.at(at, lambda: workers.add(worker))
            self.at(at + lasts_s, lambda: workers.discard(worker))


@pytest.mark.parametrize("seed", [*range(8), 25, 31, 40, 57, 108, 307, 1025])
def test_every_rerun_is_listed(seed, monkeypatch):
    random = Random(seed)
    if random.random() < 0.5:
        monkeypatch.setattr(quiet, "MIN_ATTEMPTS", 0)
        monkeypatch.setattr(quiet, "MIN_LAZY_RATE", 0)
        monkeypatch.setattr("clippool.scheduler.matcher.BACKLOG_JOBS", -1)
    draw_s, function = random.choice([0.2, 1, 4, 12]), random.choice(["rollout", "rollout", "generator"])
    spec = {"redundancy": random.choice(["none", "hedge", "hedge", "replicate:2"]), "value_range": (0, 1)}
    fleet, rollouts = Troubled(draw_s, function, seed, random.choice([0, 0, 0.02])), random.choice([2, 5, 10])
    shards = max(int(150 / draw_s / rollouts), 8)
    job = fleet.submit(shards=shards, rollouts_per_shard=rollouts, max_attempts=20, deadline_s=5000, **spec)
    for _ in range(random.randint(1, 3)):
        at, kind = round(random.uniform(2, 16), 2), random.choice(["kill", "cut", "unheard", "host"])
        fleet.add_fault(job, at, kind, random.randrange(5), random.choice([2, 6, 12, 25]))
    assert fleet.run(until=900) and job.closed_at
    for shard, report in job.reports.items():
        lost = {loss.rollout for loss in report.source.lost}
        for rollout, counted in enumerate(unpack_scores(report.source.scores)):
            _, first_at, _ = (draws := fleet.draws[shard, rollout])[0]
            at = next(at for _, at, score in draws if abs(score - counted) < 1e-6)
            assert at < first_at + TOGETHER_S or {rollout, EVERY_ROLLOUT} & lost, (shard, rollout, draws)
