"""Open bugs of the dashboard's ranks."""

import pytest
from playwright.sync_api import sync_playwright

from tests.monitoring.browsing import launch, needs_chromium, region, sign_in, strict_page
from tests.monitoring.test_dashboard_winners import score

pytestmark = [pytest.mark.integration, needs_chromium]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the page guesses which label is the benchmark")
@pytest.mark.parametrize(
    "runs",
    [
        [("good", "hard", 0.3, "mon"), ("mid", "hard", 0.2, "mon"), ("poor", "easy", 0.7, "mon")],
        [
            (model, suite, level, "mon" if (model == "good") == (suite == "x") else "tue")
            for model, level in [("good", 0.8), ("poor", 0.3), ("bad", 0.1)]
            for suite in "xy"
        ],
    ],
    ids=["one benchmark each", "two days"],
)
def test_no_false_winner_if_the_benchmarks_label_has_another_name(cluster, client, name, runs):
    for model, suite, level, day in runs:
        score(client, f"{name}-{model}-{suite}", level, model=model, suite=suite, day=day)
    with sync_playwright() as playwright, strict_page(launch(playwright), cluster) as page:
        sign_in(page, cluster, f"rank?search={name}")
        lines = region(page, "The best on each").inner_text().splitlines()
    assert not any({"poor", "real"} <= set(line.split("\t")) for line in lines)
