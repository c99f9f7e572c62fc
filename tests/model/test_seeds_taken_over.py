"""A job's size decides its rollouts' seeds."""

import pytest

from clippool.model.errors import Invalid
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.model.takeover import adds_rollouts, spec_taking_over


def test_a_from_job_gives_no_seed_to_two_rollouts():
    old = Spec(50, 60, task="t:f", rollouts_per_shard=20, seed=1)

    def taken_over(**more):
        spec = spec_taking_over(Submission.of(Spec(100, 60, task="t:f", from_job="old", **more)), old, [])
        adds_rollouts(spec, old, [])
        return spec

    assert taken_over().rollouts_per_shard == 20
    with pytest.raises(Invalid, match="same seeds"):
        taken_over(rollouts_per_shard=10)
