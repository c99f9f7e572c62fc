"""Open bugs of the estimator, of comparisons and of files."""

import numpy as np
import pytest

from benchmarks.shared_shards import Fleet, SharedJob
from clippool import Client, Conflict, Invalid, compare, read_files
from clippool.node.local import LocalCluster
from tests.analysis.test_inspect_sides import log as log
from tests.commands import run
from tests.formats.test_agents import write
from tests.pooling.test_replaced_workers import wave
from tests.stopping.test_stop_on_cluster import NEW, SHARDS, baseline, submit


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@known("rare rollouts that truly cost a thousand times more would send the same reports")
def test_a_wrong_unit_from_sandboxes_with_their_own_names_does_not_move_the_estimate():
    job = SharedJob.on(Fleet("sandboxes", "thousandfold", broken=6, score="cost"), np.random.default_rng(0))
    assert job.pool().estimate < 1.2 * job.first.mean()


@known("no report says whose draw was lost, so a cut worker's lost draws stay in the correction for age")
def test_cutting_a_broken_worker_that_a_wave_took_leaves_no_bias():
    result, truth = wave(0, broken="old0")
    assert result.estimate == pytest.approx(truth, abs=0.03)


@known("the leaderboard's lists name only what was resolved, and the reader makes up names", Conflict)
def test_two_of_swe_benchs_leaderboard_lists_pair(tmp_path):
    lists = ({"no_generation": [], "resolved": [f"a__b-{at}" for at in range(count)]} for count in (5, 9))
    paths = [write(tmp_path / f"{at}.json", one) for at, one in enumerate(lists)]
    assert compare(*(read_files(path, shards=20) for path in paths)).paired


@known("rows with no indices are read as a plain table")
def test_a_masked_gym_rollout_with_no_indices_is_unscored(tmp_path):
    rows = [{"task_id": at, "reward": float(at > 1), "mask_sample": at <= 1} for at in range(6)]
    assert read_files(write(tmp_path / "rollouts.jsonl", *rows)).result.estimate == 1


@known("a policy in a test's metadata is taken for a model", Invalid)
def test_promptfoos_tests_may_have_several_policies(tmp_path):
    rows = [{"testIdx": at, "provider": "m", "score": 1, "metadata": {"policy": f"p{at}"}} for at in range(4)]
    assert read_files(write(tmp_path / "out.jsonl", *rows)).result.estimate == 1


@known("a file of tags is read only with commas")
def test_a_file_of_tags_may_have_semicolons(tmp_path):
    (scores := tmp_path / "scores.csv").write_text("task_id;score\na;1\nb;0\nc;1\n")
    (tags := tmp_path / "tags.csv").write_text("task;tag\na;x\nb;x\nc;x\n")
    assert run("figures", scores, "--tags", tags)[0] == 0


@pytest.mark.integration
@known("other questions under the same default ids look like the same ones with an edited prompt")
def test_two_logs_of_one_task_with_no_question_in_common_pass_no_gate(log):
    assert run("compare", log(), log(questions=range(10, 20)), "--fail-if-worse", 0.9)[0] != 0


@pytest.mark.integration
@known("a goal reads its baseline with the record's doubts, and not with bans")
def test_a_goal_takes_no_verdict_from_a_baseline_that_a_banned_worker_ran(tmp_path):
    with (
        LocalCluster(tmp_path, reducers=1) as cluster,
        Client(cluster.urls[:1], cluster.token) as client,
    ):
        goal = baseline(client, "x")
        client.ban("w")
        job, _ = submit(client, "new", stop=goal)
        with client.reporter(worker="sound") as reporter:
            reporter.report_many(job.id, np.arange(SHARDS), NEW, None, 20)
        assert job.result(60).stop.outcome == "unmet"
