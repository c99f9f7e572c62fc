"""Seeded mixes of preemptions, redos and moves. A job keeps just the lost draws of the workers that count."""

from random import Random

import pytest

from clippool.model.censoring import has_age
from clippool.model.fleet import Verdict
from clippool.model.provenance import EVERY_ROLLOUT, unpack_scores
from clippool.scheduler.messages import FIRST_TRIAL
from tests.scheduler.agents import AgentFleet
from tests.scheduler.test_first_draws import redo_worker

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("seed", range(12))
def test_a_worker_that_is_put_out_takes_its_ages_and_leaves_every_other_loss(seed):
    def draw(worker, given, rollout):
        score = random.random()
        if given.attempt < FIRST_TRIAL:
            draws.setdefault((given.shard, rollout), []).append((str(worker), fleet.now, score))
        return score, random.uniform(2, 12)

    def preempt(worker):
        fleet.workers[worker].feed(fleet.workers[worker].machine.abandon)
        fleet.join(3)

    def put_out(worker, is_ban):
        out.add(name := str(worker))
        if is_ban:
            fleet.verdicts[name] = Verdict(worker=name, kind="banned", reason="")
            fleet.scheduler.set_verdicts(fleet.verdicts.values(), fleet.now)
        else:
            redo_worker(fleet, job, name)
        fleet.join(3)

    random, draws, out = Random(seed), {}, set()
    fleet = AgentFleet([3] * 4, random.choice(["rollout", "rollout", "generator"]), draw, seed)
    spec = {"redundancy": random.choice(["none", "hedge"]), "value_range": (0, 1), "max_attempts": 20}
    job = fleet.submit(shards=12, rollouts_per_shard=random.choice([1, 3, 6]), **spec)
    job.takes_rollouts = random.random() < 0.7
    for _ in range(12):
        if fleet.run(until=fleet.now + random.uniform(0.1, 4)).jobs[job.id].closed_at:
            break
        kind, worker = random.choice("pppkkrbm"), random.randrange(len(fleet.workers))
        if kind == "m":
            fleet.move_scheduler()
        elif kind in "rb":
            put_out(worker, kind == "b")
        elif worker not in fleet.dead:
            preempt(worker) if kind == "p" else fleet.kill(worker)
    assert fleet.run() and job.closed_at
    for shard, report in job.reports.items():
        lost = report.source.lost
        aged = [loss for loss in lost if has_age(loss) and (job.takes_rollouts or loss.cause != "crashed")]
        assert not any(loss.lost_by[0] in out for loss in aged), (shard, lost, out)
        for rollout, counted in enumerate(unpack_scores(report.source.scores)):
            own = [each for each in draws[shard, rollout] if each[0] not in out]
            at = next(at for _, at, score in own if abs(score - counted) < 1e-6)
            if at > own[0][1] + 0.3:
                assert {rollout, EVERY_ROLLOUT} & {loss.rollout for loss in lost}, (shard, own)
