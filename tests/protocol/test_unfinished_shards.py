"""A job with a task and `max_rollouts_per_shard` tells a shard that is unfinished from one that is small."""

import pytest
from msgspec.structs import replace

from clippool.model.codec import to_json
from clippool.model.note import Note
from clippool.model.spec import FORMAT, Spec, StoredSpec
from clippool.protocol.job.outcome import Sealed, conclude, folded_at_close
from clippool.protocol.reports.fold import folded
from clippool.protocol.reports.values import Entry
from tests.protocol.test_fold import single, stored

SPEC = Spec(3, 60, max_rollouts_per_shard=4, task="t", seed=1)


def closed():
    """Shard 0 has ended after two rollouts, shard 1 has all four, and shard 2 has only its first."""
    rollouts = [*(single(at, shard=1) for at in range(4)), single(0, shard=2)]
    reports, entry = (
        stored(SPEC, rollouts, [(0, [0, 1], "w")]),
        Entry("job", StoredSpec.of(SPEC, FORMAT), 1, 2),
    )
    return conclude(Sealed(entry, reports, reports.digest(), [], Note(), "deadline", False), 3)


def test_the_rollouts_that_an_unfinished_shard_lacks_are_missing():
    assert closed().job.result.unscored == 3


@pytest.mark.parametrize("min_coverage", [0.2, 1], ids=["final", "incomplete"])
@pytest.mark.parametrize("is_old", [False, True], ids=["closed by 0.13", "closed by 0.12"])
def test_a_closed_jobs_rollouts_fold_as_they_did_at_its_close(is_old, min_coverage):
    spec = replace(SPEC, min_coverage=min_coverage)
    reports = stored(spec, [single(0, shard=0), single(1, shard=1), single(0, shard=2)])
    sealed = Sealed(
        Entry("job", StoredSpec.of(spec, 10), 1, 2), reports, b"", [], Note(), "deadline", min_coverage < 1
    )
    if is_old:
        sealed = sealed._replace(reports=folded(spec, reports, as_before_0_13=True))
    job = (ended := conclude(sealed, 3)).job
    if is_old and job.result.estimator_version:
        ended = replace(ended, body=to_json(replace(job, result=replace(job.result, estimator_version=11))))
    assert (
        folded_at_close(ended, reports).array["unscored"].sum() == job.result.unscored == (1 if is_old else 9)
    )
