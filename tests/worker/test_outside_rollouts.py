"""A function's set-up and clean-up are charged to no rollout. The worker imports its tasks from this file."""

import os
import time

import pytest

from tests.worker.crew import Crew

pytestmark = pytest.mark.integration

LIMIT_S = 4


def generator(shard):
    way = shard.params["way"]
    if way == "slow set-up":
        time.sleep(LIMIT_S + 1)
    for index, _ in enumerate(shard.rollout_seeds):
        time.sleep(0.6)
        yield 1
        if way == "raises between" and not (index or shard.attempt):
            raise RuntimeError("cannot reset the sandbox")
    if way == "clean-up raises":
        raise RuntimeError("cannot remove the sandbox")
    if way == "clean-up crashes":
        os._exit(3)
    if way == "clean-up hangs":
        time.sleep(3600)


@pytest.mark.parametrize(
    ("way", "rollouts"),
    [
        ("slow set-up", 4),
        ("raises between", 4),
        ("clean-up raises", 1),
        ("clean-up raises", 4),
        ("clean-up crashes", 4),
        ("clean-up hangs", 4),
    ],
)
def test_a_declared_score_goes_to_no_rollout_that_passed(cluster, tmp_path, way, rollouts):
    crew = Crew(cluster, tmp_path)
    (tmp_path / f"{crew.module}.py").write_text(f"from {__name__} import generator as run\n")
    try:
        crew.hire(crew.module)
        declared = {"score_on_timeout": 0, "score_on_error": 0, "rollout_timeout_s": LIMIT_S, "cleanup_s": 1}
        job = crew.submit(1, {"way": way}, rollouts_per_shard=rollouts, value_range=(0, 1), **declared)
        result = job.result(timeout=90)
    finally:
        crew.close()
    assert (result.plain_mean, result.rollouts) == (1, rollouts)
    assert set(result.redrawn) == ({"error"} if way == "raises between" else set())
