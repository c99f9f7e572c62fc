"""A job that overload kept from its reports is told apart from one that the service lost or left open."""

import asyncio

import numpy as np
import pytest

from clippool.model.job import Job, Progress, Result
from clippool.model.shardset import ShardSet
from clippool.simulate.generator import Handed
from clippool.simulate.run import pointing_at
from clippool.simulate.schedule import map_phase, rows_of, sends_of
from clippool.simulate.team import Outcome
from clippool.simulate.unfinished import fate_of, find_fates
from clippool.simulate.workload import rounds_of

LOAD = rounds_of("staggered", 7, jobs=3, shards=500, workers=100, map_s=10)[0]
SENDS = sends_of(LOAD, np.array([0]))
MIDWAY_S = 5


def outcome(job, accepted_s, status="timed_out"):
    return Outcome(job, status, None, map_phase(LOAD, job).end_s, np.inf, b"", accepted_s)


def fate(accepted_s, saved_from_s, status="running", drops=0, seen="timed_out"):
    """Of a job that saved the reports due from `saved_from_s` on, and then dropped some shards."""
    is_saved = SENDS["ready_s"] >= saved_from_s
    handed = Handed.nothing()._replace(workers=np.arange(100), refused=rows_of(LOAD, SENDS[~is_saved]))
    only_saved = np.setdiff1d(SENDS["shard"][is_saved], SENDS["shard"][~is_saved])
    counted = ShardSet.of(np.setdiff1d(SENDS["shard"][is_saved], only_saved[:drops]))
    figures = {"coverage": len(counted) / 500, "counted": counted, "missing": counted.complement(500)}
    shown = {"progress": Progress(**figures)} if status == "running" else {"result": Result(**figures)}
    job = Job(id=LOAD.job_id(0), status=status, spec=LOAD.spec(0), accepted_at="", **shown)
    return fate_of(LOAD, outcome(0, accepted_s, seen), job, handed)


@pytest.mark.parametrize(
    ("given", "expected"),
    [
        ({"accepted_s": MIDWAY_S, "saved_from_s": MIDWAY_S}, "accepted too late"),
        ({"accepted_s": -3, "saved_from_s": MIDWAY_S}, "stuck"),
        ({"accepted_s": MIDWAY_S, "saved_from_s": 0}, "stuck"),
        ({"accepted_s": MIDWAY_S, "saved_from_s": MIDWAY_S, "drops": 1}, "lost"),
        ({"accepted_s": -3, "saved_from_s": 0, "status": "final", "seen": "not_found"}, "lost"),
        ({"accepted_s": -3, "saved_from_s": 0, "status": "final"}, "final too late"),
        ({"accepted_s": -3, "saved_from_s": MIDWAY_S, "status": "incomplete"}, "closed short"),
    ],
)
def test_an_accepted_job_is_excused_only_if_its_reports_came_before_it(given, expected):
    assert fate(**given) == expected


def test_a_job_that_the_cluster_does_not_know_is_lost_only_if_it_was_accepted(cluster):
    outcomes = [outcome(0, np.inf, "overloaded"), outcome(1, np.inf, "timed_out"), outcome(2, -3)]
    with pointing_at(cluster):
        assert asyncio.run(find_fates(None, LOAD, outcomes, Handed.nothing())) == {"refused": 2, "lost": 1}
