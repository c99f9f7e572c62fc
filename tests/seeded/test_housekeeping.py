from collections import Counter

import pytest

from clippool.protocol.job.job import JobReplica
from clippool.reducer.archiver import Archiver
from clippool.storage.store import SegmentStore
from tests.seeded.housekeeping import Housekeeping
from tests.seeded.loop import Violation
from tests.seeded.schedule import run_schedule

pytestmark = pytest.mark.slow

SEEDS = range(8)


def run_all():
    return sum((run_schedule(seed, kind=Housekeeping) for seed in SEEDS), Counter())


def test_deletions_and_longer_deadlines_hold_under_faults():
    counts = run_all()
    assert counts["jobs deleted"] and counts["deadlines lengthened"]


@pytest.mark.parametrize(
    ("owner", "name", "bug", "promise"),
    [
        (SegmentStore, "_zero", lambda *_: None, "not erased"),
        (Archiver, "renew_log", Archiver.checkpoint, "not erased"),
        (
            JobReplica,
            "deadline_at",
            property(lambda job: job.opened_at + job.spec.deadline_s),
            "early deadline",
        ),
    ],
)
def test_a_planted_bug_is_found(monkeypatch, owner, name, bug, promise):
    monkeypatch.setattr(owner, name, bug)
    with pytest.raises(Violation, match=promise):
        run_all()
