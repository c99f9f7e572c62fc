"""Which workers a job is dealt to."""

from contextlib import closing

import pytest

import clippool
from tests.plain_http import new_id
from tests.promises.test_teams import make_token
from tests.worker.by_hand import orders_for
from tests.worker.crew import TIMEOUT_S, Crew, wait_for

pytestmark = pytest.mark.integration


@pytest.fixture
def crew(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        yield crew


def workers_of(job):
    job.result(TIMEOUT_S)
    return {report.worker for report in job.reports()}


def test_a_teams_workers_are_dealt_only_its_own_jobs_and_those_with_no_owner(cluster, crew):
    red, blue = new_id(), new_id()
    tokens = {name: make_token(cluster, name) for name in (red, blue)}
    spec = {"shards": 20, "deadline_s": 600, "task": crew.task, "params": {"trail": str(crew.trail)}}
    with (
        clippool.Client(cluster.urls, tokens[red]) as reds,
        clippool.Client(cluster.urls, tokens[blue]) as blues,
    ):
        theirs = reds.submit(new_id(), **spec)
        crew.hire("blue", CLIPPOOL_TOKEN=tokens[blue])
        assert workers_of(blues.submit(new_id(), **spec)) == workers_of(crew.submit(20)) == {"blue"}
        assert orders_for(cluster, tokens[blue], "posing", crew.task, team=red) == []
        wait_for(lambda: theirs.status().progress.workers == 0)
        assert not theirs.status().progress.counted
        crew.hire("shared", CLIPPOOL_TOKEN=make_token(cluster, new_id(), "--roles", "report"))
        assert workers_of(theirs) == {"shared"}


def test_a_worker_whose_reports_are_redone_is_not_dealt_those_shards_again(crew):
    crew.hire("broken", BROKEN_SHARD="0")
    job = crew.submit(12, max_attempts=1)
    wait_for(lambda: len(job.status().progress.counted) == 11)
    job.redo(workers=["broken"])
    wait_for(lambda: job.status().progress.workers == 0)
    assert workers_of(crew.submit(12, min_coverage=0.9)) == {"broken"}
    assert not job.status().progress.counted
    crew.hire("sound")
    assert workers_of(job) == {"sound"}


def test_a_redo_of_shards_or_a_lifted_ban_keeps_no_worker_out(crew):
    crew.hire(worker := new_id(), BROKEN_SHARD="0")
    job = crew.submit(12, max_attempts=1)
    wait_for(lambda: len(job.status().progress.counted) == 11)
    job.redo(shards=[3])
    wait_for(lambda: len(job.status().progress.counted) == 11)
    crew.client.ban(worker)
    wait_for(lambda: not job.status().progress.counted)
    crew.client.clear(worker)
    wait_for(lambda: len(job.status().progress.counted) == 11)
    job.cancel()


def test_a_worker_that_a_job_leaves_out_is_dealt_none_of_its_shards(crew):
    crew.hire("broken")
    first = crew.submit(12)
    assert workers_of(first) == {"broken"}
    again = crew.client.submit(new_id(), from_job=first.id, without_workers=["broken"])
    assert workers_of(crew.submit(12)) == {"broken"}
    assert not again.status().progress.counted
    crew.hire("sound")
    assert workers_of(again) == {"sound"}
