"""What a job with several metrics concludes when its first has few scores."""

import numpy as np
import pytest

from clippool.model.note import Note
from clippool.model.spec import Metric, Spec, StoredSpec
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.reports.values import Entry, Reports, row_dtype

SPEC = Spec(100, 60, 0.1, metrics={"a": Metric((0, 1)), "b": Metric(judge=True)}, seed=1)


def concluded(factor, cause="all_shards"):
    """One worker of ten has scores for the first metric. Its second is `factor` times the others'."""
    rows, is_graded = np.zeros(100, row_dtype(2)), np.arange(100) % 10 == 0
    rows["shard"], rows["worker"], rows["values"] = range(100), np.arange(100) % 10 + 1, (0, 50, 20)
    rows["values"][:, :, 0] = np.random.default_rng(0).random((100, 2)) + np.array([0, 1])
    rows["values"][is_graded, 1, 0] *= factor
    rows["values"][~is_graded, 0] = 0, np.inf, 0
    reports = Reports(rows.tobytes(), {key: f"w{key}" for key in range(1, 11)}, 2)
    entry = Entry("job", StoredSpec.of(SPEC), 1, 2)
    return conclude(Sealed(entry, reports, reports.digest(), [], Note(), cause, True), 3).job


@pytest.mark.parametrize(("factor", "status"), [(1, "final"), (1e6, "incomplete")])
def test_a_job_is_final_only_with_an_estimate(factor, status):
    job = concluded(factor)
    assert (job.status, job.result.estimate is None) == (status, status == "incomplete")


@pytest.mark.parametrize("cause", ["all_shards", "cancelled"])
def test_the_rollouts_of_a_report_that_lacks_the_first_metric_are_unscored(cause):
    assert concluded(1, cause).result.unscored == 90 * 20
