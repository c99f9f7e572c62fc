"""Which of two jobs' named tasks are the same."""

from collections import Counter

import numpy as np
import pytest

from clippool.analysis.pairing import Tasks, match
from clippool.model.spec import Spec

WORDS = [f"t{at}" for at in range(50)]


def suites(**names):
    """Only a name that two suites use has its suite in front, as in the spec of a file."""
    tasks = [(suite, name) for suite, own in names.items() for name in own]
    uses = Counter(name for _, name in tasks)
    spec = Spec(
        shards=50,
        deadline_s=1,
        shard_names=[f"{suite}/{name}" if uses[name] > 1 else str(name) for suite, name in tasks],
        groups={one: [(at, at) for at, (suite, _) in enumerate(tasks) if suite == one] for one in names},
    )
    return Tasks(spec, np.arange(50), np.zeros(50, np.int64), np.zeros(50, bool), spec.group_index())


@pytest.mark.parametrize(
    ("a", "b", "pairs"),
    [
        (suites(code=range(10), math=range(40)), suites(code=range(10), swe=range(40)), 10),
        (suites(code=WORDS[:10], math=WORDS[:40]), suites(code=WORDS[:10], swe=WORDS[:40]), 10),
        (suites(code=range(30), math=range(30, 50)), suites(code=range(30), swe=range(30, 50)), 30),
        (suites(code=range(10), math=range(40)), suites(web=range(10), swe=range(40)), 0),
        (suites(math=range(50)), suites(swe=range(50)), 0),
        (suites(code=range(30), math=range(30, 50)), suites(easy=range(10), hard=range(10, 50)), 50),
        (suites(code=WORDS[:30], math=WORDS[30:]), suites(code=WORDS[:30], maths=WORDS[30:]), 50),
    ],
)
def test_a_name_that_only_counts_its_suites_tasks_pairs_in_no_other_suite(a, b, pairs):
    assert len(match(a, b).at[0]) == len(match(b, a).at[0]) == pairs
