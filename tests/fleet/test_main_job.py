"""The main job's benchmark, at a tiny size."""

import subprocess
import sys

import numpy as np
import pytest

from benchmarks.main_job.takeover import recovery_s
from benchmarks.main_job.task import STEP_S
from tests.worker.crew import REPOSITORY


@pytest.mark.integration
@pytest.mark.parametrize("light", ["--light=0", "--light=1"])
def test_every_answer_is_right_though_the_leaders_node_is_killed(tmp_path, light):
    size = "--jobs 4 --shards 50 --workers 3 --slots 64 --mean-s 0.2 --reducers 1 --kill-at-s 1 --limit-s 120"
    ran = subprocess.run(
        [sys.executable, "-m", "benchmarks.main_job", "local", str(tmp_path), *size.split(), light],
        cwd=REPOSITORY,
        capture_output=True,
        text=True,
    )
    assert ran.returncode == 0, ran.stdout + ran.stderr
    assert "4 of 4 right" in ran.stdout and "Takeover: " in ran.stdout


@pytest.mark.parametrize(
    ("gaps", "steps"),
    [([], 0), ([(20, 30)], 30), ([(50, 58), (70, 80), (150, 160)], 80), ([(10, 200)], None)],
)
def test_a_takeover_ends_with_the_last_dip_that_follows_from_the_kill(gaps, steps):
    after = np.full((200, 2), 100)
    for start, end in gaps:
        after[start:end, 0] = 0
    assert recovery_s(after) == (steps and steps * STEP_S)
