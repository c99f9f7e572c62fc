"""The search by several labels, and the lines of "Results over time"."""

from itertools import product

import numpy as np
from playwright.sync_api import expect

from tests.monitoring.browsing import needs_chromium, region, sign_in

pytestmark = needs_chromium


def test_a_line_joins_only_one_series_and_the_plot_follows_the_search(page, cluster, client, name):
    for step, (model, level) in product("123", {"big": 0.7, "small": 0.2}.items()):
        labels = {"sweep": name, "model": model, "step": step}
        job = client.submit(f"{name}-{model}-{step}", shards=20, deadline_s=600, labels=labels)
        with client.reporter() as reporter:
            reporter.report_many(job.id, range(20), np.linspace(0, 0.2, 20) + level, 80, 20)
        job.result(60)
    sign_in(page, cluster, f"?label=sweep%3D{name}")
    history = region(page, "Results over time")
    marks, lines = history.get_by_role("group").get_by_role("link"), history.locator("polyline")
    expect(marks).to_have_count(6)
    expect(lines).to_have_count(0)
    history.get_by_role("button", name="step", exact=True).click()
    expect(lines).to_have_text(["model=big", "model=small"])
    assert all(line.bounding_box()["height"] < 10 for line in lines.all())
    history.get_by_role("button", name="model=small").click()
    expect(lines).to_have_text(["model=small"])

    page.get_by_label("Label").last.fill("model=big")
    page.keyboard.press("Enter")
    expect(region(page, "Jobs").locator("tbody tr")).to_have_count(3)
    expect(history).to_contain_text(f"3 final jobs with sweep={name} and model=big")
    page.get_by_role("link", name="step=2", exact=True).click()
    expect(marks).to_have_count(1)
    page.get_by_label("Status").select_option("cancelled")
    expect(region(page, "Jobs")).to_contain_text("None matches")
    expect(history).to_have_count(0)
