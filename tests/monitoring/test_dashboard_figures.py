"""The dashboard shows no wrong or silently old figure."""

import json
import re

import pytest
from playwright.sync_api import expect

import clippool
from tests.monitoring.browsing import needs_chromium, region, sign_in
from tests.plain_http import Api

pytestmark = needs_chromium
PEEKS, TOO_BUSY = "**/peek", {"status": 429, "json": {"detail": "too many reads wait"}}


def send(client, job, shards, estimate, worker="w", precision=400):
    with client.reporter(worker) as reporter:
        for shard in shards:
            reporter.report(job.id, shard, estimate(shard) if callable(estimate) else estimate, precision, 20)


def held_with_honest_reports(client, name):
    job = client.submit(name, shards=220, deadline_s=3600, close="hold", assignment="random")
    for worker in range(20):
        send(client, job, range(worker, 200, 20), lambda shard: 0.45 + shard % 11 / 100, f"w{worker}")
    return job


def final(client, name, estimates, precision=400, **spec):
    job = client.submit(name, **{"shards": len(estimates), "deadline_s": 3600, "close": "manual"} | spec)
    send(client, job, range(len(estimates)), estimates.__getitem__, precision=precision)
    job.close()
    return job.result(timeout=60)


def test_a_look_that_fails_is_shown_with_its_age_and_keeps_the_suspects(page, cluster, client, name):
    send(client, held_with_honest_reports(client, name), range(200, 210), 50, "liar")
    sign_in(page, cluster, f"jobs/{name}")
    suspects = region(page, "Slow and suspect workers")
    expect(suspects).to_contain_text("liar")
    page.route(PEEKS, lambda route: route.fulfill(**TOO_BUSY))
    expect(page.get_by_text(re.compile(r"too many reads wait.*from \d+ s ago"))).to_be_visible()
    expect(suspects).to_contain_text("liar")
    page.unroute(PEEKS)
    expect(page.get_by_text("too many reads wait")).to_have_count(0)


def test_a_slow_look_is_soon_followed_by_another(page, cluster, client, name):
    job, parked = held_with_honest_reports(client, name), []
    page.route(PEEKS, lambda route: parked.append((route, route.fetch())), times=1)
    sign_in(page, cluster, f"jobs/{name}")
    suspects = region(page, "Slow and suspect workers")
    expect(suspects).to_contain_text("Not known yet.")
    page.wait_for_timeout(4000)  # the fault itself: fifty times this is longer than the test waits
    parked[0][0].fulfill(response=parked[0][1])
    expect(suspects).to_contain_text("None.")
    send(client, job, range(200, 210), 50, "liar")
    expect(suspects).to_contain_text("liar")


def test_the_overview_drops_a_closed_job_and_tells_of_failed_looks(page, cluster, client, name):
    send(client, job := held_with_honest_reports(client, name), range(200, 210), 50, f"liar-{name}")
    sign_in(page, cluster)
    suspects = region(page, "Slow and suspect workers")
    expect(suspects).to_contain_text("suspect so far")
    page.route(PEEKS, lambda route: route.fulfill(**TOO_BUSY))
    expect(suspects).to_contain_text(re.compile(r"The last look at \d+ running jobs? failed"))
    job.cancel()
    expect(suspects.get_by_role("row", name=re.compile(f"liar-{name} suspect so far"))).to_have_count(0)


@pytest.mark.parametrize("estimates", [(-1.2e6, -1.44e6), (1.21e7, 1.2e7)])
def test_no_label_of_an_axis_is_cut(page, cluster, client, name, estimates):
    for at, estimate in enumerate(estimates):
        final(client, f"{name}-{at}", [estimate, estimate + 100], labels={"plot": name})
    for path, title in (f"?label=plot%3D{name}", "Results over time"), (f"jobs/{name}-0", "Funnel plot"):
        sign_in(page, cluster, path) if title.startswith("Results") else page.goto(
            f"{cluster.urls[0]}/#/{path}"
        )
        expect(labels := region(page, title).locator("text")).not_to_have_count(0)
        script = """labels => labels.filter((label) => {
            const [own, plot] = [label, label.ownerSVGElement].map((one) => one.getBoundingClientRect());
            return /\\d/.test(label.textContent) && (own.left < plot.left - 1 || own.right > plot.right + 1);
        }).map((label) => label.textContent)"""
        assert labels.evaluate_all(script) == []


def test_the_list_has_the_digits_that_matter(page, cluster, client, name):
    wide = {"shards": 200, "value_range": (0, 10_000)}
    final(client, f"{name}-wide", [0.4 + shard % 5 / 100 for shard in range(197)], **wide)
    final(client, f"{name}-narrow", [0.99999991 + shard % 2 * 1.5e-8 for shard in range(400)], precision=1e16)
    sign_in(page, cluster, f"?search={name}")
    expect(page.get_by_role("row", name=f"{name}-wide").get_by_role("cell").nth(4)).to_contain_text("0.4198")
    narrow = page.get_by_role("row", name=f"{name}-narrow").get_by_role("cell").nth(5)
    expect(narrow).to_have_text(re.compile(r"0\.99999991\d+ to 0\.99999991\d+"))


def test_named_metrics_show_conflicts_and_only_their_own_reports(page, cluster, client, name):
    metrics = {"pass": {}, "constructor": {}}
    job = client.submit(name, shards=20, deadline_s=3600, close="hold", min_coverage=0.5, metrics=metrics)
    for attempt, shards in enumerate([range(20), range(10)]):
        with client.reporter("w") as reporter:
            for shard in shards:
                scores = [
                    {"pass": (n + attempt) % 3} | ({"constructor": n} if shard < 12 else {}) for n in range(4)
                ]
                reporter.report_scores(name, shard, scores, attempt=attempt)
    job.close()
    job.result(timeout=60)
    sign_in(page, cluster, f"jobs/{name}")
    expect(region(page, "Flagged reports").get_by_text("conflicting")).to_have_count(10)
    page.get_by_role("button", name="constructor").click()
    expect(region(page, "Funnel plot")).to_contain_text("12 as claimed")


def test_a_running_jobs_coverage_is_the_one_that_decides(page, cluster, client, name):
    client.submit(name, shards=4, deadline_s=3600, metrics={"pass": {}, "cost": {}})
    with client.reporter("w") as reporter:
        for shard in range(4):
            reporter.report_scores(name, shard, [{"pass": 1, "cost": 2}, *[{"pass": 0}] * 3])
    for at in range(21):
        client.submit(f"{name}-{at}", shards=1, deadline_s=3600).cancel()
    page.route(PEEKS, lambda route: route.fulfill(**TOO_BUSY))
    sign_in(page, cluster, f"?search={name}")
    link = page.get_by_role("link", name=name, exact=True)
    expect(page.get_by_role("row").filter(has=link).get_by_role("cell").nth(2)).to_have_text("25%")
    link.click()
    expect(region(page, "Coverage")).to_contain_text("25%")


def test_a_number_finds_the_shard_of_that_name_and_that_of_that_id(page, cluster, client, name):
    client.submit(name, shards=4, deadline_s=3600, shard_names=["3", "4", "1001", "0"])
    sign_in(page, cluster, f"jobs/{name}")
    for typed, found in (
        ("3", r"Shard 0 \('3'\).*\s+Shard 3 \('0'\)"),
        ("1001", r"^Shard 2 \('1001'\)[^\n]*$"),
    ):
        page.get_by_label("Shard", exact=True).fill(typed)
        page.get_by_role("button", name="Explain").click()
        expect(region(page, "Shards").get_by_role("status")).to_have_text(re.compile(found))


def test_the_banner_of_a_silent_node_stays_on_the_way_back(page, cluster, client, name):
    client.submit(name, shards=4, deadline_s=3600)
    sign_in(page, cluster)
    page.get_by_role("link", name=name, exact=True).click()
    expect(region(page, "Shards")).to_be_visible()
    page.route("**/v1/**", lambda _: None)
    expect(page.locator("#problem")).to_contain_text("Out of date")
    script = """() => new Promise((done) => {
        addEventListener("hashchange", () => done(document.body.innerText));
        history.back();
    })"""
    shown = page.evaluate(script)
    assert "Out of date" in shown and "healthy" not in shown


def test_void_shards_and_a_held_job_with_enough(page, cluster, client, name):
    job = client.submit(name, shards=10, deadline_s=3600, close="hold")
    send(client, job, range(10), 0.5)
    sign_in(page, cluster, f"jobs/{name}")
    expect(region(page, "Estimate")).to_contain_text("It has the 98% coverage it needs")
    job.redo(shards=[2, 3])
    expect(region(page, "Shards")).to_contain_text("2 void since a redo: 2\N{EN DASH}3")
    expect(region(page, "Shards")).to_contain_text("Generation 1")


def test_a_label_whose_name_has_an_equals_sign_finds_its_job(page, cluster, client, name):
    for job, labels in (name, {"a=b": name}), (f"other-{name}", {"a": f"b={name}"}):
        client.submit(job, shards=1, deadline_s=3600, labels=labels)
    assert [job.id for job in client.jobs(labels={"a=b": name}).jobs] == [name]
    sign_in(page, cluster, f"jobs/{name}")
    page.get_by_role("link", name=f"a=b={name}").click()
    expect(region(page, "Jobs").get_by_role("link", name=name, exact=True)).to_be_visible()
    expect(page.get_by_role("link", name=f"other-{name}")).to_have_count(0)


@pytest.mark.parametrize("job_id", [".", ".."])
def test_an_id_that_no_url_can_hold_is_refused(client, job_id):
    with pytest.raises(clippool.Invalid, match="URL"):
        client.submit(job_id, shards=1, deadline_s=60)


def test_a_page_holds_a_thousand_failures_at_a_time(page, cluster, name):
    job = (api := Api(cluster)).submit(20_000)
    body = api("GET", f"/v1/jobs/{job}").json
    body["progress"]["failures"] = [
        {"shard": at, "attempt": 0, "worker": "w", "error": "no key"} for at in range(20_000)
    ]
    page.route(f"**/v1/jobs/{job}", lambda route: route.fulfill(body=json.dumps(body)))
    sign_in(page, cluster, f"jobs/{job}")
    failures = region(page, "Failures")
    for _ in range(3):
        failures.get_by_role("button", name="more of").click()
    expect(failures.locator("tbody tr")).to_have_count(1000)
    expect(failures.locator("tbody td").first).to_have_text("2010")
    failures.get_by_role("button", name="before these").click()
    expect(failures.locator("tbody td").first).to_have_text("1010")
