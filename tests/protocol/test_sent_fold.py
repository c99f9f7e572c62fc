"""A team's sent rows give the result that the same rollouts give packed, as 0.15 stored them."""

from random import Random

import pytest
from msgspec.structs import replace

from clippool.model.codec import to_json
from clippool.model.provenance import LostDraw
from clippool.model.rollouts import Layout, ReportedRollout
from clippool.model.spec import Spec
from clippool.protocol.job.outcome import pool_reports
from clippool.protocol.reports.draws.sent import as_rows
from clippool.protocol.reports.listing import listing_of
from clippool.protocol.reports.reruns import FailedShards
from clippool.protocol.reports.sources import Folds
from clippool.protocol.reports.values import CONFLICTING, Reports
from tests.protocol.test_fold import METRICS, stored


def random_job(seed):
    random = Random(seed)

    def share():
        return random.choice((0, 0, 0.1, 0.5, 1))

    size, is_planned = random.choice((1, 2, 5)), random.random() < 0.6
    spec = Spec(random.choice((3, 30)), 60, 0.1, seeded=random.random() < 0.2, seed=1)
    spec = replace(spec, **{"rollouts_per_shard" if is_planned else "max_rollouts_per_shard": size})
    spec = replace(spec, **random.choice(({"value_range": (0, 1)}, {}, {"metrics": METRICS})))
    timed, told, later, awaited, gaps, absent = (share() for _ in range(6))
    workers, rollouts = random.choice(("w", "uvw")), []

    def losses():
        causes = random.choices(("preempted", "preempted", "error", "retried"), k=random.choice((0, 1, 3)))
        return tuple(LostDraw(0, cause, random.choice((0, random.random() * 50))) for cause in causes)

    for shard, index in (divmod(number, size) for number in range(spec.shards * size)):
        if random.random() < awaited:
            rollouts.append(ReportedRollout("", shard, index, lost=losses(), is_pending=True))
        if random.random() >= absent / 2 or not shard:
            scores = [None if random.random() < gaps / 2 and shard else random.random() for _ in METRICS]
            one = ReportedRollout("", shard, index, tuple(scores if spec.metrics else scores[:1]))
            one = replace(one, attempt=int(random.random() < later), worker=random.choice(workers))
            one = replace(one, token=random.choice(("", "", "t")) * (len(workers) > 1), uri=f"s3://{shard}")
            seconds = random.random() * 60 if random.random() < timed else None
            rollouts.append(replace(one, seconds=seconds, lost=losses() if random.random() < told else None))
    rows = (packed := stored(spec, rollouts)).array.copy()
    rows["attempt"][
        [random.random() < 0.05 and at < Layout.of(spec).losses_from for at in rows["shard"]]
    ] |= CONFLICTING
    (failed := FailedShards()).add(random.sample(range(spec.shards), int(share() * spec.shards)))
    return spec, replace(packed, rows=rows.tobytes()), random.choice((failed.packed,) * 9 + (None,))


def as_sent(spec, packed):
    draws = as_rows(Layout.of(spec), packed)[1]
    return Reports(metrics=draws.metrics, draws=draws.take(draws.array["rollout"].argsort(kind="stable")))


@pytest.mark.parametrize("seed", range(120))
def test_a_result_and_a_listing_are_those_of_the_packed_rollouts(seed):
    spec, packed, failed = random_job(seed)
    sent = as_sent(spec, packed)
    assert not Folds(spec, sent).figures.names  # it made no object for a shard
    assert Folds(spec, sent).partial == Folds(spec, packed).partial
    assert to_json(pool_reports(spec, sent, failed)) == to_json(pool_reports(spec, packed, failed))
    ours, theirs = (listing_of(spec, one, failed) for one in (sent, packed))
    assert (ours.counted(), ours.lost) == (theirs.counted(), theirs.lost)
