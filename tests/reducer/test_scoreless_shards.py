"""A shard whose single rollouts all lack a score is complete, and does not count."""

from clippool.server import rollout_reads
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs


@scenario
async def test_progress_and_the_result_count_the_same_shards_and_no_rollout_is_wanted_again(world):
    team = await Team(world).submit(shards=3)
    await team.send(pairs([0]), scores=None)
    await team.send(pairs([1]))
    progress = (await team.read()).progress
    wanted = await team.ask(lambda reducer: rollout_reads._wanted(reducer, reducer.reading, "job"))
    result = (await team.call("cancel")).job.result
    for field in "counted", "missing", "coverage", "rollout_coverage":
        assert getattr(progress, field) == getattr(result, field)
    assert (list(progress.short), list(progress.partial)) == ([0], [0])
    assert list(wanted.rollouts) == [8, 9, 10, 11]
