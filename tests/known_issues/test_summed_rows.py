"""Open bugs of rows that stand for several rollouts. See journal/6601 to 6605."""

import itertools

from clippool.model import limits
from clippool.model.causes import Cause
from clippool.wire.fleet import Happened
from clippool.worker.messages import Ended
from tests.known_issues.test_bounds import known
from tests.scheduler.agents import Agents
from tests.scheduler.scripts import result_of


def in_blocks(monkeypatch, slots, draw, **spec):
    """Its 4 shards have 4 blocks of 25 rollouts each."""
    monkeypatch.setattr(limits, "MAX_SINGLE_ROLLOUTS", 100)
    monkeypatch.setattr(limits, "MAX_SHARDS", 16)
    world = Agents(slots, "rollout", draw, turn_s=0.05)
    world.audit = lambda: None
    return world, world.submit(4, 100, **spec)


def of_lists(slots, draw, size_of):
    class Sized(Agents):
        def size_of(self, _brief, shard):
            return size_of(shard)

        def audit(self):
            pass

    return Sized(slots, "list", draw, turn_s=0.05)


@known("a running shard is taken for one rollout, in judging whether it could move the estimate")
def test_a_job_with_no_shard_size_waits_for_a_shard_that_has_a_sixth_of_its_rollouts():
    def size_of(shard):
        called.append(shard)
        return 100 if shard == 7 else 2

    called = []
    world = of_lists([2] * 4, lambda *_: (float(called[-1] % 2), 0.5 if called[-1] == 7 else 0.01), size_of)
    job = world.submit(250, None)
    world.finish()
    assert not result_of(job).missing


@known("a block takes a declared score at once, and keeps it when the process proves spoilt")
def test_a_spoilt_process_gives_a_block_only_one_declared_score(monkeypatch):
    def draw(*_):
        if next(calls) >= 50 and 1 in world.workers[0].virtual._processes:
            return Ended(0, 0, Happened.FAILED, [], Cause.ERROR, "RuntimeError: CUDA", signature="CUDA"), 0.1
        return 1.0, 0.1

    calls = itertools.count()
    world, job = in_blocks(monkeypatch, [1], draw, score_on_error=0)
    world.finish()
    assert round(400 * (1 - result_of(job).plain_mean)) == 1


@known("only the leader checks the range, and it hears only a block's mean")
def test_a_score_outside_the_range_does_not_count_in_a_block(monkeypatch):
    scores = itertools.chain([-1.0], itertools.repeat(1.0))
    world, job = in_blocks(monkeypatch, [2], lambda *_: (next(scores), 0.05))
    world.finish()
    assert result_of(job).plain_mean == 1


@known("a budget recalls only grants that have not begun, and a block runs all of its rollouts")
def test_a_job_of_blocks_starts_no_rollout_after_its_budget_is_spent(monkeypatch):
    world, job = in_blocks(monkeypatch, [2], lambda *_: (1.0, 0.5), budget={"calls": 1})
    world.run(2)
    world.workers[0].machine._uplinks["t:run"].meters.add(job.token, {"calls": 1})
    world.run(2)
    begun = world.rollouts
    world.run(30)
    assert world.rollouts == begun
