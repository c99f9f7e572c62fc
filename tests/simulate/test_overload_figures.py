"""The search for capacity, the surge's schedule and verdict, and what the senders make of receipts."""

import asyncio
import contextlib
import math
import time
from collections import Counter

import numpy as np
import pytest

from clippool.model.report import PACKED, Refusal
from clippool.model.rows import REPORT
from clippool.model.spec import key_of
from clippool.simulate import capacity, planner, strain
from clippool.simulate.gates import Gate
from clippool.simulate.run import Round
from clippool.simulate.schedule import blocks_of, map_phase
from clippool.simulate.senders import Receipts, Sender
from clippool.simulate.strain import why_starved
from clippool.simulate.team import Outcome
from clippool.simulate.workload import surge_of

SURGE = surge_of(10, 5, surge_s=4, calm_s=10, seed=7, shards=50, workers=10)


@pytest.mark.parametrize("limit", [0, 1, 7, 100, 130, 640])
def test_the_search_ends_on_a_rate_that_held_close_to_the_limit(limit):
    assert limit / 1.1 - 1 <= capacity.search(lambda rate: rate <= limit, 100, 0.1, 10**5) <= limit


def test_the_search_stops_at_the_highest_rate_allowed():
    assert capacity.search(lambda rate: True, 100, 0.1, 200) == 200


@pytest.mark.parametrize(
    ("change", "why"),
    [
        ({}, None),
        ({"latency": {"p99_s": 1.0}}, "p99 is 1.00 s"),
        ({"starved": why_starved("the teams", 0.1, 2.0)}, "the teams ran 2.0 s late"),
        ({"starved": why_starved("the teams", 0.95, 0)}, "a process of the teams was 95% busy for 5 s"),
        ({"gates": [Gate("saved", False, "lost")]}, "lost"),
        (
            {"progress": [{"reducer_rss_mb": 50 * n} for n in range(8)]},
            "the largest reducer grew from 150 to 350 MB",
        ),
    ],
)
def test_a_hold_needs_speed_right_answers_and_flat_memory(change, why):
    progress = [{"reducer_rss_mb": size} for size in (50, 150, 200, 205, 200, 210, 200, 215)]
    held = {
        "latency": {"p99_s": 0.9},
        "starved": why_starved("the teams", 0.8, 0.01),
        "gates": [],
        "progress": progress,
    }
    assert capacity.why_not_held(held | change) == why


def test_a_surge_offers_its_rate_between_two_calms():
    starts_s = SURGE.start_s(np.arange(SURGE.total_jobs))
    assert np.histogram(starts_s + 1e-9, [0, 10, 14, 24])[0].tolist() == [80, 200, 80]
    assert [SURGE.jobs_by(at_s) for at_s in (10, 12, 14, 100)] == [80, 180, 280, 360]


def test_refused_jobs_get_no_reports_whenever_the_refusal_is_learned():
    def is_refused(jobs):
        return jobs % 5 > 0

    def sent(blocks):
        return Counter(
            (due_s, sender, row)
            for block in blocks
            for due_s, sender, start, end in zip(
                block.due_s, block.senders, block.cuts, block.cuts[1:], strict=False
            )
            for row in np.frombuffer(block.rows[start:end], REPORT).tolist()
        )

    workers, kept = np.arange(10), {key_of(SURGE.job_id(job)) for job in range(0, SURGE.total_jobs, 5)}
    expected = Counter({send: n for send, n in sent(blocks_of(SURGE, workers)).items() if send[2][0] in kept})
    assert sent(blocks_of(SURGE, workers, is_refused)) == expected
    assert sent(block.without(is_refused(block.jobs)) for block in blocks_of(SURGE, workers)) == expected


@pytest.mark.parametrize(
    ("kill", "every", "latency_s", "refused_until_s", "met"),
    [
        (False, 5, 0.5, 14, True),
        (False, 6, 0.5, 14, False),
        (False, 5, 1.4, 14, False),
        (False, 5, 0.5, 20, False),
        (True, 7, 1.4, 23, True),
        (True, 8, 0.5, 14, False),
        (True, 5, 1.6, 14, False),
        (True, 5, 0.5, 25, False),
    ],
)
def test_a_surge_is_met_only_if_accepted_jobs_finish_and_calm_returns(
    kill, every, latency_s, refused_until_s, met
):
    def outcome(job):
        at_s = float(SURGE.start_s(job))
        if 10 <= at_s < refused_until_s and job % every:
            return Outcome(job, "overloaded", None, at_s, math.inf, b"", math.inf)
        return Outcome(job, "final", "map_ended", at_s, at_s + (latency_s if 10 <= at_s < 14 else 0.1), b"")

    outcomes = list(map(outcome, range(SURGE.total_jobs + 40)))  # 5 s more of calm
    done = Round(SURGE, None, 1, None, outcomes, *[None] * 5)
    assert capacity.judge_surge(done, 10, lost_a_node=kill)["met"] == met


def test_jobs_planned_in_another_process_get_the_same_phases(monkeypatch):
    async def plan(jobs):
        with contextlib.closing(planner.Planner(SURGE, jobs)) as one:
            return await asyncio.gather(*map(one.phase_of, jobs))

    monkeypatch.setattr(planner, "MAX_PLANNED_FIRST", 3)
    jobs = range(1, SURGE.total_jobs, 2)
    assert asyncio.run(plan(jobs)) == [map_phase(SURGE, job) for job in jobs]


@pytest.mark.slow
def test_a_process_that_never_rests_is_found_starved(monkeypatch):
    async def busy_share(spin_s):
        meter, until = strain.BusyMeter(), time.process_time() + spin_s
        while time.process_time() < until:
            pass
        return meter.stop()

    monkeypatch.setattr(strain, "WINDOW_S", 0.3)
    assert asyncio.run(busy_share(0.3)) > 2 * asyncio.run(busy_share(0))
    assert asyncio.run(busy_share(0.3)) > strain.MAX_BUSY / 2


def test_receipts_in_any_order_settle_just_their_own_reports():
    rows, receipts = [PACKED.pack(1, shard, 0, 0.5, 1, 20) for shard in range(5)], Receipts()
    sender = Sender("w", receipts)
    sender.unanswered += [(rows[0] + rows[1], 0), (rows[2], 0), (rows[3] + rows[4], 0)]
    sender._settle(rows[2] + rows[3], [Refusal(1, "closed", "")])
    assert [batch for batch, _ in sender.unanswered] == [rows[0] + rows[1], rows[4]]
    assert (len(receipts.waits_s), np.frombuffer(receipts.refused["closed"], REPORT)["shard"]) == (1, [3])
    sender._settle(rows[0] + rows[1] + rows[4], [])
    assert (len(sender.unanswered), len(receipts.waits_s)) == (0, 3)
