"""Calls that would read a job's source again, after it has been deleted."""

import pytest

import clippool

pytestmark = pytest.mark.integration

SPEC = {"shards": 300, "deadline_s": 600, "value_range": (0, 1), "rollouts_per_shard": 20}


def finish(client, job, gain=0.0):
    with client.reporter(job.id) as reporter:
        for shard in range(300):
            reporter.report(job.id, shard, shard % 5 / 10 + gain, 50.0, 20)
    return job.result(timeout=60)


@pytest.fixture
def team(lab):
    with lab.client(lab.teams["red"]) as client:
        yield client


@pytest.fixture
def source(team, name):
    finish(team, job := team.submit(f"{name}-source", **SPEC))
    return job


def test_a_job_is_carried_on_after_its_baseline_is_deleted(team, name, source):
    goal = {"baseline": source.id, "margin": 0.1}
    (first := team.submit(name, **SPEC, stop=goal)).cancel()
    source.delete()
    again = team.submit(f"{name}-again", from_job=name)
    assert again.status().spec.stop == first.status().spec.stop
    stop = finish(team, again, gain=0.5).stop
    assert (stop.outcome, stop.difference) == ("better", pytest.approx(0.5))
    for unlike in {"from_job": name, "shards": 301}, SPEC | {"stop": goal}:
        with pytest.raises(clippool.Deleted):
            team.submit(f"{name}-unlike", **unlike)


def test_a_copys_submit_is_repeated_after_its_source_is_deleted(team, name, source):
    team.submit(name, from_job=source.id, shards=301, min_coverage=1)
    source.delete()
    assert team.submit(name, from_job=source.id, shards=301).status().status == "running"
    with pytest.raises(clippool.Conflict, match="differs in shards"):
        team.submit(name, from_job=source.id, shards=302)
    with pytest.raises(clippool.Deleted, match=source.id):
        team.submit(f"{name}-new", from_job=source.id)
