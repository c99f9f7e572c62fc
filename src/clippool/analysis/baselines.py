"""What a new goal's baseline must share with its job, as far as their `params` tell. Loads numpy."""

import numpy as np

from clippool.analysis.asked import Asked
from clippool.analysis.evaluation import suites_of
from clippool.analysis.pairing import Tasks, changed_datasets, match
from clippool.model.datasets import datasets_of
from clippool.model.errors import Invalid
from clippool.model.samples import are_other_filters, filter_shown, filters_of
from clippool.model.spec import Spec


def check_same_tasks(spec: Spec, baseline_id: str, baseline: Spec) -> None:
    """A goal pairs each shard with the baseline's of the same number, so `compare` must do so too."""
    if are_other_filters(theirs := filters_of(baseline), ours := filters_of(spec)):
        raise Invalid(
            f"stop.baseline: job {baseline_id} has the scores of lm-eval's filter {filter_shown(theirs)}, "
            f"not those of {filter_shown(ours)}"
        )
    a, b = _planned(baseline), _planned(spec)
    if (a.asked and b.asked) or (a.suites and b.suites) or changed_datasets(a, b):
        first, second = match(a, b).at
        if len(first) < spec.shards or (first != second).any():
            raise Invalid(
                f"stop.baseline: job {baseline_id} has other questions, or has them in another order"
            )


def _planned(spec: Spec) -> Tasks:
    shards, asked = np.arange(spec.shards), Asked.of_job(spec)
    identity = suites_of(spec, asked), asked, (), datasets_of(spec)
    return Tasks(spec, shards, 0 * shards, shards < 0, spec.group_index(), *identity)
