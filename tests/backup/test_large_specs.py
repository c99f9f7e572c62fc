"""What the service adds to a resumed job's spec counts toward no limit."""

from clippool.model import limits
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.server.supervised import Resume, _resumed


def test_a_spec_near_the_limit_is_resumed_with_its_later_labels():
    spec = Submission.of(Spec(shards=1, deadline_s=9, params="x" * (limits.MAX_SPEC_BYTES - 2000))).spec
    resumed = _resumed(spec, Resume(0, "old", "new", None, labels := {"note": "y" * 3000})).spec
    assert (resumed.params, resumed.labels) == (spec.params, labels)
