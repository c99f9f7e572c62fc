"""The fleet's load and queue, and workers that drain or have gone, in a browser."""

import pytest
from playwright.sync_api import expect

from tests.fleet.test_on_cluster import SLOTS, Fleet
from tests.monitoring.browsing import MARKUP, needs_chromium, region, sign_in

pytestmark = [pytest.mark.integration, needs_chromium]


def row(page, card, text):
    return region(page, card).get_by_role("row").filter(has_text=text)


def test_an_idle_fleet_a_full_one_and_its_leavers_look_different(page, cluster, tmp_path):
    fleet = Fleet(cluster, tmp_path)
    try:
        drained, killed = fleet.hire(), fleet.hire()
        sign_in(page, cluster, "workers")
        expect(region(page, "Load")).to_contain_text(
            f"0 of {2 * SLOTS} slots in use. 0 rollouts running, and 0 queued"
        )
        first = fleet.submit(held_from=0)
        expect(region(page, "Load")).to_contain_text(
            "16 of 16 slots in use. 16 rollouts running, and 32 queued"
        )
        unserved = fleet.client.submit("unserved", shards=5, deadline_s=600, task=MARKUP)
        expect(row(page, "Load", MARKUP)).to_contain_text("no worker")
        expect(row(page, "Queue", "unserved")).to_contain_text("queued")
        expect(row(page, "Workers", drained)).to_contain_text(f"{SLOTS} of {SLOTS}")
        fleet.client.drain(drained)
        fleet.kill(killed)
        expect(row(page, "Workers", drained)).to_contain_text("draining")
        expect(row(page, "Gone", killed)).to_contain_text("lost")
        page.get_by_role("link", name="Jobs", exact=True).click()
        expect(row(page, "Jobs", "unserved").locator(".badge.warn")).to_have_text("queued")
        expect(row(page, "Jobs", first.id)).to_contain_text(f"{SLOTS} running, 40 queued")
        first.cancel(), unserved.cancel()
    finally:
        for name in fleet.workers:
            fleet.kill(name)
        fleet.client.close()
