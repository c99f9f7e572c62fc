"""Each gate fails for a run that cheats in its way."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.analysis.audit import pool_reports
from clippool.model.job import Job
from clippool.model.provenance import RETRIED
from clippool.model.report import CountedReport
from clippool.simulate import gates
from clippool.simulate.generator import Handed
from clippool.simulate.schedule import rows_of, sends_of
from clippool.simulate.team import Outcome, digest_of
from clippool.simulate.workload import rounds_of

LOAD = rounds_of("staggered", 7, jobs=6, shards=500, workers=100)[0]


def failed(choose=lambda reports: reports, alter=lambda result: result, handed=None, seen_s=1000):
    audits = []
    for index in range(LOAD.total_jobs):
        sends, spec = sends_of(LOAD, np.array([index])), LOAD.spec(index)
        by_shard = {
            shard: CountedReport(
                shard,
                attempt,
                x,
                None if p == math.inf else p,
                int(n),
                f"w{sender}",
                lost=(RETRIED,) if attempt else None,
            )
            for (_, shard, attempt, x, p, n), sender in zip(
                rows_of(LOAD, sends).tolist(), sends["sender"], strict=True
            )
        }
        reports = choose(list(by_shard.values()))
        result = alter(pool_reports(spec, reports))
        job = Job(id=LOAD.job_id(index), status="final", spec=spec, accepted_at="", result=result)
        outcome = Outcome(index, "final", "all_shards", 0, seen_s, digest_of(job))
        audits.append(gates.audit(LOAD, outcome, job, reports, handed or Handed.nothing()))
    return {gate.name for gate in gates.judge(audits, LOAD.total_jobs, nodes=3) if not gate.passed}


def test_an_honest_run_passes():
    assert failed(handed=Handed.nothing()._replace(workers=np.arange(100))) == set()


def test_closing_early_fails():
    assert "coverage" in failed(lambda reports: reports[:495])


def test_leaving_out_the_low_scores_fails_on_error():
    assert "error" in failed(lambda reports: sorted(reports, key=lambda one: one.estimate)[50:])


def test_losing_one_saved_report_fails():
    handed = Handed.nothing()._replace(workers=np.arange(100))
    assert failed(lambda reports: reports[1:], handed=handed) == {"saved"}


@pytest.mark.parametrize(
    "cheat",
    [
        {"choose": lambda reports: [*reports, reports[0]]},
        {"choose": lambda reports: [replace(reports[0], worker="nobody"), *reports[1:]]},
        {"alter": lambda result: replace(result, estimate=math.nextafter(result.estimate, 9))},
        {"seen_s": 0},
    ],
    ids=["a shard twice", "a report never sent", "one bit off", "a report not yet sent"],
)
def test_a_result_that_is_not_the_pool_of_sent_reports_fails(cheat):
    assert "exact" in failed(**cheat)


def test_a_job_with_no_result_fails():
    assert not gates.judge([], jobs=1, nodes=3)[0].passed
