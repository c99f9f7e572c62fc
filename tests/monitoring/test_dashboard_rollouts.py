"""A task's rollouts on the dashboard. A `uri` is a user's text."""

from playwright.sync_api import expect

from tests.monitoring.browsing import MARKUP, needs_chromium, region, sign_in

pytestmark = needs_chromium

LINKED = ["https://logs.example/a?b=c#d", f'HTTP://logs.example/"{MARKUP}']
SHOWN = [
    "javascript:alert(1)//https://x",
    " javascript:alert(1)",
    "data:text/html,x",
    "//x",
    "s3://b/k",
    MARKUP,
]


def test_only_web_addresses_become_links(page, cluster, client, name):
    job = client.submit(name, shards=2, rollouts_per_shard=9, deadline_s=600, shard_names=["first", "second"])
    with client.reporter("w") as reporter:
        reporter.report_rollouts(name, [1] * 8, range(8), [0, None] * 4, LINKED + SHOWN, 0)
    sign_in(page, cluster, f"jobs/{name}")
    page.get_by_label("Shard", exact=True).fill("second")
    page.get_by_role("button", name="Explain").click()
    card = region(page, "Rollouts of shard 1 (second)")
    expect(card.locator("[data-label=Transcript]")).to_have_text(LINKED + SHOWN)
    expect(card.locator("[data-label=Scores]")).to_have_text(["0", "none"] * 4)
    assert [link.get_attribute("href") for link in card.locator("a").all()] == LINKED
    assert card.locator("img, b").count() == 0
    job.cancel()
