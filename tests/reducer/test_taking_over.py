import pytest

from clippool.model.note import Note
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from tests.reducer.staging import report, run


@pytest.mark.parametrize(
    ("old", "new", "shown"),
    [
        ({"v1": ["w"]}, {"v2": ["x"]}, {"v1": ["w"], "v2": ["x"]}),
        ({"v1": ["w"], "v0": ["gone"]}, {"v2": ["x"]}, {"v1": ["w"], "v2": ["x"]}),
        ({"v1": ["w"], "v0": ["gone"]}, {"v1": ["x"]}, {}),
    ],
)
def test_a_result_shows_that_the_reports_it_took_over_came_from_other_code(old, new, shown):
    async def scenario(world):
        async def cancelled(job_id, task_code, shard, **more):
            submission = Submission.of(Spec(shards=3, deadline_s=600, **more))
            await world.call(lambda reducer: reducer.jobs.submit(job_id, submission))
            assert await report(world, job_id, shard) == []
            await world.call(lambda reducer: reducer.jobs.note(key_of(job_id), Note(task_code=task_code)))
            return await world.call(lambda reducer: reducer.jobs.cancel(job_id))

        await cancelled("old", old, 0)
        assert (await cancelled("new", new, 1, from_job="old")).job.result.task_code == shown

    run(scenario)
