"""What a spec may declare about its rollouts."""

import json

import pytest

from clippool.model.errors import Invalid
from clippool.model.submission import Submission, check_rollout_rules


def submission(**fields):
    return Submission.parse(json.dumps({"shards": 4, "deadline_s": 60} | fields).encode())


@pytest.mark.parametrize(
    ("fields", "error"),
    [
        ({"cleanup_s": 5, "task": None}, "cleanup_s needs a task"),
        ({"rollout_timeout_s": 0}, "rollout_timeout_s"),
        ({"rollout_timeout_s": {"swe": 5}}, "'swe' is not one of the job's groups"),
        ({"score_on_error": -1, "value_range": [0, 1]}, "score_on_error -1.0 is outside value_range"),
        (
            {"score_on_timeout": {"cost": 1}, "metrics": {"pass": {}}},
            "'cost' is not one of the job's metrics",
        ),
        ({"score_on_timeout": {}}, "names no metric"),
        ({"preempts": True, "task": None}, "preempts needs a task"),
        ({"affinity": ""}, "affinity"),
        ({"needs": "gpu"}, "Expected `array`"),
        ({"needs": ["a gpu"]}, r"needs\[0\]"),
        ({"group_needs": {"vision": ["gpu"]}}, "group_needs: 'vision' is not one of the job's groups"),
    ],
)
def test_a_declaration_that_cannot_apply_is_refused(fields, error):
    with pytest.raises(Invalid, match=error):
        check_rollout_rules(submission(**{"task": "t"} | fields).spec)


def test_from_job_carries_them_on_unless_others_are_given():
    old = submission(task="t", seeded=True, score_on_error=0, rollout_timeout_s=5).spec
    new = submission(from_job="old", rollout_timeout_s=9).completed_from(old)
    assert (new.seeded, new.score_on_error, new.rollout_timeout_s) == (True, 0, 9)


def test_from_job_carries_on_where_a_job_belongs():
    groups = {"groups": {"a": [[0, 1]], "b": [[2, 3]]}}
    old = submission(task="t", affinity="m", needs=["x"], group_needs={"b": ["y"]}, preempts=True, **groups)
    new = submission(from_job="old", **groups).completed_from(old.spec)
    assert (new.affinity, new.preempts, new.needs_by_group) == ("m", True, [{"x"}, {"x", "y"}])
