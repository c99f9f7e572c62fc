import itertools

import numpy as np
import pytest
from clippool.reducer.outcome import conclude
from clippool.reducer.refusals import refusals, takes_all
from clippool.reducer.table import ROW, split_by_job

from clippool.ledger.records import Entry
from clippool.model.report import PACKED
from clippool.model.spec import Spec


def test_a_closed_job_with_a_task_still_wants_a_ticket():
    entry = Entry("job", Spec(shards=2, deadline_s=1, task="a:b"), 0, 0, ())
    closed = conclude(entry, np.array([(0, 0, 0.5, 1, 1, 0)], ROW), {0: ""}, [], "deadline", b"", 0)
    rows = PACKED.pack(7, 0, 0, 0.5, 1, 1) + PACKED.pack(7, 1, 0, 0.5, 1, 1)
    assert [refusal.code for refusal in refusals(rows, {7: closed}, assigned=False)] == ["not_assigned"] * 2
    assert [(refusal.index, refusal.code) for refusal in refusals(rows, {7: closed}, assigned=True)] == [
        (1, "closed")
    ]


@pytest.mark.parametrize("task", [None, "a:b"])
def test_the_quick_test_passes_a_run_exactly_when_it_has_no_refusal(task):
    entry = Entry("job", Spec(shards=3, deadline_s=1, task=task, value_range=(0, 1)), 0, 0, ())
    counted = np.array([(0, 0, 0.5, 1, 1, 0), (2, 0, 0.5, 1, 1, 0)], ROW)
    closed = conclude(entry, counted, {0: ""}, [], "deadline", b"", 0)
    reports = [PACKED.pack(7, shard, 0, estimate, 1, 1) for shard in range(4) for estimate in (0.5, 2)]
    verdicts = set()
    for job, assigned, *batch in itertools.product((None, entry, closed), (False, True), reports, reports):
        rows = b"".join(batch)
        verdicts.add(passed := takes_all(job, split_by_job([rows], [0])[7], assigned))
        assert passed == (not list(refusals(rows, {7: job}, assigned)))
    assert verdicts == {False, True}
