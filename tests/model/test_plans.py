"""Before format 8, `rollouts_per_shard` was only the most that a shard had. Such jobs keep that meaning."""

import pytest

from clippool.analysis.audit import verify
from clippool.model.codec import to_json
from clippool.model.errors import Conflict
from clippool.model.job import Job, Result
from clippool.model.report import CountedReport
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec, StoredSpec
from clippool.model.submission import Submission

WRITTEN = Spec(shards=2, deadline_s=9, seed=1, rollouts_per_shard=20)
OLD, NEW = (StoredSpec.of(WRITTEN, format).spec for format in (7, 8))


def asking(**fields):
    return Submission.parse(to_json({"shards": 2, "deadline_s": 9} | fields))


def test_an_earlier_job_has_no_plan():
    assert (OLD.planned_rollouts, OLD.most_rollouts) == (None, 20)
    assert (NEW.planned_rollouts, NEW.most_rollouts) == (20, 20)


@pytest.mark.parametrize("field", ["rollouts_per_shard", "max_rollouts_per_shard"])
def test_either_field_repeats_an_earlier_job(field):
    asking(**{field: 20}).check_same("j", OLD, 7)
    with pytest.raises(Conflict):
        asking(**{field: 21}).check_same("j", OLD, 7)


def test_the_fields_are_different_jobs_now():
    with pytest.raises(Conflict):
        asking(max_rollouts_per_shard=20).check_same("j", NEW)


@pytest.mark.parametrize("fields", [{}, {"rollouts_per_shard": 20}])
def test_a_from_job_carries_the_meaning_on_and_can_be_repeated(fields):
    asked = asking(from_job="j", **fields)
    for old in OLD, NEW:
        spec = asked.completed_from(old)
        assert spec.planned_rollouts == asked.completed_from(spec).planned_rollouts == old.planned_rollouts
        asked.check_same("heir", spec)


@pytest.mark.parametrize(("status", "version"), [("final", 8), ("cancelled", None)])
def test_an_earlier_result_with_small_shards_still_verifies(status, version):
    figures = {"estimate": 0.5, "plain_mean": 0.5, "rollouts": 8, "interval": (0.0, 1.0)} if version else {}
    counts = {"coverage": 1.0, "rollout_coverage": 1.0, "counted": ShardSet.of([0, 1]), "missing": ShardSet()}
    result = Result(estimator_version=version, **counts, **figures)
    job = Job(id="j", status=status, spec=WRITTEN, accepted_at="", result=result)
    assert verify(job, [CountedReport(shard, 0, 0.5, 12, 4, "w") for shard in (0, 1)]).mismatches == []
