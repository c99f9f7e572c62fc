import itertools

from clippool.model.spec import key_of
from tests.reducer.staging import report, run, submit


def test_the_turn_that_takes_the_last_report_seals_the_job():
    async def scenario(world):
        await submit(world, "job", shards=1)
        first = world.processes["n1/0"].reducer.maps.current.placement_of(key_of("job")).reducers[0]
        driver = world.processes[first].reducer.driver
        job, states, readings = driver.replica.state.jobs[key_of("job")], [], itertools.count()
        now, flush = driver._now, driver.flush
        driver._now = lambda: now() + next(readings) * 1e-9  # a real clock moves between two readings
        driver.flush = lambda: flush() or states.append((job.table.count, job.is_sealed))
        assert await report(world, "job", 0) == []
        assert (1, True) in states and (1, False) not in states

    run(scenario)
