"""Seeing and steering real workers, through the SDK, the commands and HTTP, as several teams."""

import json
import os
import subprocess
import sys
from collections import Counter

import pytest
from prometheus_client.parser import text_string_to_metric_families

import clippool
from clippool.model.errors import Forbidden
from clippool.server.steering import CANCELS_A_CALL
from tests.fleet.test_on_cluster import PER_SHARD, SHARDS, SLOTS, Fleet
from tests.security.lab import Lab
from tests.worker.crew import wait_for

pytestmark = pytest.mark.integration

SIZE = SHARDS * PER_SHARD


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("steering")) as running:
        running.teams = running.add_tokens(red="", blue="")
        yield running


@pytest.fixture
def fleet(lab, tmp_path):
    lab.start(*lab.names)
    lab.wait_healthy()
    yield (fleet := Fleet(lab, tmp_path))
    for name in fleet.workers:
        fleet.kill(name)
    fleet.client.close()


def run(lab, *words, token=None, typed=""):
    env = os.environ | lab.env() | ({"CLIPPOOL_TOKEN": token} if token else {})
    done = subprocess.run(
        [sys.executable, "-m", "clippool", *words], env=env, input=typed, capture_output=True, text=True
    )
    return done.returncode, done.stdout + done.stderr


def refusal(kind, call, *arguments, **options):
    with pytest.raises(kind) as raised:
        call(*arguments, **options)
    return str(raised.value)


def scraped(fleet, token=None):
    """The task's series by state, summed over the nodes that run."""
    lab, sums = fleet.cluster, Counter()
    for name in filter(lab.is_running, lab.names):
        with clippool.Client(lab.url(name), token or lab.token, ca=lab.config.ca) as client:
            for family in text_string_to_metric_families(client.call("GET", "/metrics").body.decode()):
                sums.update(
                    {
                        one.labels["state"]: one.value
                        for one in family.samples
                        if one.labels.get("task") == fleet.task
                    }
                )
    return dict(sums)


def test_counts_a_drain_and_a_priority_outlast_the_leader_and_a_restart_of_every_node(fleet):
    lab, client = fleet.cluster, fleet.client
    first, second = fleet.submit(held_from=0), fleet.submit(held_from=0)
    wait_for(
        lambda: (
            scraped(fleet) == {"queued": 2 * SIZE, "running": 0, "free": 0, "total": 0, "wanted": 2 * SIZE}
        )
    )
    wait_for(lambda: not client.queue().partial)
    assert "no worker is named 'typo'" in refusal(clippool.NotFound, client.drain, "typo")
    drained = fleet.hire()
    wait_for(lambda: client.ps(worker=drained).total == SLOTS)
    assert run(lab, "workers", "drain", drained)[0] == 0
    assert run(lab, "priority", first.id, "-3") == (0, f"The priority of {first.id} is -3.\n")
    assert f"draining ({SLOTS})" in run(lab, "workers")[1]
    listed = run(lab, "ps", "--task", fleet.task, "--limit", "3")[1]
    assert listed.count(drained) == 3 and f"3 of {SLOTS} are shown" in listed
    counts = {"queued": 2 * SIZE - SLOTS, "running": SLOTS, "free": 0, "total": 0, "wanted": 2 * SIZE}
    wait_for(lambda: scraped(fleet) == counts)

    def order():
        return [(one.id, one.priority) for one in client.queue(task=fleet.task).jobs]

    lab.kill(fleet.leaders_node())
    assert wait_for(lambda: scraped(fleet)) == counts
    assert order() == [(second.id, 0), (first.id, -3)]
    lab.kill(*filter(lab.is_running, lab.names))
    lab.start(*lab.names)
    lab.wait_healthy()
    wait_for(lambda: scraped(fleet) == counts and order() == [(second.id, 0), (first.id, -3)])
    again = client.submit(
        first.id,
        **{
            "shards": SHARDS,
            "deadline_s": 600,
            "min_coverage": 1.0,
            "rollouts_per_shard": PER_SHARD,
            "task": fleet.task,
            "params": first.status().spec.params,
        },
    )
    assert again.priority() == -3 and again.status().spec.priority == 0

    fleet.release()
    wait_for(lambda: getattr(fleet.statuses().get(drained), "activity", None) == "drained")
    other = fleet.hire()
    assert fleet.audit(first)[1] == fleet.audit(second)[1] == {}
    assert Counter(who for _, _, who in fleet.starts()) == {drained: SLOTS, other: 2 * SIZE - SLOTS}
    with pytest.raises(clippool.Conflict, match="is closed"):
        first.set_priority(1)
    fleet.workers[other].terminate()
    wait_for(
        lambda: (
            [(one.name, one.activity) for one in client.workers().gone if one.task == fleet.task]
            == [(other, "left")]
        )
    )
    client.undrain(drained)
    assert {who for _, _, who in fleet.audit(fleet.submit())[0]} == {drained}


def test_a_worker_that_has_had_a_sigterm_is_listed_until_it_has_finished(fleet):
    job, name = fleet.submit(held_from=0), fleet.hire()
    fleet.wait_until_held(0, workers=1)
    fleet.workers[name].terminate()
    wait_for(lambda: (found := fleet.client.ps(job=job.id).rollouts) and found[0].seconds > 7)
    assert (fleet.statuses()[name].activity, fleet.statuses()[name].busy_slots) == ("draining", SLOTS)
    job.cancel()


def test_a_team_neither_sees_nor_steers_anothers_work(fleet, monkeypatch):
    lab, admin, red, blue = fleet.cluster, fleet.client, *fleet.cluster.teams.values()
    with lab.client(red) as fleet.client, lab.client(blue) as other:
        monkeypatch.setattr(lab, "env", lambda env=lab.env: env() | {"CLIPPOOL_TOKEN": red})
        job, name = fleet.submit(held_from=0), fleet.hire()
        wait_for(lambda: fleet.client.ps().total == SLOTS == scraped(fleet, red).get("running"))
        admin.drain(name)
        assert fleet.client.workers().drained == [name]
        for path in "/v1/ps", f"/v1/ps?worker={name}", f"/v1/queue?jobs={job.id}", "/v1/workers", "/metrics":
            assert name.encode() in lab.call(red, "GET", path).body or "ps" not in path
            for _ in lab.urls:
                assert not any(
                    one.encode() in lab.call(blue, "GET", path).body for one in (job.id, fleet.module)
                )
        assert not other.ps().total and not other.queue().total_jobs
        theirs = other.job(job.id)
        for call in (
            theirs.priority,
            lambda: theirs.set_priority(1),
            lambda: other.ps(job=job.id),
            lambda: fleet.client.undrain(name),
        ):
            refusal(Forbidden, call)
        job.share("blue")
        assert [one.worker for one in other.ps(job=job.id).rollouts] == [None] * SLOTS
        refusal(Forbidden, theirs.set_priority, 1)
        job.cancel(), admin.undrain(name)
    fleet.client = admin


def test_cancel_by_label_takes_only_the_callers_jobs_and_refuses_a_filter_that_matches_none(lab, name):
    red, blue = lab.teams.values()
    with lab.client(red) as own, lab.client(blue) as other, lab.client() as admin:

        def submit(client, at, **labels):
            return client.submit(f"{name}-{at}", shards=1, deadline_s=600, labels=labels, shared_with=["*"])

        doomed = [submit(own, at, sweep=name, model="a") for at in range(CANCELS_A_CALL + 1)]
        spared = submit(own, "b", sweep=name, model="b"), submit(other, "theirs", sweep=name, model="a")
        labels, words = (
            {"sweep": name, "model": "a"},
            ("cancel", "--label", f"sweep={name}", "--label", "model=a"),
        )
        for wrong in {"swep": name}, {"sweep": ""}, {"sweep": name, "model": "c"}:
            refusal(clippool.NotFound, own.cancel, labels=wrong)
        assert "name the owner" in refusal(clippool.NotFound, admin.cancel, labels=labels)
        refusal(Forbidden, other.cancel, labels=labels, owner="red")
        for body in (
            {},
            {"labels": {}},
            {"labels": {"": ""}},
            {"label": labels},
            {"labels": labels, "owner": ""},
        ):
            assert lab.call(red, "POST", "/v1/cancel", body).status == 422
        assert run(lab, "cancel", token=red)[0] == run(lab, *words, "--label", "model=b", token=red)[0] == 2
        code, said = run(lab, *words, token=red, typed="n\n")
        assert code == 1 and f"Cancel {len(doomed)} open jobs" in said
        assert len(own.cancel(labels=labels, dry_run=True)) == len(doomed)

        cancelled = json.loads(run(lab, *words, "--yes", "--json", token=red)[1])["jobs"]
        assert sorted(cancelled) == sorted(job.id for job in doomed) and own.cancel(labels=labels) == []
        assert [job.status().status for job in (doomed[0], *spared)] == ["cancelled", "running", "running"]
        assert admin.cancel(labels=labels, owner="blue") == [spared[1].id]


def test_bad_values_are_refused(lab, name):
    with lab.client() as client:
        plain, job = (
            client.submit(name + task, shards=1, deadline_s=60, task=task or None) for task in ("", "t")
        )
        for bad in 10**7, 1.5, "high", None, True:
            assert "priority" in refusal(clippool.Invalid, job.set_priority, bad)
        assert "no task" in refusal(clippool.Invalid, plain.set_priority, 1)
        for limit in 0, 1001, "all":
            assert "limit" in refusal(clippool.Invalid, client.ps, limit=limit)
        refusal(clippool.NotFound, client.ps, job="no-such-job")
        refusal(clippool.Invalid, client.drain, "")
