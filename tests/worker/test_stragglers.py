from dataclasses import replace

import pytest

from clippool.model.errors import Invalid
from clippool.simulate.stragglers import Scenario, fault_free, figures_of, run_once
from clippool.simulate.stragglers_fleet import Part


@pytest.mark.parametrize(("fault", "redundancy"), [("slow", "hedge"), ("rack", "parity:2+1")])
def test_a_faulty_run_gives_the_fault_free_answer(cluster, fault, redundancy):
    asked = Scenario(
        jobs=2,
        shards=30,
        workers=10,
        shard_s=0.2,
        fault=fault,
        share=0.2,
        redundancy=redundancy,
        follow_seeds=True,
    )
    pair = [run_once(cluster.urls, cluster.token, scenario) for scenario in (fault_free(asked), asked)]
    figures = figures_of([pair])
    assert (figures.final_jobs, figures.least_coverage) == (2, 1)
    assert len({tuple(job.result.plain_mean for job in run.jobs) for run in pair}) == 1
    assert pair[0].spent.rollouts == 2 * 30 * 20
    assert figures.extra_rollouts > 0
    timed = figures_of([(replace(pair[0], took_s=[5, 15]), replace(pair[1], took_s=[12, 10]))])
    assert timed.worst_stretch == 2


def test_a_worker_whose_death_is_due_between_shards_still_loses_one(cluster, monkeypatch):
    parts = [Part("doomed", "a", dies_at=-1), Part("sound", "b")]
    monkeypatch.setattr(Scenario, "parts", lambda _: parts)
    run = run_once(cluster.urls, cluster.token, Scenario(shards=10, workers=2, shard_s=0.2))
    assert run.jobs[0].status == "final" and run.spent.rollouts > 10 * 20 and len(run.spent.starts) > 10


def test_a_scenario_that_cannot_run_is_refused():
    for wrong in ({"fault": "flood"}, {"share": 0.9}, {"shard_s": 0}, {"redundancy": "parity:0+1"}):
        with pytest.raises(Invalid):
            Scenario(**wrong)
