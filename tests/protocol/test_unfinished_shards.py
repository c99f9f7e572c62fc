"""A job with a task and `max_rollouts_per_shard` tells a shard that is unfinished from one that is small."""

from clippool.model.note import Note
from clippool.model.spec import FORMAT, Spec, StoredSpec
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.reports.values import Entry
from tests.protocol.test_fold import single, stored

SPEC = Spec(3, 60, max_rollouts_per_shard=4, task="t", seed=1)
CHECKPOINTS = dict.fromkeys(range(3), (1, b"attempts"))


def closed():
    """Shard 0 has ended after two rollouts, shard 1 has all four, and shard 2 has only its first."""
    rollouts = [*(single(at, shard=1) for at in range(4)), single(0, shard=2)]
    reports, entry = (
        stored(SPEC, rollouts, [(0, [0, 1], "w")]),
        Entry("job", StoredSpec.of(SPEC, FORMAT), 1, 2),
    )
    note = Note(checkpoints=CHECKPOINTS)
    return conclude(Sealed(entry, reports, reports.digest(), [], note, "deadline", False), 3)


def test_the_rollouts_that_an_unfinished_shard_lacks_are_missing():
    assert closed().job.result.unscored == 3


def test_an_unfinished_shard_keeps_its_checkpoint_for_the_next_job():
    assert closed().checkpoints.keys() == {2}
