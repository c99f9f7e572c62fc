"""`clippool simulate lab`, as a user runs it. Its timings depend on the machine, and are not checked."""

import json
import time

import pytest

from tests.simulate.test_verbs import start

pytestmark = pytest.mark.integration

TINY = ["simulate", "lab", "--scale", "0.001", "--rollout-s", "0.5", "--hold-s", "1", "--processes", "1"]


def audited(process):
    out, err = process.communicate()
    assert out, err
    summary = json.loads(out)
    assert process.returncode == (0 if summary["met"] else 1)
    assert not [gate for gate in summary["gates"] if not gate["passed"] and gate["name"] != "load"]
    assert summary["draws"]["counted"] > 1000
    assert summary["figures"]["latency_worst_s"]["value"] < 60
    return summary, err


def test_workers_in_two_parts_are_judged_as_one_run(cluster, tmp_path):
    same = ["--seed", "5", "--start-at", str(time.time() + 4), "--out", str(tmp_path)]
    for part in [start(*TINY, *same, "--part", f"{part}/2", cluster=cluster) for part in range(2)]:
        assert "judge-lab" in part.communicate()[1]
    summary, _ = audited(start("simulate", "judge-lab", str(tmp_path), "--json", cluster=cluster))
    assert summary["draws"]["interrupted"] and summary["redrawn"]


def test_sandboxes_post_single_rollouts(cluster):
    summary, _ = audited(start(*TINY, "--senders", "http", "--seed", "6", "--json", cluster=cluster))
    assert summary["redrawn"]["preempted"] and summary["receipts"]


def test_sandboxes_report_through_the_loss_of_a_zone_of_the_runs_own_cluster():
    summary, said = audited(start(*TINY, "--senders", "sdk", "--seed", "7", "--reducers", "1", "--json"))
    assert "zone1 is lost: its workers, n2" in said
    assert summary["teams"] == 8 and list(summary["service"]["cores_by_reducer"]) == ["n1", "n2", "n3"]
