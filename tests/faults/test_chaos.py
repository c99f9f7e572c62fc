"""`clippool simulate chaos` on real processes: the service passes, and a service with a bug does not."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.integration

LIGHT = ["--light", "--reducers", "1", "--shards", "200", "--workers", "9", "--rate", "6"]
LOST_REPORT = {"saved_is_counted", "lowest_attempt_counts", "conflicts_are_flagged"}


def chaos(*args, faults=(), env=None):
    command = [sys.executable, "-m", "clippool", "simulate", "chaos", "--json", *args]
    command += [f"--fault={name}" for name in faults]
    done = subprocess.run(command, capture_output=True, text=True, env=os.environ | (env or {}))
    if "no cut-offs or full disks here" in done.stderr:
        pytest.skip(done.stderr.splitlines()[-1])
    assert done.stdout, done.stderr
    return done.returncode, json.loads(done.stdout)


def planted(name):
    path = [str(Path(__file__).parent / "planted"), *filter(None, [os.environ.get("PYTHONPATH")])]
    return {"PYTHONPATH": os.pathsep.join(path), "PLANTED_BUG": name}


@pytest.mark.parametrize(
    "faults",
    [
        ["kill-reducer", "pause-node", "kill-leader-node", "kill-all", "wipe-disk", "old-disk", "torn-log"],
        ["cut-node", "cut-leader-from-peers", "cut-inward", "cut-outward", "full-disk-restart"],
    ],
    ids=["processes and disks", "network and a full disk"],
)
def test_every_promise_holds_through_faults(faults):
    code, summary = chaos("--faults", str(len(faults)), "--seed", "1", *LIGHT, faults=faults)
    assert summary["violations"] == [], json.dumps(summary["violations"], indent=1)
    assert code == 0
    assert sorted(summary["faults"]) == sorted(faults)
    assert {ending.split()[0] for ending in summary["endings"]} == {"final", "incomplete", "cancelled"}
    assert summary["reports"]["saved"] > 5000


def test_every_promise_holds_when_clocks_are_minutes_off():
    faults = ["kill-reducer", "kill-node", "pause-node"]
    code, summary = chaos("--faults", "3", "--seed", "1", *LIGHT, faults=faults, env=planted("wrong_clock"))
    assert summary["violations"] == [], json.dumps(summary["violations"], indent=1)
    assert code == 0
    assert summary["endings"]["incomplete by deadline"] > 0


def test_a_node_killed_at_the_peak_loses_nothing():
    load = ["--jobs", "40", "--rate", "10", "--shards", "200", "--workers", "20", "--slow-share", "0"]
    code, summary = chaos(*load, "--reducers", "1", "--seed", "1")
    assert [gate for gate in summary["gates"] if not gate["passed"]] == []
    assert (code, summary["jobs"]) == (0, 40)


@pytest.mark.parametrize(
    ("bug", "fault", "count", "caught_as"),
    [
        ("no_dedup", "pause-reducer", 1, {"figures_follow_from_reports"}),
        ("result_before_commit", "kill-all", 2, {"same_bytes", "never_running_again"}),
        ("saved_before_write", "kill-all", 2, LOST_REPORT),
        # A job that has lost reports may never close, and only a closed one can break those rules.
        ("no_catch_up", "wipe-disk", 3, LOST_REPORT | {"progress_holds_saved"}),
    ],
)
def test_the_checker_catches_a_planted_bug(bug, fault, count, caught_as):
    """With this seed, the three wipes hit three different nodes."""
    code, summary = chaos("--faults", str(count), "--seed", "2", *LIGHT, faults=[fault], env=planted(bug))
    assert caught_as & summary["broken"].keys(), summary["broken"]
    assert code == 1
