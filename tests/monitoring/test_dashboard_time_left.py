"""A job that is queued, late or stalled, on its page and in `clippool status`."""

import os
import subprocess
import sys
from contextlib import closing

import pytest
from playwright.sync_api import expect

from tests.monitoring.browsing import needs_chromium, region, sign_in
from tests.worker.crew import Crew, wait_for

pytestmark = [pytest.mark.integration, needs_chromium]


def status(cluster, job):
    command = [sys.executable, "-m", "clippool", "status", job.id]
    return subprocess.check_output(command, env=os.environ | cluster.env(), text=True)


def test_a_queued_jobs_time_includes_the_jobs_before_it(page, cluster, client, name, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        crew.hire("a", "b")
        spec = {"shards": 5000, "task": crew.task, "params": {"rollout_s": 0.4}, "rollouts_per_shard": 1}
        first, second, third = jobs = [
            client.submit(f"{name}-{at}", deadline_s=deadline_s, **spec)
            for at, deadline_s in enumerate([86_400, 86_400, 1500])
        ]
        sign_in(page, cluster, f"jobs/{third.id}")
        expect(region(page, "Likely to miss its deadline")).to_contain_text("queued behind 9,")
        wait_for(lambda: first.status().progress.coverage > 0.008)
        assert 1.2 < third.peek().time_left_s / second.peek().time_left_s < 1.8
        assert second.peek().time_left_s > 1500  # two slots need 2,000 s
        page.goto(f"{cluster.urls[0]}/#/jobs/{second.id}")
        expect(region(page, "Waiting")).to_contain_text("queued behind 4,")
        assert "waiting    It is queued behind 4," in status(cluster, second)
        for job in jobs:
            job.cancel()


def test_a_job_whose_reports_have_stopped_is_stalled(page, cluster, client, name):
    """It has enough reports to be read in slices."""
    sign_in(page, cluster, f"jobs/{name}")
    job = client.submit(name, shards=61_000, deadline_s=80, min_coverage=1)
    with client.reporter() as reporter:
        reporter.report_many(name, range(60_000), 0.5, 80, 20)
    expect(region(page, "Stalled")).to_contain_text("No report has come for")
    expect(region(page, "Time left")).to_contain_text("Unknown")
    assert "stalled    No report has come for" in status(cluster, job)
    page.get_by_role("link", name="Jobs", exact=True).click()
    expect(region(page, "Jobs").get_by_role("row").filter(has_text=name)).to_contain_text("stalled")
    job.cancel()
