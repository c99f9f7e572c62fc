"""What the pages say of a job that is late, that spends its budget, or that fails."""

import re

import pytest
from playwright.sync_api import expect

from tests.monitoring.browsing import needs_chromium, region, sign_in
from tests.monitoring.test_dashboard_load import one_worker
from tests.worker.crew import wait_for

pytestmark = [pytest.mark.integration, needs_chromium]

COSTLY = """
import asyncio, clippool

@clippool.rollout
async def run(rollout):
    await asyncio.sleep(0.1)
    clippool.spend(dollars=1)
    return rollout.shard % 2
"""
FAULTY = """
import clippool

@clippool.rollout
async def run(rollout):
    if rollout.shard % 4 == 0:
        raise ValueError("no tool named " + "qrstuvwxyzghijklmn"[rollout.shard // 4] * 3)
    return 1
"""


@pytest.mark.parametrize("path", ["", "?status=running"])
def test_a_late_job_has_its_badge_with_no_whole_shard_and_under_a_filter(page, cluster, client, name, path):
    job = client.submit(name, shards=10**5, rollouts_per_shard=4, deadline_s=600)
    with client.reporter("w") as reporter:
        reporter.report_rollouts(name, [0], [0], [1])
    wait_for(lambda: job.peek().outlook == "late")
    sign_in(page, cluster, path)
    row = region(page, "Jobs").get_by_role("row").filter(has_text=name)
    expect(row.locator(".badge.warn")).to_have_text("late")
    job.cancel()


def test_time_left_counts_down_between_looks(page, cluster, client, name):
    job = client.submit(name, shards=10, deadline_s=600)
    page.clock.install()
    times = {"time_left_s": 100, "deadline_in_s": 110}
    page.route("**/peek", lambda route: route.abort())
    page.route("**/peek", lambda route: route.fulfill(json=route.fetch().json() | times), times=1)
    sign_in(page, cluster, f"jobs/{name}")
    expect(tile := region(page, "Time left")).to_contain_text(re.compile(r"(100|9\d) s"))
    page.clock.fast_forward(50_000)
    expect(tile).to_contain_text(re.compile(r"^Time left[1-5]\d sThe deadline is in [2-6]\d s"))
    page.clock.fast_forward(50_000)
    expect(tile).to_contain_text("Unknown")
    job.cancel()


def test_a_job_shows_when_its_budget_will_end_it_and_what_it_spent(page, cluster, tmp_path):
    with one_worker(cluster, tmp_path, source=COSTLY) as fleet:
        long = fleet.client.submit(
            "long",
            task=fleet.task,
            shards=50_000,
            rollouts_per_shard=2,
            deadline_s=86_400,
            budget={"dollars": 50_000},
        )
        sign_in(page, cluster, "jobs/long")
        expect(region(page, "Time left")).to_contain_text(
            re.compile(r"spent after about 2\d,\d+ of its 50,000")
        )
        long.cancel()
        spec = {"shards": 1000, "rollouts_per_shard": 2, "deadline_s": 3600, "min_coverage": 0.005}
        job = fleet.client.submit("costly", task=fleet.task, budget={"dollars": 61}, **spec)
        page.goto(f"{cluster.urls[0]}/#/jobs/costly")
        expect(region(page, "Spent")).to_contain_text("The budget is 61 dollars")
        spent = job.result(timeout=120).spent["dollars"]
        expect(region(page, "Budget spent")).to_contain_text("--from costly --budget")
        expect(region(page, "Spent").locator("strong")).to_have_text(f"{spent:.0f} dollars")
        expect(page.locator("main")).not_to_contain_text("Run them again")
        expect(region(page, "Shards")).not_to_contain_text("short of scores")


def test_a_cut_list_of_errors_says_so_and_a_trace_opens_in_sight(page, cluster, tmp_path):
    with one_worker(cluster, tmp_path, source=FAULTY) as fleet:
        spec = {"shards": 72, "rollouts_per_shard": 1, "score_on_error": 0, "value_range": (0, 1)}
        errors = fleet.client.submit("faulty", task=fleet.task, deadline_s=600, **spec).result(120).errors
    page.set_viewport_size({"width": 1000, "height": 400})
    sign_in(page, cluster, "jobs/faulty")
    region(page, "Errors").get_by_role("button").first.click()
    expect(page.get_by_label("Traceback").first).to_be_in_viewport()
    others = errors.draws - sum(one.draws for one in errors.commonest)
    expect(region(page, "Errors")).to_contain_text(f"{others} more failed with errors that are not listed")


def test_a_missing_shard_names_the_worker_that_it_needed(page, cluster, client, name):
    groups = {"groups": {"text": [[0, 1]], "vision": [[2, 3]]}, "group_needs": {"vision": ["gpu"]}}
    client.submit(name, shards=4, deadline_s=1, task="nobody:runs", **groups)
    sign_in(page, cluster, f"jobs/{name}")
    expect(page.locator("main h1")).to_contain_text("incomplete")
    page.get_by_label("Shard", exact=True).fill("3")
    page.get_by_role("button", name="Explain").click()
    expect(region(page, "Shards")).to_contain_text("(deadline). It needs a worker that has gpu")


def test_coverage_by_single_rollouts_and_a_mistyped_filter_or_token_are_explained(
    page, cluster, client, name
):
    job = client.submit(name, shards=10, rollouts_per_shard=4, deadline_s=600)
    with client.reporter("w") as reporter:
        reporter.report_rollouts(name, [0, 1], [0, 0], [1, 1])
    sign_in(page, cluster, token="mistyped")
    expect(page.locator("#problem")).to_contain_text("this token is not one of the cluster's")
    sign_in(page, cluster, f"jobs/{name}")
    expect(region(page, "Coverage")).to_contain_text("5%0 of 10 shards, and some rollouts of 2 more")
    page.goto(f"{cluster.urls[0]}/#/?label=model+%3D+m3")
    expect(region(page, "Jobs")).to_contain_text("Spaces beside = count")
    job.cancel()


def test_a_comparison_names_its_metric(page, cluster, client, name):
    for side in "ab":
        job = client.submit(
            f"{name}-{side}", shards=20, rollouts_per_shard=1, deadline_s=600, metrics={"pass": {}}
        )
        with client.reporter("w") as reporter:
            reporter.report_rollouts(job.id, range(20), [0] * 20, [{"pass": at % 2} for at in range(20)])
        job.result(timeout=120)
    sign_in(page, cluster, f"compare?a={name}-a&b={name}-b")
    expect(page.locator("main .heading")).to_contain_text("The metric is pass.")
