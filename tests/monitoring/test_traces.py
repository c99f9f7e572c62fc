"""Failed draws in results, commands, the SDK and the dashboard. Their text is a user's."""

import json
import subprocess
import sys

import pytest
from playwright.sync_api import expect

import clippool
from tests.fleet.failing import submit, working
from tests.monitoring.browsing import MARKUP, needs_chromium, region, sign_in
from tests.node.harness import eventually

pytestmark = pytest.mark.integration

ESCAPES = "\x1b[2J\x9b31m\x07"
HOSTILE = {"said": MARKUP + ESCAPES, "printed": MARKUP + ESCAPES, "link": f"javascript:{MARKUP}"}


@pytest.fixture(scope="module", autouse=True)
def worker(cluster):
    with working(cluster.env()):
        yield


def said(cluster, *arguments):
    command = [sys.executable, "-m", "clippool", *map(str, arguments)]
    return subprocess.run(command, env=cluster.env(), capture_output=True, check=True).stdout.decode()


def held(client, name, params=None, **spec):
    """It stays open once all of its rollouts have ended."""
    job = submit(client, name, params, close="hold", **spec)
    eventually(lambda: job.status().progress.coverage == 1, "its rollouts")
    return job


def test_declared_scores_are_counted_and_traced_alike_before_and_after_the_close(cluster, client, name):
    spec = {"score_on_error": 0, "score_on_timeout": 0, "rollout_timeout_s": 1, "rollouts_per_shard": 8}
    job = held(client, name, HOSTILE | {"hangs": 6, "other": 7}, shard_names=list("abcdef"), **spec)
    errors, draws = job.status().progress.errors, job.logs(2)
    assert (errors.draws, errors.scores, errors.declared) == (24, 48, {"error": 18, "timeout": 6})
    assert [(one.draws, one.shard, one.varies) for one in errors.commonest] == [
        (12, 0, True),
        *[(6, 0, False)] * 2,
    ]
    assert [(one.rollout, one.cause) for one in draws] == [
        (2, "error"),
        (3, "error"),
        (6, "timeout"),
        (7, "error"),
    ]
    for one in draws:
        assert (one.uri, one.worker, one.declared) == (f"{HOSTILE['link']}2/{one.rollout}", "w", True)
        assert "failing.py" in one.traceback and one.output == f"step {one.rollout} {MARKUP}{ESCAPES}"
    assert draws[0].error.startswith(f"RuntimeError: no credit for req_2x2 {MARKUP}{ESCAPES}")
    printed = [said(cluster, "status", name)]

    job.close()
    assert job.result(60).errors == errors and job.result().estimate == pytest.approx(0.5)
    assert job.logs("c") == job.explain(2).logs.draws == draws
    said(cluster, "verify", name)
    printed.append(said(cluster, "result", name))
    for text in printed:
        assert "50% of the scores were declared" in text and "12 times: RuntimeError: no credit" in text
    for verb in "logs", "explain":
        printed.append(text := said(cluster, verb, name, 2))
        assert all(f"step {one.rollout} " in text and one.uri in text for one in draws)
        assert "raise KeyError" in text
    assert all(text.replace("\n", "").isprintable() and "\\x1b[2J" in text for text in printed)
    assert json.loads(said(cluster, "logs", name, "c", "--json"))["draws"][0]["output"] == draws[0].output

    resumed = client.submit(f"{name}-2", from_job=name, close="auto")
    assert resumed.result(60).errors == errors and resumed.logs(2) == draws


def test_logs_come_in_pages_and_a_redo_forgets_declared_scores(cluster, client, name, fetch):
    job = held(client, name, shards=2, rollouts_per_shard=240, score_on_error=0)
    for _ in "open", "closed":
        assert [one.rollout for one in job.logs(1)] == [index for index in range(240) if index % 4 > 1]
        assert (len((page := job.explain(1).logs).draws), page.next) == (50, 102)
        if job.status().progress:
            job.redo(shards=[1])
            eventually(lambda: job.status().progress.coverage == 1, "the reruns")
            job.close()
    assert job.result(60).errors.declared == {"error": 240}
    path = f"{cluster.urls[0]}/v1/jobs/{name}/shards"
    answers = [
        fetch(f"{path}/{end}", cluster.token) for end in ("0/logs?start=240", "2/logs", "0/logs?start=-1")
    ]
    assert [status for status, _, _ in answers] == [200, 422, 422]
    assert json.loads(answers[0][2]) == {"draws": [], "next": None}


def test_a_job_with_no_failures_says_nothing_of_them(client, name):
    job = submit(client, name, rollouts_per_shard=2, score_on_error=0)
    assert not job.result(60).errors and job.logs(0) == []
    reported = client.submit(f"{name}-2", shards=2, deadline_s=600)
    assert reported.logs(0) == [] and not reported.status().progress.errors
    with pytest.raises(clippool.Invalid):
        reported.logs(2)
    reported.cancel()


@needs_chromium
def test_the_dashboard_warns_of_declared_scores_and_shows_traces_as_text(page, cluster, client, name):
    job = held(client, name, HOSTILE, shards=2, rollouts_per_shard=120, score_on_error=0)
    sign_in(page, cluster, f"jobs/{name}")
    for _ in "open", "closed":
        expect(region(page, "Declared scores")).to_contain_text("50% of the scores were declared")
        region(page, "Errors").get_by_role("button", name="Shard 0").click()
        card = region(page, "Failed draws of shard 0")
        expect(card.get_by_label("Traceback")).to_have_count(50)
        card.get_by_role("button", name="Show later ones").click()
        expect(card.get_by_label("Output")).to_have_count(10)
        expect(card.get_by_label("Output").last).to_contain_text(f"step 119 {MARKUP}")
        expect(card.get_by_label("Traceback").last).to_contain_text(f"req_0x119 {MARKUP}")
        expect(card).to_contain_text(f"{HOSTILE['link']}0/119")
        assert page.locator("main img").count() == card.locator("a").count() == 0
        job.close()
        expect(region(page, "Funnel plot")).to_be_visible()


@needs_chromium
def test_every_error_shows_in_a_job_that_half_of_its_rollouts_left_incomplete(page, cluster, client, name):
    job = submit(client, name, {"other": 3}, max_attempts=2, deadline_s=8)
    with pytest.raises(clippool.Incomplete):
        job.result(60)
    errors, draws = job.status().result.errors, job.logs(0)
    assert not errors.declared and not any(one.declared for one in draws)
    assert {one.error.partition(":")[0] for one in errors.commonest} == {"RuntimeError", "KeyError"}
    assert (
        sum(one.draws for one in errors.commonest)
        == errors.draws
        == sum(len(job.logs(at)) for at in range(6))
    )
    sign_in(page, cluster, f"jobs/{name}")
    expect(region(page, "Shards")).to_contain_text("Every shard has reported, but some lack scores.")
    region(page, "Errors").get_by_role("button").first.click()
    for card in "Errors", "Failed draws of shard 0":
        for error in "no credit", "no such tool":
            expect(region(page, card)).to_contain_text(error)
    expect(region(page, "Declared scores")).to_have_count(0)
