"""Jobs of many kinds are open in one disaster, and are then resumed."""

import json
from contextlib import suppress

import pytest

import clippool
from tests.backup.site import PLAN, Site, report

pytestmark = pytest.mark.integration

SINGLY = {"shards": 2, "rollouts_per_shard": 4, **PLAN}


def report_rollouts(client, job, numbers, worker="w", **options):
    with client.reporter(worker) as reporter:
        for number in numbers:
            reporter.report_rollout(job, *divmod(number, 4), number % 2, **options)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with Site(tmp_path_factory.mktemp("site") / "cluster", tmp_path_factory.mktemp("store")) as site:
        with site.client() as client:
            for name in "then-whole", "then-lost", "redone", "pending":
                client.submit(name, **SINGLY)
                report_rollouts(client, name, range(2))
            report_rollouts(client, "then-lost", [2], uri="https://logs.example/2")
            pending = {"job": "pending", "shard": 0, "rollout": 2, "scores": None, "pending": True}
            body = {"rollouts": [pending | {"lost": [{"cause": "error"}]}]}
            assert client.call("POST", "/v1/rollouts", json.dumps(body).encode()).status == 200
            client.submit("uneven", shards=1, max_rollouts_per_shard=4, **PLAN)
            report_rollouts(client, "uneven", [0], lost=["preempted"])
            client.submit("unbegun", shards=1, rollouts_per_shard=4, **PLAN)
            report_rollouts(client, "redone", range(2, 6), "liar")
            client.job("redone").redo(workers=["liar"])

            baseline = client.submit("baseline", shards=200, weighting="shards", **PLAN)
            report(client, "baseline", range(200))
            baseline.result(timeout=60)
            client.submit("verdict", shards=200, weighting="shards", stop={"baseline": "baseline"}, **PLAN)
            client.submit("width", shards=200, weighting="shards", stop={"half_width": 0.01}, **PLAN)
            small = client.submit("small", **SINGLY)
            report_rollouts(client, "small", range(8))
            small.result(timeout=60)
            client.submit("topped-up", from_job="small", rollouts_per_shard=6)
            old = site.wait_for_backup().location
        site.lose_every_disk()
        site.verb("restore", old)
        with site.client() as client:
            with suppress(clippool.Undelivered):
                report_rollouts(client, "redone", range(2, 6), "liar")
            site.verb("resume", old)
            yield client


def test_a_whole_report_of_a_shard_that_had_some_rollouts_is_a_rerun(client):
    with client.reporter("w") as reporter:
        for shard in range(2):
            reporter.report_scores("then-whole-resumed", shard, [0, 1, 0, 1])
    assert client.job("then-whole-resumed").result(timeout=60).unknown_draws == 8


def test_one_rollouts_list_of_losses_does_not_speak_for_the_others(client):
    report_rollouts(client, "then-lost-resumed", [4], lost=["preempted"])
    report_rollouts(client, "then-lost-resumed", [3, 5, 6, 7], uri="https://logs.example/rest")
    assert client.job("then-lost-resumed").result(timeout=60).unknown_draws == 5


def test_nor_does_it_with_no_plan_or_with_no_rollout_in_the_backup(client):
    report_rollouts(client, "unbegun-resumed", [0], lost=["preempted"])
    for job in "uneven-resumed", "unbegun-resumed":
        report_rollouts(client, job, [1, 2, 3])
        assert client.job(job).result(timeout=60).unknown_draws == 4


def test_a_pending_list_of_losses_gains_the_draw_that_may_have_run_after_the_backup(client):
    assert [one.cause for one in client.job("pending-resumed").rollouts().lost[0, 2]] == [
        "error",
        "unaccounted",
    ]


def test_void_rollouts_stay_void_even_if_sent_again_after_the_restore(client):
    assert [one.worker for one in client.job("redone-resumed").rollouts()] == ["w", "w"]


@pytest.mark.parametrize("name", ["verdict", "width", "topped-up"])
def test_the_spec_is_carried_on(client, name):
    old, new = (client.job(one).status().spec for one in (name, f"{name}-resumed"))
    for field in "stop", "seed", "top_ups", "earlier_results", "rollouts_per_shard":
        assert getattr(new, field) == getattr(old, field)
