"""Packing a message by columns gives what packing its rollouts one by one does, or leaves it to that."""

import math
import random

import numpy as np
import pytest

from clippool.model import limits
from clippool.model.provenance import LostDraw, Provenance
from clippool.model.rollouts import Packer
from clippool.model.spec import Metric, Spec, key_of
from clippool.model.tokens import Caller
from clippool.reducer.rollouts import _packed, _packed_at_once, _Target
from clippool.wire.rollouts import ABSENT, outcome_layout, packed_outcome, unpack
from clippool.wire.stream import Rollouts

METRICS = {"pass": Metric(value_range=(0, 1)), "cost": Metric()}
ODD_NUMBERS = math.nan, math.inf, -1.0, 1.5, 1e50, 1e12


@pytest.mark.parametrize("metrics", [None, METRICS])
def test_it_packs_the_same_bytes_or_nothing(metrics):
    rng, caller, names, packed_at_once = (
        random.Random(0),
        Caller(frozenset({"report"}), "evals"),
        tuple(sorted(metrics or ())),
        0,
    )
    scoring = {"metrics": metrics} if metrics else {"value_range": (0, 1)}
    specs = {
        "a": Spec(3, 60, rollouts_per_shard=2, **scoring),
        "b": Spec(5, 60, rollouts_per_shard=4, **scoring),
    }
    targets = {job: _Target((0, 0), Packer(key_of(job), spec), names, 14) for job, spec in specs.items()}
    packers, ids = (
        {key_of(job): one.packer for job, one in targets.items()},
        {key_of(job): job for job in specs},
    )

    def pick(usual, *odd):
        return rng.choice(odd if rng.random() < 0.02 else usual)

    def outcome():
        ranks = pick([0, 1], limits.MAX_ATTEMPT + 1), pick([0, 2], 2**32 - 1)
        place = rng.choice(list(ids)), pick(range(3), 3, 5, 2**32 - 1), *ranks, pick(range(2), 2, 4)
        numbers = [pick([ABSENT, 0.1, -0.0, 1.0], *ODD_NUMBERS) for _ in range(1 + (len(names) or 1))]
        return packed_outcome(len(names) or 1).pack(*place, *numbers)

    def provenance():
        lost = pick([None, (), (LostDraw(7, "error", 2, ("w", "")),)], (LostDraw(0, "error", -1),))
        uri = pick(["", "s3://é"], "x" * (limits.MAX_URI_CHARS + 1))
        return Provenance(pick(["", "w"], "w" * 999), token="claimed", lost=lost, uri=uri)

    for _ in range(1000):
        message = Rollouts(1, [provenance() for _ in range(5)], b"".join(outcome() for _ in range(5)), names)
        outcomes, refused = np.frombuffer(message.rows, outcome_layout(len(names) or 1)), []
        singly = _packed(unpack(message, ids.__getitem__), 0, targets, caller, refused)
        part = _packed_at_once(outcomes, message.worker, packers, caller)
        assert bool(part) != bool(refused)
        if part:
            _, rows, sources, uris = zip(*singly[names], strict=True)
            assert part == (list(sources), b"".join(rows), b"".join(uris))
            packed_at_once += 1
    assert 200 < packed_at_once < 800
