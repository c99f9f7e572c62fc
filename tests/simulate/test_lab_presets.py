"""`agents` and `stragglers`, as small as they can be. Their timings depend on the machine."""

from typing import get_args

import msgspec
import pytest

from clippool import Client
from clippool.model.errors import Invalid
from clippool.simulate.lab.figures import summarize
from clippool.simulate.lab.presets import (
    AGENTS_WORLDS,
    Run,
    agents,
    fault_free,
    run_batch,
    stragglers,
    summarize_stretch,
)
from clippool.simulate.run import pointing_at
from clippool.wire.work import Form


@pytest.fixture
def run(cluster):
    def run_and_check(lab):
        with pointing_at(cluster):
            done = run_batch(lab)
        assert not [gate for gate in summarize(*done).gates if not gate.passed and gate.name != "load"]
        return done

    return run_and_check


def with_times(run, *times_s):
    (record,) = run.records
    seen = [one._replace(at=one.job.arrives_at + s) for one, s in zip(record.seen, times_s, strict=True)]
    return Run([msgspec.structs.replace(record, seen=seen)], run.audits)


@pytest.mark.integration
@pytest.mark.parametrize(("world", "function"), list(zip(AGENTS_WORLDS, get_args(Form), strict=True)))
def test_a_small_fleet_finishes_through_preemption_and_says_what_it_lost(run, cluster, world, function):
    size = {"jobs": 3, "shards": 20, "rollouts": 3, "workers": 4, "slots": 4, "rollout_s": 0.2}
    summary = summarize(*run(agents(world, function, **size, in_waves=0, crashed=0, seed=1)))
    assert summary.jobs == 3 and summary.draws["interrupted"] > 0 and summary.redrawn["preempted"] > 0
    assert any("bias_se" in line for line in summary.lines())
    with Client(cluster.urls, cluster.token) as client:
        reports = [one for job in range(3) for one in client.job(summary.lab.job_id(job)).reports()]
    # Preemption takes a list's whole shard, which the estimator can tell only by its having one length.
    assert {len(one.seconds) for one in reports if one.lost} == {1 if function == "list" else 3}


@pytest.mark.integration
@pytest.mark.parametrize(("fault", "redundancy"), [("slow", "hedge"), ("rack", "parity:2+1")])
def test_a_faulty_run_gives_the_fault_free_answer(run, fault, redundancy):
    size = {"jobs": 2, "shards": 30, "workers": 10, "shard_s": 0.2}
    asked = stragglers(fault, 0.2, **size, redundancy=redundancy, is_seeded=True, title=fault)
    base, faulty = run(fault_free(asked)), run(asked)
    figures = summarize_stretch([(base, faulty)]).figures
    assert figures["least_coverage"].value == 1
    assert [one.plain_mean for one in base.audits] == [one.plain_mean for one in faulty.audits]
    assert summarize(*base).draws["started"] == 2 * 30 * 20
    assert figures["extra_rollouts"].value > 0
    timed = summarize_stretch([(with_times(base, 5, 15), with_times(faulty, 12, 10))])
    assert timed.figures["stretch"].value == pytest.approx(2)


@pytest.mark.integration
def test_a_worker_that_dies_for_good_loses_a_draw(run):
    summary = summarize(*run(stragglers("crash", 0.5, shards=10, workers=2, shard_s=0.2, title="crash")))
    assert summary.draws["interrupted"] == 1 and summary.draws["started"] > 10 * 20


@pytest.mark.parametrize(
    ("preset", "wrong"),
    [
        *(
            (agents, one)
            for one in ({"world": "flat"}, {"function": "map"}, {"preempted": 0.9}, {"rollout_s": 0})
        ),
        *((stragglers, one) for one in ({"fault": "flood"}, {"share": 0.9}, {"shard_s": 0})),
        (stragglers, {"redundancy": "parity:0+1"}),
        (stragglers, {"fault": "crash", "warm": True}),
    ],
)
def test_a_lab_that_cannot_run_is_refused(preset, wrong):
    with pytest.raises(Invalid):
        preset(**wrong)
