"""Funnels by group, the keyboard's focus, and long lists."""

import numpy as np
from playwright.sync_api import expect

from tests.monitoring.browsing import PHONE, finish, needs_chromium, region, sign_in, strict_page

pytestmark = needs_chromium


def test_each_group_has_a_funnel_and_typing_outlasts_the_jobs_close(page, cluster, client, name):
    groups = {"easy": range(0, 200, 2), "hard": [*range(1, 200, 2), 200]}
    client.submit(name, shards=201, deadline_s=600, groups=groups)
    sign_in(page, cluster, f"jobs/{name}")
    (field := page.get_by_label("Shard", exact=True)).fill("12")
    scores = np.random.default_rng(0).normal(np.where(np.isin(range(201), groups["hard"]), 0.2, 0.8), 0.05)
    with client.reporter() as reporter:
        reporter.report_many(name, range(201), scores, 400, 20)
    funnels = region(page, "Funnel plot")
    expect(funnels.get_by_role("heading", level=3)).to_have_text(["easy", "hard"])
    expect(funnels.locator(".legend")).to_contain_text(["100 as claimed", "101 as claimed"])
    for plot in funnels.get_by_role("application").all():
        marks, center = (plot.locator(one).bounding_box() for one in (".mark.counted", ".center"))
        assert 0.3 < (center["x"] - marks["x"]) / marks["width"] < 0.7
    expect(field).to_be_focused()
    expect(field).to_have_value("12")


def test_a_phone_pages_its_lists_and_suspects_come_from_every_listed_job(
    browser, page, cluster, client, name
):
    finish(client, name, 400, liar=f"liar-{name}")
    for at in range(25):
        client.submit(f"{name}-{at}", shards=1, deadline_s=600).cancel()
    page.route("**/v1/jobs?limit=*", lambda route: route.continue_(url=f"{route.request.url}&search={name}"))
    sign_in(page, cluster)
    expect(region(page, "Slow and suspect workers")).to_contain_text("26 jobs below")
    with strict_page(browser, cluster, **PHONE) as phone:
        sign_in(phone, cluster, f"?search={name}")
        rows = region(phone, "Jobs").locator("tbody tr")
        expect(rows).to_have_count(10)
        phone.get_by_role("link", name="Older").click()
        expect(rows.first).to_contain_text(f"{name}-14")

        job = client.submit(f"{name}-failing", shards=60, deadline_s=600, close="manual")
        with client.reporter() as reporter:
            for shard in range(50):
                reporter.fail(job.id, shard, "no sandbox")
        phone.goto(f"{cluster.urls[0]}/#/jobs/{job.id}")
        (failures := region(phone, "Failures")).get_by_role("button").focus()
        for shown in 10, 40:
            expect(failures.locator("tbody tr")).to_have_count(shown)
            phone.keyboard.press("Enter")
        expect(failures).to_be_focused()
        job.cancel()


def test_a_failing_backup_shows(page, cluster):
    """The shared cluster has no backup, so one is added to its answer."""
    backup = {"backup": {"location": "somewhere", "age_s": 300, "problem": "the bucket is full"}}
    page.route("**/v1/cluster", lambda route: route.fulfill(json=route.fetch().json() | backup))
    sign_in(page, cluster)
    expect(region(page, "Nodes")).to_contain_text("5 min behind.The backup has a problem: the bucket is full")
    page.unroute_all(behavior="wait")
