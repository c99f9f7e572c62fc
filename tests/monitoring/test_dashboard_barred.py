"""A final job that counted a worker who was banned later."""

import os
import shlex
import subprocess
import sys
from contextlib import closing

import pytest
from playwright.sync_api import expect

from tests.monitoring.browsing import MARKUP, needs_chromium, region, sign_in
from tests.worker.crew import Crew

pytestmark = needs_chromium


def test_a_later_ban_shows_with_a_command_that_redoes_the_job(page, cluster, client, name):
    job, worker = client.submit(name, shards=20, deadline_s=600), f"{name} it's {MARKUP}"
    for sender, shards in ("sound", range(15)), (worker, range(15, 20)):
        with client.reporter(sender) as reporter:
            reporter.report_many(name, shards, 0.5, 80, 20)
    job.result(60)
    sign_in(page, cluster, f"jobs/{name}")
    expect(suspects := region(page, "Suspect workers")).to_contain_text("None.")
    notice = region(page, "Counted a worker who is now banned or convicted")
    client.ban(worker)
    try:
        expect(suspects).to_contain_text(worker)
        expect(suspects).not_to_contain_text("None.")
        command = shlex.split(notice.locator("code").inner_text())
        subprocess.run([sys.executable, "-m", *command], env=os.environ | cluster.env(), check=True)
        assert list(client.job(f"{name}.redo").status().progress.missing) == [*range(15, 20)]
        client.job(f"{name}.redo").cancel()
    finally:
        client.clear(worker)
    expect(notice).to_have_count(0)


def test_the_list_and_the_ranks_warn_of_a_job_with_a_task(page, cluster, client, name, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        crew.hire(name)
        for at in range(2):
            client.submit(f"{name}-{at}", shards=5, deadline_s=600, task=crew.task).result(60)
    client.ban(name)
    try:
        sign_in(page, cluster, f"?search={name}")
        expect(region(page, "Jobs").get_by_text("needs a redo")).to_have_count(2)
        page.get_by_role("link", name="Rank these jobs").click()
        expect(page.locator(".command")).to_contain_text([f"--without-worker {name}"] * 2)
    finally:
        client.clear(name)


@pytest.mark.parametrize("answer", [{"status": 503, "json": {}}, {"json": {"workers": [], "partial": True}}])
def test_a_jobs_page_does_not_rest_after_a_slow_answer_that_lacks_workers(
    page, cluster, client, name, answer
):
    def answer_slowly(route):
        page.evaluate("() => { window.elapsedMs += 1000 }")
        route.fulfill(**answer)

    job = client.submit(name, shards=5, deadline_s=600)
    with client.reporter("sound") as reporter:
        reporter.report_many(name, range(5), 0.5, 80, 20)
    job.result(60)
    # The page's clock moves only during that answer, so a rest would never end.
    page.add_init_script("window.elapsedMs = 0; performance.now = () => window.elapsedMs")
    page.route("**/v1/workers", answer_slowly, times=1)
    sign_in(page, cluster, f"jobs/{name}")
    expect(region(page, "Suspect workers")).to_contain_text("None.")
    assert page.evaluate("() => window.elapsedMs") == 1000
