"""What the dashboard shows must not mislead: coverage, suspects, metrics, scales and times."""

import re

import numpy as np
import pytest
from playwright.sync_api import expect

from clippool.stopping import order_of
from tests.monitoring.browsing import MARKUP, PHONE, needs_chromium, region, sign_in, strict_page

pytestmark = needs_chromium

FILLED_SHARE = """path => {
    const points = Array.from({length: 10000}, (_, at) => [at % 100 + 0.5, Math.floor(at / 100) + 0.5]);
    const {width} = path.ownerSVGElement.viewBox.baseVal;
    return points.filter(([x, y]) => path.isPointInFill(new DOMPoint(x * width / 100, y / 100))).length / 1e4;
}"""


def report_with_a_liar(client, job_id, honest, lies, lie):
    estimates = np.random.default_rng(0).normal(0.3, 0.1, honest)
    for at in range(40):
        with client.reporter(f"w{at}") as reporter:
            reporter.report_many(job_id, range(at, honest, 40), estimates[at::40], 100, 20)
    with client.reporter(f"liar-{job_id}") as reporter:
        reporter.report_many(job_id, range(honest, honest + lies), lie, 100, 20)


def test_the_overview_names_the_suspects_of_a_running_job(page, cluster, client, name):
    job = client.submit(name, shards=2000, deadline_s=600, assignment="random")
    report_with_a_liar(client, name, 960, 24, 5.0)
    sign_in(page, cluster)
    expect(region(page, "Slow and suspect workers")).to_contain_text(f"liar-{name}suspect so far{name}")
    job.cancel()


def test_a_job_that_lacks_scores_shows_their_coverage_and_names_the_shards(page, cluster, client, name):
    names = ["first", MARKUP, "third", "fourth"]
    job = client.submit(name, shards=4, deadline_s=3, metrics={"pass": {}, "cost": {}}, shard_names=names)
    with client.reporter() as reporter:
        for shard in range(4):
            costs = [{}, {}] if shard % 2 else [{"cost": 5}, {"cost": 6}]
            reporter.report_scores(name, shard, [{"pass": at} | cost for at, cost in enumerate(costs)])
    assert job.wait(60).status == "incomplete"
    sign_in(page, cluster, f"?search={name}")
    expect(region(page, "Jobs")).to_contain_text("incomplete50%")
    page.get_by_role("link", name=name).click()
    expect(region(page, "Coverage")).to_contain_text(re.compile("50%4 of 4 shards.*no score for cost"))
    expect(region(page, "Metrics")).to_contain_text(re.compile("pass.*100%cost.*50%"))
    expect(region(page, "Shards")).to_contain_text(f"2 short of scores: 1 ({MARKUP}) 3 (fourth)")
    page.get_by_label("Shard", exact=True).fill("fourth")
    page.keyboard.press("Enter")
    expect(region(page, "Shards").get_by_role("status")).to_have_text(job.explain(3).text)


@pytest.mark.parametrize(
    ("missing", "least", "most"), [(np.arange(0, 20_000, 8), 0.11, 0.14), ([12_345], 0.0005, 0.002)]
)
def test_the_strip_is_as_red_as_the_job_is_missing(browser, cluster, client, name, missing, least, most):
    job = client.submit(name, shards=20_000, deadline_s=600)
    with client.reporter() as reporter:
        reporter.report_many(name, np.setdiff1d(np.arange(20_000), missing), 0.5, 80, 20)
    job.cancel()
    with strict_page(browser, cluster, **PHONE) as page:
        sign_in(page, cluster, f"jobs/{name}")
        assert least < page.locator(".strip .missing").evaluate(FILLED_SHARE) < most


def test_an_explanation_follows_the_job_and_the_list_counts_shards(page, cluster, client, name):
    job = client.submit(name, shards=300, deadline_s=600)
    with client.reporter("w") as reporter:
        reporter.report_many(name, range(0, 300, 3), 0.5, 80, 20)
    sign_in(page, cluster, f"jobs/{name}")
    expect(region(page, "Shards").get_by_role("button", name="Show")).to_have_text("Show the other 80")
    page.get_by_label("Shard", exact=True).fill("1")
    page.keyboard.press("Enter")
    answer = region(page, "Shards").get_by_role("status")
    expect(answer).to_contain_text("has no report yet")
    with client.reporter("w") as reporter:
        reporter.report(name, 1, 0.5, 80, 20)
    expect(answer).to_contain_text("has a report by w")
    job.cancel()
    expect(answer).to_contain_text("was counted")


def test_back_keeps_the_place_and_an_outage_stays_in_view(page, cluster, client, name):
    for number in range(30):
        client.submit(f"{name}-{number}", shards=1, deadline_s=600).cancel()
    sign_in(page, cluster, f"?search={name}")
    oldest = page.get_by_role("link", name=f"{name}-0")
    oldest.scroll_into_view_if_needed()
    assert (top := page.evaluate("scrollY")) > 300
    oldest.click()
    expect(region(page, "Coverage")).to_be_in_viewport()
    page.go_back()
    expect(oldest).to_be_in_viewport()
    assert page.evaluate("scrollY") == top
    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_be_in_viewport()


def test_each_metric_keeps_its_own_label_and_line(page, cluster, client, name):
    for number, metrics in enumerate([["pass", "5"], ["cost"], ["pass", "5"], ["pass"]]):
        spec = {"metrics": {metric: {} for metric in metrics}, "labels": {"model": name}}
        job = client.submit(f"{name}-{number}", shards=4, deadline_s=600, **spec)
        with client.reporter() as reporter:
            for shard in range(4):
                reporter.report(job.id, shard, metrics=dict.fromkeys(metrics, (shard / 10, 80, 20)))
        job.result(60)
    sign_in(page, cluster, f"jobs/{name}-0")
    expect(region(page, "Estimate")).to_contain_text("pass: 95% interval")
    expect(region(page, "Metrics").locator("td:first-child")).to_have_text(["pass", "5"])
    label = page.locator("h1 .label").inner_text()
    page.get_by_role("link", name="Jobs").click()
    page.get_by_label("Label").fill(label)
    page.keyboard.press("Enter")
    history = region(page, "Results over time")
    expect(history.get_by_role("heading", level=3)).to_have_text(["pass", "cost"])
    marks = history.get_by_role("group").first.get_by_role("link")
    expect(marks).to_have_count(3)
    page.get_by_role("button", name="Search").press("Tab")
    expect(marks.last).to_be_focused()
    page.keyboard.press("ArrowLeft")
    expect(marks.nth(1)).to_be_focused()


def test_many_far_lies_leave_the_funnel_its_scale_and_times_have_a_zone(browser, cluster, client, name):
    job = client.submit(name, shards=1154, deadline_s=600, assignment="random")
    report_with_a_liar(client, name, 1000, 154, 1e9)
    job.result(60)
    with strict_page(browser, cluster, timezone_id="Asia/Kolkata") as page:
        sign_in(page, cluster, f"jobs/{name}")
        expect(region(page, "Funnel plot")).to_contain_text("154 off the scale")
        assert page.locator("svg[role=application] .mark.counted").bounding_box()["width"] > 400
        expect(page.locator(".heading")).to_contain_text(re.compile(r"Accepted [-\d]+ [:\d]+ GMT\+5:30"))


def test_a_stopped_job_says_where_and_why(page, cluster, client, name):
    goal = {"value_range": (0, 1), "weighting": "shards", "stop": {"half_width": 0.1}}
    job = client.submit(name, shards=2000, deadline_s=600, **goal)
    with client.reporter() as reporter:
        first = order_of(job.status().spec)[:110]
        reporter.report_many(name, first, np.random.default_rng(0).random(110), 100, 20)
    job.result(60)
    sign_in(page, cluster, f"?search={name}")
    expect(region(page, "Jobs")).to_contain_text("stopped at 100 shards")
    page.get_by_role("link", name=name).click()
    said = re.compile("100 of 2,000 shards, look 1 of 9: the interval is within ±0.1.*first metric only")
    expect(region(page, "Stopped early")).to_contain_text(said)
    expect(region(page, "Shards")).to_contain_text("1,890 were skipped and 10 are unused")
