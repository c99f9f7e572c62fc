"""An open bug of a block that is ordered to stop. See journal/6608."""

from clippool.wire.fleet import Happened
from clippool.worker.messages import Ended
from tests.known_issues.test_bounds import known
from tests.known_issues.test_summed_rows import in_blocks
from tests.scheduler.agents import TASK


@known("only the block's present rollout gets the verdict, and one that has just ended ignores it")
def test_a_block_stops_though_its_rollout_had_just_ended_unheard(monkeypatch):
    world, _ = in_blocks(monkeypatch, [1], lambda *_: (1.0, 5))
    world.run(2)
    machine = world.workers[0].machine
    [block] = (one for one in machine._uplinks[TASK].seats.values() if one.started_at is not None)
    ended = Ended(block.call.grant.id, world.now - 0.001, Happened.SCORED, [1.0])
    machine._crew.stop(block, world.now)
    machine.hear(block.process, [ended], world.now)
    machine.poll(world.now)
    assert block.end
