"""A deployment in the middle of a job, with real workers."""

import subprocess
import sys

import pytest

import clippool
from tests.fleet.test_on_cluster import SHARDS, fleet, fleet_nodes  # noqa: F401
from tests.worker.crew import TIMEOUT_S, wait_for

pytestmark = [pytest.mark.integration, pytest.mark.xdist_group("fleet_nodes")]


def deploy(fleet, grader):  # noqa: F811
    """Returns the version of its one worker."""
    for name in fleet.workers:
        fleet.kill(name)
    (fleet.folder / "grader.py").write_text(grader)
    (fleet.folder / f"{fleet.module}.py").write_text("import grader\nfrom tests.fleet.task import run\n")
    name = fleet.hire()
    return wait_for(lambda: fleet.statuses().get(name)).code


def awaits(job, version):
    return wait_for(lambda: f"allow-version {job.id} {version}" in (job.status().progress.waiting_for or ""))


def test_a_job_waits_for_its_own_code_until_its_team_allows_other_code(fleet):  # noqa: F811
    old, before = deploy(fleet, "A = 1"), fleet.submit()
    assert (before.result(TIMEOUT_S).task_versions, before.result().task_code) == ([old], {})
    job, cancelled = fleet.submit(SHARDS - 1), fleet.submit(SHARDS - 1)
    wait_for(lambda: job.status().progress.coverage and cancelled.status().progress.coverage)
    new = deploy(fleet, "A = 22")
    fleet.release()
    cancelled.cancel()
    resumed = fleet.client.submit(f"{cancelled.id}-2", from_job=cancelled.id)
    assert awaits(job, new) and awaits(resumed, new)

    fleet.cluster.kill(fleet.leaders_node())
    after = fleet.submit()
    assert after.result(TIMEOUT_S).task_versions == [new] and awaits(job, new)
    compared = fleet.client.compare(before.id, after.id)
    assert (compared.versions_a, compared.versions_b) == ([old], [new]) and "versions differ" in str(compared)
    assert not fleet.client.compare(after.id, after.id).versions_a

    command = [sys.executable, "-m", "clippool", "allow-version", job.id, new]
    subprocess.run(command, env=fleet.cluster.env(), check=True)
    assert resumed.allow_version(new) == [new]
    for one in job, resumed:
        result = one.result(TIMEOUT_S)
        assert result.task_versions == list(result.task_code) == sorted([old, new])
    with pytest.raises(clippool.Conflict, match="is closed"):
        job.allow_version("later")
