"""The dashboard in a real browser, against a real cluster."""

from typing import get_args

import numpy as np
from playwright.sync_api import expect

from clippool.model.result import DoubtCause
from tests.monitoring.browsing import (
    MARKUP,
    PHONE,
    finish,
    needs_chromium,
    region,
    sign_in,
    strict_page,
)

pytestmark = needs_chromium


def test_it_needs_a_read_token_and_forgets_it(page, cluster):
    for token in ("wrong", "é\u4e16", cluster.tokens["report"]):
        sign_in(page, cluster, token=token)
        expect(page.get_by_role("alert")).to_contain_text("That token was refused")
        expect(page.locator("main")).to_be_empty()
    sign_in(page, cluster)
    expect(region(page, "Nodes").get_by_text("healthy")).to_have_count(3)
    page.reload()
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("main")).to_be_empty()
    assert page.evaluate("sessionStorage.length + localStorage.length + document.cookie.length") == 0


def test_coverage_is_live_and_a_job_with_no_result_shows_no_estimate(page, cluster, client):
    job = client.submit("board-live", shards=8, deadline_s=600, close="manual")
    sign_in(page, cluster)
    row = region(page, "Jobs").get_by_role("row").filter(has_text=job.id)
    expect(row).to_contain_text("0%")
    with client.reporter() as reporter:
        reporter.report_many(job.id, [0, 5], 0.5, 80, 20)
    expect(row).to_contain_text("25%")
    row.get_by_role("link").click()
    expect(region(page, "Shards")).to_contain_text("6 missing: 1\u20134, 6\u20137")
    expect(region(page, "Estimate")).to_contain_text("Not yet")
    job.cancel()
    expect(region(page, "Estimate")).to_contain_text("NoneThe job was cancelled")


def test_a_final_job_shows_its_figures_and_marks_the_liar_as_text(page, cluster, client):
    result = finish(client, "board-final", 400, liar=MARKUP)
    sign_in(page, cluster)
    expect(region(page, "Slow and suspect workers")).to_contain_text(MARKUP)
    assert page.locator("main img, td b").count() == 0
    page.get_by_label("Job id").fill("board-final")
    page.keyboard.press("Enter")
    low, high = result.interval
    expect(region(page, "Estimate")).to_contain_text(
        f"{result.estimate:.4f}95% interval {low:.4f} to {high:.4f}"
    )
    expect(region(page, "Plain mean")).to_contain_text(f"{result.plain_mean:.4f}")
    expect(region(page, "Shards")).to_contain_text("1 missing: 3")
    expect(region(page, "Funnel plot")).to_contain_text(f"{len(result.flags['outlying'])} outlying")
    expect(region(page, "Funnel plot")).to_contain_text("5 off the scale")
    for name in ("Failures", "Suspect workers", "Flagged reports"):
        expect(region(page, name)).to_contain_text(MARKUP)
    assert page.locator("main img, td b, h1 b").count() == 0
    box = page.locator("svg[role=application] .mark.outlying").bounding_box()
    page.mouse.move(box["x"] + box["width"] - 4, box["y"] + 4)
    expect(page.locator(".readout")).to_contain_text(f"Shard 395 from {MARKUP}")


def test_the_plot_of_100_000_shards_stays_small(page, cluster, client):
    finish(client, "board-large", 100_000)
    sign_in(page, cluster, "jobs/board-large")
    marks = page.locator("svg[role=application] .mark.counted").get_attribute("d")
    assert 500 < marks.count("M") < 10_000
    assert page.locator("main *").count() < 2000


def test_a_job_of_one_shard_and_an_unknown_job(page, cluster, client):
    sign_in(page, cluster, "jobs/board-one")
    expect(page.get_by_role("alert")).to_have_text("no job has the id board-one")
    client.submit("board-one", shards=1, deadline_s=600)
    with client.reporter() as reporter:
        reporter.report("board-one", 0, 0, None, 1)
    expect(page.locator(".legend")).to_be_visible()


def test_slow_workers_a_dead_node_and_a_lost_connection_show(page, cluster, client):
    """The shared cluster takes no faults, so its real answers are altered on their way to the page."""

    def alter(change):
        def handle(route):
            change(body := route.fetch().json())
            route.fulfill(json=body)

        return handle

    job = client.submit("board-slow", shards=8, deadline_s=600)
    page.route("**/v1/jobs/board-slow", alter(lambda job: job["progress"].update(slow_workers=["w-slow"])))
    page.route("**/v1/cluster", alter(lambda view: view["reducers"][-1].update(live=False)))
    sign_in(page, cluster)
    expect(region(page, "Slow and suspect workers")).to_contain_text("w-slowslowboard-slow")
    expect(region(page, "Nodes").get_by_role("row").last).to_contain_text("down")
    expect(page.locator("#health")).to_have_text("2 of 3 nodes healthy")
    page.unroute_all(behavior="wait")
    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_contain_text("Out of date")
    page.context.set_offline(False)
    expect(page.get_by_role("alert")).to_be_hidden()
    job.cancel()


def test_a_refresh_keeps_focus_selection_and_sideways_scroll(page, cluster, client, name):
    job = client.submit(name, shards=8, deadline_s=600)
    page.set_viewport_size({"width": 650, "height": 600})
    sign_in(page, cluster)
    row = region(page, "Jobs").get_by_role("row").filter(has=page.get_by_role("link", name=name, exact=True))
    row.get_by_role("link").focus()
    row.evaluate("row => getSelection().selectAllChildren(row.querySelector('a'))")
    scroller = region(page, "Jobs").locator(".scroll")
    scroller.evaluate("box => box.scrollLeft = 15")
    assert scroller.evaluate("box => box.scrollLeft") == 15
    client.submit(f"{name}-newer", shards=8, deadline_s=600)
    with client.reporter() as reporter:
        reporter.report_many(job.id, [0, 5], 0.5, 80, 20)
    expect(row).to_contain_text("25%")
    expect(region(page, "Jobs")).to_contain_text(f"{name}-newer")
    expect(row.get_by_role("link")).to_be_focused()
    assert page.evaluate("getSelection().toString()") == name
    assert scroller.evaluate("box => box.scrollLeft") == 15


def test_every_missing_shard_failure_and_flagged_report_can_be_reached(page, cluster, client, name):
    job = client.submit(name, shards=6000, deadline_s=600, min_coverage=0.9, close="manual")
    missing, greedy = np.arange(0, 600, 4), np.arange(2001, 2900, 6)
    shards = np.setdiff1d(np.arange(6000), missing)
    with client.reporter("w") as reporter:
        for shard in missing:
            reporter.fail(name, shard, f"reason {shard}.")
        estimates = np.random.default_rng(0).normal(0.3, 0.1, len(shards))
        reporter.report_many(name, shards, estimates, np.where(np.isin(shards, greedy), 1e9, 100), 20)
    job.close(expect=shards)
    flagged = set().union(*job.result(60).flags.values())
    assert len(flagged) >= len(greedy) > 100
    sign_in(page, cluster, f"jobs/{name}")
    region(page, "Shards").get_by_role("button", name="Show the other 90").click()
    expect(region(page, "Shards")).to_contain_text("592, 596")
    region(page, "Flagged reports").get_by_role("button").click()
    expect(region(page, "Flagged reports").locator("tbody tr")).to_have_count(len(flagged))
    failures = region(page, "Failures")
    failures.get_by_role("button", name="Show the other").click()
    expect(failures.locator("tbody tr")).to_have_count(len(missing))
    expect(failures.get_by_role("button")).to_have_count(0)
    page.get_by_label("Shard", exact=True).fill("596")
    page.keyboard.press("Enter")
    expect(region(page, "Shards").get_by_role("status")).to_have_text(job.explain(596).text)


def share_a_spot(client, name, liar="liar"):
    """A liar says 0.75 for forty shards, and one honest worker's lucky shard says the same, earlier."""
    job = client.submit(name, shards=1000, deadline_s=600, assignment="random", labels={"model": "m" * 90})
    estimates = np.random.default_rng(0).normal(0.3, 0.1, 960)
    estimates[0] = 0.75
    for at in range(40):
        with client.reporter(f"w{at}") as reporter:
            reporter.report_many(name, range(at, 960, 40), estimates[at::40], 100, 20)
    with client.reporter(liar) as reporter:
        reporter.report_many(name, range(960, 1000), 0.75, 100, 20)
    assert job.result(60).suspect_workers == [liar]


def test_a_mark_names_each_worker_on_its_spot_and_can_be_read_by_keyboard(page, cluster, client, name):
    share_a_spot(client, name)
    sign_in(page, cluster, f"jobs/{name}")
    page.get_by_role("application").focus()
    readout = page.locator(".readout")
    for _ in range(100):
        page.keyboard.press("ArrowRight")
        if "estimate 0.75," in readout.inner_text():
            break
    first, second = readout.inner_text().splitlines()
    assert "from liar" in first and "39 more" in first and "as claimed" not in first
    assert second.startswith("Shard 0 from w0,")


def test_a_phone_reads_marks_by_touch_and_every_page_fits(browser, cluster, client, name):
    job, liar = f"{name}-{'long' * 20}", "worker-" * 18
    share_a_spot(client, job, liar)
    with strict_page(browser, cluster, **PHONE) as page:
        sign_in(page, cluster, f"jobs/{job}")
        page.get_by_role("application").scroll_into_view_if_needed()
        box = page.locator("svg[role=application] .mark.clipped").bounding_box()
        page.touchscreen.tap(box["x"] + box["width"] - 8, box["y"] + box["height"] / 2)
        expect(page.locator(".readout")).to_contain_text(f"from {liar}")
        assert page.get_by_role("application").locator("text").first.bounding_box()["height"] >= 12
        for path, title in [(f"jobs/{job}", "Suspect workers"), ("", "Slow and suspect workers")]:
            page.goto(f"{cluster.urls[0]}/#/{path}")
            expect(region(page, title)).to_contain_text(liar)
            cut_off = (
                "all => all.filter(one => one.clientWidth && one.scrollWidth > one.clientWidth + 1).length"
            )
            assert page.locator("html, .card, .scroll, td, .badge").evaluate_all(cut_off) == 0
            assert page.evaluate("innerWidth") == PHONE["viewport"]["width"]


def test_a_job_that_waits_for_a_worker_says_so(page, cluster, client, name):
    job = client.submit(name, shards=8, deadline_s=600, task="nobody:runs")
    sign_in(page, cluster)
    expect(region(page, "Jobs").get_by_role("row").filter(has_text=name)).to_contain_text("No worker runs")
    page.get_by_role("link", name=name).click()
    expect(region(page, "Waiting")).to_contain_text("clippool worker --task nobody:runs")
    job.cancel()
    expect(region(page, "Waiting")).to_have_count(0)


def test_jobs_are_found_by_name_label_and_status_with_a_labels_results_over_time(page, cluster, client, name):
    for number in range(3):
        job = client.submit(f"{name}-night{number}", shards=20, deadline_s=600, labels={"model": name})
        with client.reporter() as reporter:
            reporter.report_many(job.id, range(20), np.linspace(0.1, 0.3, 20) + number / 10, 80, 20)
        job.result(60)
    client.submit(f"{name}-open", shards=20, deadline_s=600, labels={"model": "another"})
    sign_in(page, cluster)
    rows = region(page, "Jobs").locator("tbody tr")
    page.get_by_label("Part of an id").fill(name[5:])
    page.keyboard.press("Enter")
    expect(rows).to_have_count(4)
    page.get_by_label("Accepted").select_option("Last 24 hours")
    page.get_by_label("Status").select_option("running")
    expect(rows).to_have_count(1)
    page.reload()
    expect(rows).to_contain_text([f"{name}-open"])
    page.get_by_label("Status").select_option("cancelled")
    expect(region(page, "Jobs")).to_contain_text("None matches")
    page.get_by_label("Status").select_option("final")
    page.get_by_role("link", name=f"model={name}").first.click()
    marks = region(page, "Results over time").get_by_role("link")
    expect(marks).to_have_count(3)
    heights = [mark.bounding_box()["y"] for mark in marks.all()]
    assert heights == sorted(heights, reverse=True)
    marks.last.locator("circle").click()
    expect(page.get_by_role("heading", level=1).last).to_contain_text(f"{name}-night2")


def test_groups_and_metrics_show_while_a_job_runs_and_after(page, cluster, client, name):
    groups, metrics = (
        {"easy": range(30), MARKUP: range(30, 60)},
        {"pass": {"value_range": [0, 1]}, "cost": {}},
    )
    job = client.submit(name, shards=60, deadline_s=600, groups=groups, metrics=metrics)
    rng = np.random.default_rng(0)

    def report(shards):
        with client.reporter() as reporter:
            for shard in shards:
                rate = 0.8 if shard < 30 else 0.2
                rollouts = [{"pass": rng.random() < rate, "cost": rng.gamma(9, 5)} for _ in range(20)]
                reporter.report_scores(name, shard, rollouts)

    report(range(40))
    sign_in(page, cluster, f"jobs/{name}")
    expect(region(page, "Provisional")).to_contain_text("This is no result")
    expect(region(page, "Groups, provisional")).to_contain_text(MARKUP)
    expect(region(page, "Estimate")).to_contain_text("Not yet")
    report(range(40, 60))
    result = job.result(60)
    expect(region(page, "Metrics")).to_contain_text(f"cost{result.metrics['cost'].estimate:.2f}")
    expect(region(page, "Provisional")).to_have_count(0)
    expect(region(page, "Groups")).to_contain_text(f"easy{result.by_group['easy'].estimate:.3f}")
    page.get_by_role("button", name="cost").click()
    expect(region(page, "Groups")).to_contain_text(
        f"easy{result.metrics['cost'].by_group['easy'].estimate:.2f}"
    )
    assert page.locator("main img, td b").count() == 0


def test_a_doubtful_result_shows_both_readings(page, cluster, client, name):
    job = client.submit(name, shards=1000, deadline_s=600, value_range=(0, 1))
    rng = np.random.default_rng(0)
    for worker in range(50):
        with client.reporter(f"w{worker}") as reporter:
            for shard in range(worker, 1000, 50):
                reporter.report_scores(name, shard, rng.random(20) < (0.1 if worker % 10 == 3 else 0.8))
    result = job.result(60)
    sign_in(page, cluster, f"jobs/{name}")
    expect(region(page, "Other reading")).to_contain_text(f"{result.other_reading:.3f}"[:4])
    expect(region(page, "Why the interval is wide")).to_contain_text("The interval holds both")
    expect(region(page, "Funnel plot")).to_contain_text(f"{len(result.flags['undecided'])} undecided")


def test_a_result_shows_its_stand_ins_and_that_no_range_bounds_them(page, cluster, client, name):
    job = client.submit(name, shards=50, deadline_s=600)
    with client.reporter("w") as reporter:
        for shard in range(50):
            reporter.report_scores(name, shard, [200 + shard, 201 + shard], attempt=int(shard < 10))
    job.result(60)
    sign_in(page, cluster, f"jobs/{name}")
    expect(region(page, "Stand-ins")).to_contain_text("20For lost draws: 20 retried")
    expect(region(page, "Why the interval is wide")).to_contain_text("Reruns stand in for lost draws")
    expect(region(page, "Why the interval is wide")).to_contain_text("they have no bound")


def test_every_cause_of_doubt_has_its_sentence(cluster, fetch):
    script = fetch(f"{cluster.urls[0]}/assets/figures.js")[2].decode()
    assert [cause for cause in get_args(DoubtCause) if f"\n  {cause}:" not in script] == []


def test_a_workers_standing_shows(page, cluster, client, name):
    client.ban(worker := f"{name} {MARKUP}")
    try:
        sign_in(page, cluster)
        expect(region(page, "Slow and suspect workers")).to_contain_text(f"{worker}banned")
        page.get_by_role("link", name="Workers").click()
        row = region(page, "Workers").get_by_role("row").filter(has_text=name)
        expect(row).to_contain_text(f"{worker}banned")
    finally:
        client.clear(worker)
    expect(row.filter(has_text="banned")).to_have_count(0)


def test_the_page_has_a_strict_policy_and_serves_only_its_own_files(cluster, fetch):
    policy = fetch(cluster.urls[0] + "/")[1]["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy
    for name in ("__init__.py", "..%2Fmain.py"):
        assert fetch(f"{cluster.urls[0]}/assets/{name}")[0] == 404
