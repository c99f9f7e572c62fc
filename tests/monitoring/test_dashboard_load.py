"""The fleet's slots, and the reasons for its queue, in a browser."""

import os
import subprocess
import sys
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect

from tests.fleet.test_on_cluster import SLOTS, Fleet
from tests.monitoring.browsing import needs_chromium, region, sign_in
from tests.worker.crew import REPOSITORY

pytestmark = [pytest.mark.integration, needs_chromium]


@contextmanager
def one_worker(cluster, folder, tasks=1, *options, source="from tests.fleet.task import run"):
    fleet = Fleet(cluster, folder)
    names = [f"{fleet.module}_{at}" for at in range(tasks)]
    for name in names:
        (folder / f"{name}.py").write_text(source)
    fleet.tasks = [f"{name}:run" for name in names]
    fleet.task = fleet.tasks[0]
    command = [sys.executable, "-m", "clippool", "worker", "--name", "only", "--concurrency", str(SLOTS)]
    fleet.workers["only"] = subprocess.Popen(
        [*command, *(f"--task={task}" for task in fleet.tasks), *options],
        cwd=folder,
        env=os.environ | cluster.env() | {"PYTHONPATH": str(REPOSITORY), "WHO": "only"},
    )
    try:
        yield fleet
    finally:
        fleet.kill("only")
        fleet.client.close()


def rows(page, card, text):
    return region(page, card).get_by_role("row").filter(has_text=text)


def test_a_worker_of_several_tasks_has_its_slots_once(page, cluster, tmp_path):
    with one_worker(cluster, tmp_path, 3, "--has=gpu", "--task-version=2") as fleet:
        sign_in(page, cluster, "workers")
        expect(rows(page, "Workers", fleet.module)).to_have_count(3)
        expect(region(page, "Load")).to_contain_text(f"0 of {SLOTS} slots in use.")
        jobs = []
        for task in fleet.tasks[:2]:
            fleet.task = task
            jobs.append(fleet.submit(held_from=0))
        expect(region(page, "Load")).to_contain_text(
            f"{SLOTS} of {SLOTS} slots in use. {SLOTS} rollouts running, and 88 queued."
        )
        expect(rows(page, "Load", fleet.module)).to_have_count(3)
        for job in jobs:
            job.cancel()


def test_the_queue_gives_reasons_and_outlasts_its_scheduler(page, cluster, client, name):
    job = client.submit(name, shards=5, deadline_s=600, task="nobody:runs")
    client.ban("barred")
    sign_in(page, cluster, "workers")
    expect(rows(page, "Queue", name)).to_contain_text("No worker runs its task")
    expect(rows(page, "Workers", "barred")).to_contain_text("gone")
    page.route("**/v1/queue*", lambda route: route.fulfill(json={"pools": [], "jobs": [], "partial": True}))
    page.route("**/v1/workers", lambda route: route.fulfill(json=route.fetch().json() | {"partial": True}))
    expect(region(page, "Load")).to_contain_text("does not answer")
    expect(rows(page, "Queue", name)).to_have_count(1)
    expect(rows(page, "Workers", "barred")).to_contain_text("unknown")
    page.unroute_all(behavior="ignoreErrors")
    job.cancel()
