"""The page of ranks and `clippool rank --label` choose, split and judge a sweep's jobs alike."""

import json
from itertools import product

import pytest
from playwright.sync_api import expect

import clippool
from tests.commands import run
from tests.monitoring.browsing import needs_chromium, region, sign_in
from tests.monitoring.test_dashboard_winners import leaders, score
from tests.promises.test_teams import make_token

pytestmark = [pytest.mark.integration, needs_chromium]


def command(cluster, sweep, *options):
    code, out, error = run("rank", "--label", f"sweep={sweep}", *options, env=cluster.env())
    assert code == 0, error
    return out


def verdicts(page):
    return region(page, "The best on each").locator(".badge")


def test_a_rerun_on_another_day_makes_no_more_columns(page, cluster, client, name, fetch):
    for model, benchmark in product(range(4), "xy"):
        labels = {
            "model": f"m{model}",
            "benchmark": benchmark,
            "date": "ab"[(model + (benchmark == "x")) % 2],
        }
        score(client, f"{name}-{model}-{benchmark}", model / 10, sweep=name, **labels)
    score(client, f"{name}-again", 0.11, sweep=name, model="m1", benchmark="x", date="b")
    sign_in(page, cluster, f"rank?label=sweep%3D{name}")
    expect(leaders(page)).to_have_text(["m3", "m3"])
    expect(verdicts(page)).to_have_text(["real", "real"])
    served = fetch(f"{cluster.urls[0]}/v1/rank?label=sweep%3D{name}", cluster.token, "POST", b"{}")[2]
    for options in (), ("--within", "benchmark"):
        assert json.loads(command(cluster, name, "--json", *options)) == json.loads(served)


@pytest.mark.parametrize("rival", ["a rerun", "another team"])
def test_a_later_job_with_the_same_labels_hides_no_job(page, cluster, client, name, rival):
    for model, level in ("good", 0.8), ("poor", 0.5):
        score(client, f"{name}-{model}", level, sweep=name, model=model)
    token = make_token(cluster, "sweeps-blue") if rival == "another team" else cluster.token
    with clippool.Client(cluster.urls, token) as other:
        score(other, f"{name}-later", 0.1, sweep=name, model="good")
    sign_in(page, cluster, f"rank?label=sweep%3D{name}", cluster.token)
    expect(leaders(page)).to_contain_text(["good"])
    assert f"{name}-good is best" in command(cluster, name)
    rows = region(page, "Ranks").locator("tbody tr")
    if rival == "a rerun":
        expect(leaders(page)).to_have_text([f"good ({name}-good)"])
        expect(rows.filter(has_text=f"{name}-later").locator(".badge")).to_have_text(["#1", "#3"])
    else:
        expect(rows.filter(has_text="good of sweeps-blue").locator(".badge")).to_have_text(["#3"])


def test_a_columns_direction_outlasts_a_narrower_search(page, cluster, client, name):
    for (model, level), benchmark in product([("high", 0.8), ("low", 0.3)], ["latency", "quiz"]):
        score(client, f"{name}-{model}-{benchmark}", level, sweep=name, model=model, benchmark=benchmark)
    sign_in(page, cluster, f"rank?label=sweep%3D{name}")
    page.get_by_label("Lowest first in latency").check()
    page.get_by_role("button", name="Rank", exact=True).click()
    expect(leaders(page)).to_have_text(["low", "high"])
    for benchmark, leader in ("latency", "low"), ("quiz", "high"):
        page.get_by_label("Label", exact=True).nth(1).fill(f"benchmark={benchmark}")
        page.keyboard.press("Enter")
        expect(leaders(page)).to_have_text([leader])
    page.goto(page.url.replace("quiz", "latency").replace("columns=benchmark", "columns="))
    expect(leaders(page)).to_have_text(["low"])
    assert "low-latency is best" in command(
        cluster, name, "--label", "benchmark=latency", "--lower-in", "latency"
    )


def test_an_incomplete_rival_shows_in_its_cell_and_leaves_the_lead_unproven(page, cluster, client, name):
    labels = {"sweep": name, "model": "late", "benchmark": "x"}
    late = client.submit(f"{name}-late", shards=30, deadline_s=1, labels=labels)
    for (model, level), benchmark in product([("good", 0.8), ("poor", 0.3)], "xy"):
        score(client, f"{name}-{model}-{benchmark}", level, sweep=name, model=model, benchmark=benchmark)
    late.wait(60)
    sign_in(page, cluster, f"rank?label=sweep%3D{name}")
    expect(verdicts(page)).to_have_text(["unproven", "real"])
    row = region(page, "Ranks").locator("tbody tr").filter(has_text="late")
    expect(row.locator("td")).to_have_text(["late", "incomplete", "no job"])
    assert f"good-x leads the final jobs, but {late.id} is incomplete" in command(cluster, name)
