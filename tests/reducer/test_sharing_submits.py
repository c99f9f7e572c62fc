import pytest

from tests.reducer.staging import run, submit, until


@pytest.mark.slow
def test_the_survivors_share_a_dead_nodes_submits():
    async def scenario(world):
        world.shut_down(world.machines["n0"])
        survivors = [process.reducer for process in world.processes.values()]
        await until(lambda: not any(one.peers.is_live("n0/0") for one in survivors))
        for number in range(200):
            await submit(world, f"job-{number}")
        admitted = [one.admission.jobs_admitted for one in survivors]
        assert sum(admitted) == 200 and max(admitted) < 115  # one heir would have about 133

    run(scenario)
