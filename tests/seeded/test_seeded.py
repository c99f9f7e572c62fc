"""A failing seed replays with `python -m tests.seeded --kind reports --replay SEED`."""

import os
import subprocess
import sys
from collections import Counter

import pytest

from tests.seeded.loop import Violation
from tests.seeded.schedule import run_schedule
from tests.seeded.singles import SinglesSchedule

SEEDS, SEEDS_PER_TEST = 300, 25


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, SEEDS, SEEDS_PER_TEST))
def test_every_promise_holds(first):
    totals = Counter()
    for seed in range(first, first + SEEDS_PER_TEST):
        try:
            totals += run_schedule(seed)
        except Violation as violation:
            violation.add_note(f"replay it with: python -m tests.seeded --kind reports --replay {seed}")
            raise
    assert all(totals[f"jobs {status}"] for status in ("final", "incomplete", "cancelled"))
    assert totals["fault: power loss"] and totals["redos"] and totals["map versions with a move"]


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 4 * SEEDS_PER_TEST, SEEDS_PER_TEST))
def test_no_fault_changes_where_a_job_stops(first):
    """Replay these with `--goals`."""
    totals = sum((run_schedule(seed, goals=True) for seed in range(first, first + SEEDS_PER_TEST)), Counter())
    assert totals["closed by stopped"]


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 3 * SEEDS_PER_TEST, SEEDS_PER_TEST))
def test_every_saved_rollout_counts_once(first):
    """Replay these with `--kind singles`. If an event never came up, more schedules run until it has."""
    events = "rollouts voided", "rollouts taken over", "partial shards counted"
    seeds = range(first, first + SEEDS_PER_TEST)
    totals = sum((run_schedule(seed, kind=SinglesSchedule) for seed in seeds), Counter())
    for seed in seeds:
        if not all(totals[event] for event in events):
            totals += run_schedule(SEEDS + seed, kind=SinglesSchedule)
    assert all(totals[event] for event in events)


@pytest.mark.integration
def test_a_seed_replays_the_same_in_any_process(pytestconfig):
    code = "from tests.seeded.schedule import run_schedule\nfor seed in range(4): run_schedule(seed, print)"
    first, second = (
        subprocess.check_output(
            [sys.executable, "-c", code], cwd=pytestconfig.rootpath, env=os.environ | {"PYTHONHASHSEED": salt}
        )
        for salt in "12"
    )
    assert b"FAULT" in first
    assert first == second
