"""Open bugs in how the service takes calls and reports."""

import asyncio

import pytest

from clippool.model.job import Failure
from clippool.model.note import Note
from clippool.model.quotas import Quota
from clippool.model.spec import key_of
from clippool.model.stop import Goal
from clippool.model.tokens import Caller
from clippool.server import jobs
from clippool.server.access import Access
from clippool.server.routing import Request, Response
from tests.known_issues.test_bounds import known
from tests.reducer.staging import links_of
from tests.reducer.test_ended_rows import rerun, whole_report
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs

pytestmark = pytest.mark.slow


@known("a refusal over quota is not stored, so only a hang-up stops a try that has no `Clippool-Expires`")
@scenario
async def test_no_try_of_a_submit_that_was_over_quota_makes_its_job(world):
    def try_with(quota):
        caller = Caller(frozenset(["submit"]), "red", quota=quota)
        request = Request({"id": "j"}, {}, b'{"shards": 1, "deadline_s": 60}', caller, nonce="one call")

        def handle(reducer):
            routes = jobs.routes(reducer, reducer.reading, Access(reducer))
            return next(one for one in routes if one.method == "PUT").handler(request)

        return world.call(handle, "n0/0")

    answers = [await try_with(Quota(open_jobs=most)) for most in (0, 1)]
    assert not any(isinstance(one, Response) for one in answers)


@known("a goal reads the open table, so there an old whole report cannot stay until the close")
@scenario
async def test_a_shard_of_a_job_with_a_goal_still_counts_once_its_old_whole_report_has_given_way(world):
    spec = {"rollouts_per_shard": None, "max_rollouts_per_shard": 4, "stop": Goal(half_width=0.01)}
    team = await Team(world).submit(**spec)
    await team.report([0], worker="liar")
    await team.call("redo", [], ["liar"])
    await team.report([1], worker="liar", unscored=1)
    await team.send([(1, 0), (1, 1)], worker="sound")
    await asyncio.sleep(3)
    assert list((await team.read()).progress.counted) == [1]


@known("a job that closes short of its coverage keeps no old whole report that has a rerun")
@scenario
async def test_a_from_job_has_the_old_whole_report_that_its_cancelled_job_would_have_needed(world):
    team = await Team(world).submit(shards=3, min_coverage=0.9)
    await team.report([0], worker="liar")
    await team.call("redo", [], ["liar"])
    await whole_report(team, [1], 4)
    await rerun(team, 1, [1, None, None, None])
    await team.call("cancel")
    after = await Team(world, "next").submit(shards=3, min_coverage=0.9, from_job="job")
    await after.send(pairs([0, 2]), worker="sound")
    await asyncio.sleep(3)
    assert (await after.read()).status == "final"


@known("a read confirms a job's rows with a quorum, but not its notes")
@scenario
async def test_a_failure_that_a_reader_was_shown_is_still_there_after_its_only_replica_is_lost(world):
    team, key = await Team(world).submit(), key_of("job")
    await asyncio.sleep(0.3)
    for name, process in world.processes.items():
        if name.startswith("n0") and (job := process.reducer.state.jobs.get(key)):
            job.take_note(Note(failures=[Failure(0, "it broke")]), 0)
    shown = []
    for reader, lost in ("n0/0", "n2"), ("n1/0", "n0"):
        world.cuts.clear()
        world.cuts.update(links_of(world, lost))
        team.via = reader
        shown.append(len((await team.read()).progress.failures))
    assert shown[0] <= shown[1]
