"""Open bugs of the chart's pools of workers, and of the gauge that sizes them."""

import subprocess

import pytest

from tests.deploy.test_chart import CHART, HELM
from tests.known_issues.test_bounds import known
from tests.scheduler.test_steering import pools
from tests.scheduler.test_versions import half_run


@known("a job's wanted slots are filed under its spec's version, and not the one that it is tied to")
def test_a_job_that_waits_for_old_code_wants_no_slots_of_the_new():
    world, old, _ = half_run(task_version="old")
    old.die()
    world.worker(task_version="new")
    world.run(30)
    assert sum(counts[2] for (version, _), counts in pools(world).items() if version in ("", "new")) == 0


@pytest.mark.integration
@pytest.mark.skipif(not HELM, reason="helm is neither on PATH nor in build/helm/bin")
@known("Helm reads a number as a float, and the chart prints that")
def test_a_pools_version_may_be_a_date():
    values = "{image: {repository: r}, workers: {p: {image: i, task: 'm:f', version: 20270110}}}"
    command = [HELM, "template", "evals", CHART, "--kube-version=1.31.0", "--values=-"]
    made = subprocess.run(command, input=values, text=True, capture_output=True, check=False)
    assert "--task-version=20270110" in made.stdout or "version" in made.stderr
