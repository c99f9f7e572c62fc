"""The dashboard names no false winner, follows changes, and works by phone and keyboard."""

from contextlib import closing
from itertools import product

import msgspec
import numpy as np
import pytest
from playwright.sync_api import expect

import clippool
from clippool.model.fleet import WorkerList, WorkerStatus
from tests.commands import run
from tests.monitoring.browsing import PHONE, needs_chromium, region, sign_in, strict_page
from tests.promises.test_teams import make_token

pytestmark = [pytest.mark.integration, needs_chromium]

BARRED = "Counted a worker who is now banned or convicted"


def score(client, job_id, level, worker="w", **labels):
    job = client.submit(job_id, shards=30, deadline_s=600, labels=labels)
    report(client, job, level, worker)
    return job


def report(client, job, level, worker):
    with client.reporter(worker) as reporter:
        scores = np.random.default_rng(round(100 * level)).normal(level, 0.01, 30)
        reporter.report_many(job.id, range(30), scores, 1e4, 20)
    job.result(60)


def leaders(page):
    return region(page, "The best on each").locator("[data-label=Leader]")


def test_jobs_meet_only_on_the_same_benchmark(page, cluster, client, name):
    for model, gain, benchmarks in ("good", 0.15, ["easy", "hard"]), ("poor", 0, ["hard", "easy"]):
        for benchmark, seed in product(benchmarks, "012"):
            level, labels = gain + 0.5 * (benchmark == "easy"), {"benchmark": benchmark, "seed": seed}
            score(client, f"{name}-{model}-{benchmark}-{seed}", level, model=model, **labels)
    sign_in(page, cluster, f"rank?search={name}")
    expect(leaders(page)).to_contain_text(["good"] * 2)
    page.get_by_label("Split by").select_option("seed")
    page.get_by_role("button", name="Rank", exact=True).click()
    expect(leaders(page)).to_have_text(["good"] * 6)
    page.goto(f"{cluster.urls[0]}/#/rank?search={name}&columns=seed")
    expect(page.get_by_text("differ in benchmark")).to_be_visible()
    expect(leaders(page)).to_have_text([""] * 3)


def test_a_model_does_not_lead_by_a_benchmark_that_its_rival_never_ran(page, cluster, client, name):
    for model, benchmark, level in ("good", "hard", 0.3), ("poor", "hard", 0.1), ("poor", "easy", 0.7):
        score(client, f"{name}-{model}-{benchmark}", level, model=model, benchmark=benchmark)
    sign_in(page, cluster, f"rank?search={name}")
    expect(leaders(page)).to_have_text(["poor", "good"])
    expect(region(page, "The best on each").locator(".badge")).to_have_text(["no rival", "real"])


@pytest.mark.parametrize(
    ("label", "query", "seeds"),
    [("benchmark", "&columns=benchmark&split=seed", "01"), ("suite", "&columns=suite", "0")],
)
def test_an_incidental_label_does_not_part_rivals(page, cluster, client, name, label, query, seeds):
    for (model, level), on, seed in product([("good", 0.8), ("poor", 0.3), ("bad", 0.1)], "xy", seeds):
        labels = {label: on, "seed": seed, "day": "mon" if (model == "good") == (on == "x") else "tue"}
        score(client, f"{name}-{model}-{on}-{seed}", level, model=model, **labels)
    sign_in(page, cluster, f"rank?search={name}{query}")
    expect(leaders(page)).to_have_text(["good"] * 2 * len(seeds))


def test_one_benchmarks_seeds_do_not_leave_out_another(page, cluster, client, name):
    runs = [{"benchmark": "x", "seed": "0"}, {"benchmark": "x", "seed": "1"}, {"benchmark": "y"}]
    for (model, level), (at, labels) in product([("good", 0.8), ("poor", 0.3)], enumerate(runs)):
        score(client, f"{name}-{model}-{at}", level, model=model, **labels)
    sign_in(page, cluster, f"rank?search={name}&columns=benchmark&split=seed")
    expect(region(page, "The best on each").locator("[data-label=On]")).to_contain_text(
        ["x, 0", "x, 1", "y, no seed"]
    )
    expect(leaders(page)).to_have_text(["good"] * 3)


def test_models_that_each_ran_one_benchmark_meet_only_there(page, cluster, client, name):
    for model, benchmark, level in ("good", "hard", 0.3), ("mid", "hard", 0.2), ("poor", "easy", 0.7):
        score(client, f"{name}-{model}", level, model=model, benchmark=benchmark)
    sign_in(page, cluster, f"rank?search={name}")
    expect(region(page, "The best on each").locator(".badge")).to_have_text(["no rival", "real"])


@pytest.mark.parametrize(
    ("runs", "best"),
    [
        (
            [("good", "hard", 0.3, "mon"), ("mid", "hard", 0.2, "mon"), ("poor", "easy", 0.7, "mon")],
            "poor good",
        ),
        ([("good", "hard", 0.3, "mon"), ("poor", "easy", 0.7, "mon")], "poor good"),
        (
            [
                (model, suite, level, "mon" if (model == "good") == (suite == "x") else "tue")
                for model, level in [("good", 0.8), ("poor", 0.3), ("bad", 0.1)]
                for suite in "xy"
            ],
            "good good",
        ),
    ],
    ids=["one benchmark each", "one model each", "two days"],
)
def test_no_leader_is_named_until_the_benchmarks_label_is_known(page, cluster, client, name, runs, best):
    for model, suite, level, day in runs:
        score(client, f"{name}-{model}-{suite}", level, model=model, suite=suite, day=day)
    sign_in(page, cluster, f"rank?search={name}")
    for _ in range(2):  # asking again is no choice
        expect(page.get_by_text("may be of different benchmarks")).to_be_visible()
        assert set(leaders(page).all_inner_texts()) == {""}
        page.get_by_role("button", name="Rank", exact=True).click()
    page.get_by_label("Columns").select_option("suite")
    page.get_by_role("button", name="Rank", exact=True).click()
    expect(leaders(page)).to_have_text(best.split())


@pytest.mark.parametrize("rows", ["model", "agent"])
def test_jobs_that_differ_only_in_their_row_have_a_leader(page, cluster, client, name, rows):
    for model, level in ("good", 0.8), ("poor", 0.3):
        score(client, f"{name}-{model}", level, suite="x", **{rows: model})
    sign_in(page, cluster, f"rank?search={name}")
    expect(leaders(page)).to_contain_text(["good"])


def test_an_incomplete_job_is_named_as_left_out(page, cluster, client, name):
    best = client.submit(f"{name}-best", shards=30, deadline_s=1)
    for level in 0.1, 0.3:
        score(client, f"{name}-{level}", level)
    best.wait(60)
    sign_in(page, cluster, f"rank?search={name}")
    expect(region(page, "Left out").locator("td")).to_have_text([best.id, "It is incomplete."])


def test_a_ban_shows_on_every_page_until_a_redo_replaces_the_job(page, cluster, client, name):
    tainted, sound = score(client, f"{name}-a", 0.9, name), score(client, f"{name}-b", 0.5)
    client.ban(name)
    try:
        for at, path in enumerate(
            [f"compare?a={tainted.id}&b={sound.id}", f"?search={name}", f"rank?search={name}"]
        ):
            sign_in(page, cluster, path)
            expect(page.get_by_text("needs a redo") if at == 1 else region(page, BARRED)).to_have_count(1)
            page.get_by_role("button", name="Sign out").click()
        report(client, client.submit(f"{name}-a.redo", from_job=tainted.id, without_workers=[name]), 0.1, "w")
        sign_in(page, cluster, f"rank?search={name}")
        expect(leaders(page)).to_have_text([sound.id])
        page.goto(f"{cluster.urls[0]}/#/?search={name}")
        expect(page.get_by_text("replaced")).to_have_count(1)
        expect(page.get_by_text("needs a redo")).to_have_count(0)
    finally:
        client.clear(name)


def test_each_column_has_its_own_direction_and_metric(page, cluster, client, name):
    for (model, gain), (benchmark, metric) in product(
        [("good", 1), ("poor", -1)], [("quiz", "pass"), ("speed", "ms")]
    ):
        labels = {"model": model, "benchmark": benchmark, "sweep": name}
        job = client.submit(
            f"{name}-{model}-{benchmark}", shards=30, deadline_s=600, labels=labels, metrics={metric: {}}
        )
        with client.reporter() as reporter:
            for shard in range(30):
                value = 5 + gain * (1 if metric == "pass" else -1) * (1 + shard / 100)
                reporter.report(job.id, shard, metrics={metric: (value, 100, 20)})
        job.result(60)
    sign_in(page, cluster, f"rank?search={name}")
    titles = region(page, "The best on each").locator("[data-label=On]")
    expect(titles).to_have_text(["quiz (pass, highest first)", "speed (ms, highest first)"])
    page.get_by_label("Lowest first in speed").check()
    page.get_by_role("button", name="Rank", exact=True).press("Enter")
    expect(leaders(page)).to_have_text(["good", "good"])
    expect(page.locator("main")).to_be_focused()
    page.goto(f"{cluster.urls[0]}/#/rank?search={name}&metric=pass")
    expect(titles).to_have_text(["quiz (pass, highest first)"])
    expect(page.locator(".warning")).to_contain_text("speed")
    command = "rank", "--label", f"sweep={name}", "--within", "benchmark"
    out = run(*command, "--lower-in", "speed", env=cluster.env())[1]
    assert "good-quiz is best (highest first)" in out and "good-speed is best (lowest first)" in out
    code, out, error = run(*command, "--metric", "pass", env=cluster.env())
    assert (code, "good-quiz is best" in out, "speed" in error) == (0, True, True)


def test_open_pages_follow_labels_and_deletions(page, cluster, client, name):
    high, low = (
        score(client, f"{name}-{model}", level, model=model) for model, level in [("a", 0.9), ("b", 0.1)]
    )
    sign_in(page, cluster, f"rank?search={name}")
    expect(leaders(page)).to_have_text(["a"])
    high.label({"model": "c"})
    expect(leaders(page)).to_have_text(["c"])
    page.goto(f"{cluster.urls[0]}/#/compare?a={high.id}&b={low.id}")
    expect(region(page, "B minus A")).to_be_visible()
    low.delete()
    expect(region(page, "No answer")).to_contain_text("deleted")
    page.goto(f"{cluster.urls[0]}/#/jobs/{high.id}")
    expect(region(page, "Shards")).to_be_visible()
    high.label({"model": "renamed"})
    expect(page.locator("main")).to_contain_text("renamed")
    high.delete()
    expect(page.locator("#problem")).to_contain_text("deleted")
    expect(page.locator("main")).to_be_empty()


def test_an_open_page_follows_its_jobs_sharing(page, cluster, name):
    owner, reader = make_token(cluster, "board-owner"), make_token(cluster, "board-guest")
    with closing(clippool.Client(cluster.urls, owner)) as client:
        (job := score(client, name, 0.5)).share("board-guest")
        sign_in(page, cluster, f"jobs/{name}", reader)
        for change, count in (job.unshare, 1), (job.share, 0), (job.unshare, 1):
            expect(region(page, "Shards")).to_have_count(count)
            change("board-guest")


def test_a_worker_of_two_tasks_counts_once(page, cluster):
    worker = {"name": "twice", "standing": "banned", "live": True, "slots": 1}
    listed = WorkerList([WorkerStatus(**worker, task=task) for task in ("a:run", "b:run")])
    page.route("**/v1/workers", lambda route: route.fulfill(json=msgspec.to_builtins(listed)))
    sign_in(page, cluster)
    expect(region(page, "Slow and suspect workers").get_by_text("twice")).to_have_count(1)
    page.get_by_role("link", name="Workers", exact=True).click()
    expect(region(page, "Workers")).to_contain_text("1 worker live")


def test_a_phone_offers_to_rank_jobs_that_are_on_a_later_page(browser, cluster, client, name):
    for level in 0.1, 0.3:
        score(client, f"{name}-{level}", level)
    for at in range(25):
        client.submit(f"{name}-{at}", shards=1, deadline_s=600).cancel()
    with strict_page(browser, cluster, **PHONE) as page:
        sign_in(page, cluster, f"?search={name}")
        page.get_by_role("link", name="Rank these jobs").click()
        expect(leaders(page)).to_have_text([f"{name}-0.3"])


COLOURS = """kind => {
  const badge = Object.assign(document.createElement("span"), { className: `badge ${kind}` });
  document.body.append(badge);
  const [own, page] = [badge, document.body].map((one) => getComputedStyle(one));
  const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  return [page.backgroundColor, own.backgroundColor, own.color].map((colour) => {
    canvas.fillStyle = colour;
    canvas.fillRect(0, 0, 1, 1);
    return [...canvas.getImageData(0, 0, 1, 1).data].slice(0, 3);
  }).slice(1);
}"""


@pytest.mark.parametrize("scheme", ["light", "dark"])
def test_every_badge_has_the_contrast_that_small_text_needs(page, cluster, scheme):
    page.emulate_media(color_scheme=scheme)
    page.goto(cluster.urls[0])
    for kind in "", "running", "good", "warn", "bad":
        colours = np.array(page.evaluate(COLOURS, kind)) / 255
        linear = np.where(colours <= 0.04045, colours / 12.92, ((colours + 0.055) / 1.055) ** 2.4)
        dark, light = sorted(linear @ [0.2126, 0.7152, 0.0722] + 0.05)
        assert light / dark >= 4.5, kind


def test_a_pending_benchmark_and_a_job_that_was_cut_short_are_marked(page, cluster, client, name):
    score(client, f"{name}-good", 0.8, model="good", benchmark="x")
    client.submit(f"{name}-later", shards=30, deadline_s=600, labels={"model": "good", "benchmark": "y"})
    labels = {"model": "poor", "benchmark": "x"}
    short = client.submit(f"{name}-poor", shards=30, min_coverage=0.5, deadline_s=600, labels=labels)
    with client.reporter("w") as reporter:
        reporter.report_many(short.id, range(18), np.linspace(0.2, 0.3, 18), 1e4, 20)
    short.close()
    short.result(60)
    sign_in(page, cluster, f"rank?search={name}")
    expect(page.get_by_text("no job of theirs is final yet: y")).to_be_visible()
    expect(region(page, "The best on each").locator("[data-label=On]")).to_have_text(["x (highest first)"])
    expect(region(page, "Ranks").get_by_text("18 of 30 tasks")).to_be_visible()
