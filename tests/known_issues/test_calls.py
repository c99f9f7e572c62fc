"""Open bugs in how the service takes calls and reports."""

import asyncio
from contextlib import closing
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.amendments import Amendment
from clippool.model.provenance import Provenance
from clippool.model.quotas import Quota
from clippool.model.stop import Goal
from clippool.model.tokens import Caller
from clippool.server import jobs
from clippool.server.access import Access
from clippool.server.routing import Request, Response
from clippool.storage.archive import DiskArchive
from clippool.storage.store import file_name
from tests.known_issues.test_bounds import known
from tests.reducer.test_ended_rows import rerun, whole_report
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs
from tests.storage.jobs import job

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


@known("a change of labels names the key that it removes, which etcd's files keep after a deletion")
def test_the_ledger_never_gets_the_key_of_a_submitted_label():
    assert "own-key" not in repr(Amendment().labelled({}, 1, base={"own-key": "value"}))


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


@known("no row covers a record whose header is lost, so no deletion erases the rest of it")
def test_a_deletion_reaches_what_damage_has_left_of_a_record(tmp_path):
    for number in range(3):
        key, closed, reports = job(number)
        source = Provenance("w", uri=Random(number).randbytes(2**17 * (1 + 3 * number)).hex())
        with closing(DiskArchive(tmp_path, lambda: None)) as archive:
            names = dict.fromkeys(reports.names, "w") | {int(reports.array["worker"][0]): source}
            asyncio.run(archive.put([(key, closed, replace(reports, names=names))]))
            end = int(archive._counted.store.table(0)["offset"][-1])  # of the record before
    path = tmp_path / "counted" / file_name(0)
    last_of_it = path.read_bytes()[end - 100 : end]
    with path.open("r+b") as file:
        file.seek(2**16)
        file.write(b"\xff" * 2**18)
    with closing(DiskArchive(tmp_path, lambda: None)) as archive:
        store = archive._counted.store
        store.erase(store.places_of(np.array([job(1)[0]], np.uint64)))
    assert not path.read_bytes().count(last_of_it)
