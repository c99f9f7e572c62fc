"""The pages that rank and compare jobs, and the routes behind them."""

import json
import os
from itertools import product

import numpy as np
import pytest
from playwright.sync_api import expect

import clippool
from clippool.model.codec import to_json
from clippool.server.questions import MAX_VALUES
from tests.monitoring.browsing import MARKUP, PHONE, needs_chromium, region, sign_in, strict_page
from tests.promises.test_teams import make_token

pytestmark = [pytest.mark.integration, needs_chromium]

BENCHMARKS = "code", "math", "swe", "web"
GAINS = {("m1", "code"): 0.2, ("m2", "math"): 0.02, ("m3", "swe"): 0.1, ("m4", "swe"): 0.1}


@pytest.fixture(scope="module")
def sweep(cluster):
    """Six models on four benchmarks. The lead on math is real, though all of its intervals overlap."""
    rng, name = np.random.default_rng(0), f"june{os.getpid()}"
    rates = {benchmark: rng.uniform(0.1, 0.7, 100) for benchmark in BENCHMARKS}
    with clippool.Client(cluster.urls, cluster.token) as client:
        for model, benchmark in product([f"m{at}" for at in range(6)], BENCHMARKS):
            labels = {"sweep": name, "model": model, "benchmark": benchmark}
            job = client.submit(f"{name}-{model}-{benchmark}", shards=100, deadline_s=600, labels=labels)
            scores = rng.normal(rates[benchmark] + GAINS.get((model, benchmark), 0), 0.01)
            with client.reporter() as reporter:
                reporter.report_many(job.id, range(100), scores, 1e4, 20)
            job.result(60)
    return name


@pytest.fixture
def ask(cluster, fetch):
    def ask(path, *jobs, token=cluster.token, **options):
        body = json.dumps({"jobs": jobs} | options).encode()
        status, _, answer = fetch(f"{cluster.urls[0]}/v1/{path}", token, "POST", body)
        return status, json.loads(answer)

    return ask


def test_the_ranks_say_that_a_rival_is_still_running(page, cluster, client, sweep, name):
    job = client.submit(name, shards=100, deadline_s=600, labels={"sweep": sweep})
    sign_in(page, cluster, f"rank?label=sweep%3D{sweep}")
    expect(region(page, "Rank jobs")).to_contain_text("Still running, and so not ranked: 1 job.")
    job.cancel()
    expect(region(page, "Rank jobs")).not_to_contain_text("Still running")


def fits(page):
    cut_off = "all => all.filter(one => one.clientWidth && one.scrollWidth > one.clientWidth + 1).length"
    return not page.locator("html, .card, .scroll, td").evaluate_all(cut_off)


@pytest.mark.parametrize("screen", [{}, PHONE], ids=["wide", "phone"])
def test_find_the_best_on_each_and_whether_its_lead_is_real(browser, cluster, client, sweep, screen):
    ranking = client.rank(labels={"sweep": sweep}, within="benchmark")
    best, second = ranking.by_label["math"].overall[:2]
    assert best.interval[0] < second.estimate
    with strict_page(browser, cluster, **screen) as page:
        sign_in(page, cluster, f"?label=sweep%3D{sweep}")
        page.get_by_role("link", name="Rank these jobs").click()
        leads = region(page, "The best on each")
        expect(leads.locator(".badge")).to_have_text(["real", "real", "unproven", "unproven"])
        expect(leads.locator("[data-label=Leader]")).to_contain_text(["m1", "m2"])
        for one in (one for _, table in ranking.tables() for one in table):
            ranks = region(page, "Ranks").locator(f"[title={one.job}] + .badge")
            expect(ranks).to_have_text("#" + one.ranks.replace("-", "\u2013"))
        assert fits(page)
        leads.get_by_role("link").nth(1).click()
        expect(page.locator("main h1")).to_have_text(f"{best.job} is higher")
        difference = client.compare(second.job, best.job).difference
        expect(region(page, "B minus A")).to_contain_text(f"{difference:+.4f}")
        assert fits(page)
        page.go_back()
        page.get_by_label("Lower is better").check()
        page.get_by_role("button", name="Rank", exact=True).click()
        expect(page.locator(f"[title={sweep}-m1-code] + .badge")).to_have_text("#6")


def test_groups_metrics_and_single_rollouts_come_out_as_in_the_sdk(page, cluster, client, name, ask):
    spec = {"groups": {"math": range(30), MARKUP: range(30, 60)}, "metrics": {"pass": {}, "cost": {}}}
    rng, ids = np.random.default_rng(0), [f"{name}-a", f"{name}-b"]
    for job_id, rate in zip(ids, (0.8, 0.2), strict=True):
        job = client.submit(job_id, shards=60, deadline_s=600, rollouts_per_shard=4, **spec)
        with client.reporter() as reporter:
            for shard, rollout in product(range(60), range(4)):
                scores = {"pass": rng.random() < (0.5 if shard < 30 else rate), "cost": rng.gamma(9)}
                reporter.report_rollout(job_id, shard, rollout, scores)
        job.result(60)
    assert ask("compare", *ids)[1]["comparison"] == json.loads(to_json(client.compare(*ids)))
    assert ask("rank", *ids, metric="cost")[1] == json.loads(to_json(client.rank(ids, metric="cost")))
    sign_in(page, cluster, f"rank?search={name}")
    expect(region(page, "The best on each").locator(".badge")).to_have_text(["real", "unproven", "real"])
    page.locator(f'[title="{ids[1]}"]').first.click()
    page.get_by_role("link", name="Compare with another job").click()
    page.get_by_label("Job A").fill(ids[0])
    page.keyboard.press("Enter")
    findings = region(page, "Groups").locator("[data-label=Finding]")
    expect(findings).to_have_text(["no clear difference", f"{ids[1]} is lower"])
    assert page.locator("main img, td b").count() == 0
    page.get_by_role("textbox", name="Metric").fill("speed")
    page.keyboard.press("Enter")
    expect(region(page, "No answer")).to_contain_text("has no metric named 'speed'")


def test_a_rerun_a_lone_job_and_jobs_of_one_shard(page, cluster, client, name):
    for at, (model, benchmark) in enumerate(["ax", "ax", "bx", "ay", "az", "bz"]):
        labels = {"model": model, "benchmark": benchmark}
        job = client.submit(f"{name}-{at}", shards=1, deadline_s=600, labels=labels)
        with client.reporter() as reporter:
            reporter.report_scores(job.id, 0, [at])
        job.result(60)
    sign_in(page, cluster, f"rank?search={name}")
    expect(region(page, "Rank jobs")).to_contain_text("6 final jobs")
    leads = region(page, "The best on each")
    expect(leads.locator(".badge")).to_have_text(["unproven", "no rival", "unproven"])
    leads.get_by_role("link").first.click()
    expect(page.locator("main h1")).to_have_text("no clear difference")
    expect(region(page, "A")).to_contain_text(f"{name}-1")


def test_jobs_of_different_sizes_get_a_warning(page, cluster, client, name):
    for shards in 20, 30:
        job = client.submit(f"{name}-{shards}", shards=shards, deadline_s=600)
        with client.reporter() as reporter:
            reporter.report_many(job.id, range(shards), np.linspace(0, 1, shards), 80, 20)
        job.result(60)
    sign_in(page, cluster, f"rank?search={name}")
    expect(page.locator(".warning")).to_contain_text("have 20 to 30 tasks")


def test_an_answer_is_only_for_those_who_may_read_all_of_its_jobs(cluster, sweep, name, ask):
    red, blue = (make_token(cluster, f"ranks-{team}") for team in ("red", "blue"))
    with clippool.Client(cluster.urls, red) as client:
        job, both = client.submit(name, shards=100, deadline_s=600), (f"{sweep}-m0-web", name)
        assert [ask("rank", *both, token=token)[0] for token in (red, blue)] == [409, 403]
        with client.reporter() as reporter:
            reporter.report_many(name, range(100), np.linspace(0, 1, 100), 80, 20)
        job.result(60)
        for change, status in (job.share, 200), (job.unshare, 403):
            change("ranks-blue")
            assert [ask(path, *both, token=blue)[0] for path in ("rank", "compare")] == [status] * 2


def test_too_much_is_refused(client, name, ask):
    job = client.submit(name, shards=(shards := MAX_VALUES // 100), deadline_s=600)
    with client.reporter() as reporter:
        reporter.report_many(name, range(shards), 0.5, 80, 20)
    job.result(60)
    status, problem = ask("rank", *[name] * 101)
    assert status == 413 and "clippool rank" in problem["detail"]
    assert ask("rank", *[name] * 201)[0] == 422
