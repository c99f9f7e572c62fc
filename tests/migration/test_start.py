"""Every reducer's start runs the migration, whatever its log holds."""

from clippool.migration.steps import migrate
from clippool.protocol.messages import Prepare
from tests.reducer.staging import restart, run, until


def test_a_reducer_starts_with_a_vote_for_a_job_that_was_never_decided(tmp_path):
    async def vote(reducer):
        reducer.replica.on_prepare(Prepare(reducer.maps.current.version, 7, 0, (99, 1, 0)), 0)
        await reducer.driver.durable()

    async def start(reducer):
        assert not reducer.state.jobs[7].entry
        await migrate(tmp_path, None, reducer)
        return "started"

    async def scenario(world):
        await world.call(vote, "n0/0")
        restart(world, "n0")
        await until(lambda: not world.waiting())
        assert await world.call(start, "n0/0") == "started"

    run(scenario)
