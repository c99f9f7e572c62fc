"""The vectorised fold of single rollouts, held against the plain one for a shard's scores."""

import math
import pickle
import random

import numpy as np
import pytest

from clippool.model.provenance import LostDraw, Provenance, source_key, unpack_ran_by, unpack_scores
from clippool.model.report import packed
from clippool.model.rollouts import Layout, Packer, ReportedRollout
from clippool.model.scores import summarize_rollouts
from clippool.model.spec import Metric, Spec
from clippool.pooling import passes
from clippool.protocol.consensus.carrying_on import in_new_cells
from clippool.protocol.job.job import headline_column
from clippool.protocol.reports import fold
from clippool.protocol.reports.fold import folded
from clippool.protocol.reports.listing import listing_of
from clippool.protocol.reports.reruns import with_reruns
from clippool.protocol.reports.singles import seen_of, tally
from clippool.protocol.reports.uris import tag_of
from clippool.protocol.reports.values import CONFLICTING, Reports
from clippool.reducer.rollouts import _source

METRICS = {"pass": Metric(), "cost": Metric()}
SPEC = Spec(2, 60, rollouts_per_shard=3)
LOSS = LostDraw(0, "preempted", 2.0)


def stored(spec, rollouts, whole=()):
    """`whole` has (shard, scores, source) for each whole report."""
    uris = [b"" if one.is_pending else one.uri.encode() for one in rollouts]
    rows = [
        (Packer(0, spec).pack(one, tag_of(uri)), _source(one, None), uri)
        for one, uri in zip(rollouts, uris, strict=True)
    ]
    for shard, scores, source in whole:
        summary = summarize_rollouts(scores)
        rows.append((packed().pack(0, shard, 0, 0, summary.unscored, 0, *summary.values), source, b""))
    rows.sort(key=lambda one: int.from_bytes(one[0][8:12], "little"))
    joined = b"".join(source_key(source).to_bytes(8, "little") + row[8:] for row, source, _ in rows)
    names, text = {source_key(source): source for _, source, _ in rows}, b"".join(uri for *_, uri in rows)
    return Reports(joined, names, len(spec.metric_names) or 1, uris=text)


def single(rollout, score=1.0, shard=0, **more):
    return ReportedRollout("job", shard, rollout, score, **{"worker": "w"} | more)


def only_source(spec, rollouts):
    reports = with_reruns(spec, folded(spec, stored(spec, rollouts)), b"")
    return reports.names[reports.array["worker"].item()]


@pytest.mark.parametrize("seed", range(24))
def test_a_fold_has_exactly_the_figures_of_the_same_scores_sent_whole(seed, monkeypatch):
    rng, size = random.Random(seed), random.Random(seed).choice((1, 2, 7, 20))
    monkeypatch.setattr(fold, "SCORES_AT_ONCE", 64)
    plan = {"rollouts_per_shard" if seed % 3 else "max_rollouts_per_shard": size}
    spec = Spec(40, 60, metrics=METRICS, **plan)
    draw = rng.choice((rng.random, lambda: rng.randrange(2), lambda: 0.1, lambda: rng.gauss(1e9, 1e-3)))

    def scores():
        return {name: None if rng.random() < 0.1 else draw() for name in METRICS}

    rollouts = [
        single(
            index,
            scores(),
            shard,
            worker=rng.choice("abc"),
            seconds=rng.choice((None, 2)),
            uri=str(index) * (seed % 2),
        )
        for shard in range(40)
        for index in range(size)
        if rng.random() < 0.9
    ]
    reports = folded(spec, fold.for_folding(spec, raw := stored(spec, rollouts)))
    assert folded(spec, fold.for_folding(spec, raw.with_uris_in_sources())) == reports
    by_shard = {int(row["shard"]): row for row in reports.array}
    for shard in range(40):
        own = {one.rollout: one for one in rollouts if one.shard == shard}
        listed = [
            own[at].scores if at in own else None
            for at in range(spec.planned_rollouts or max(own, default=0) + 1)
        ]
        if not (summary := summarize_rollouts(listed, "pass")):
            assert shard not in by_shard
            continue
        row = by_shard[shard]
        assert (tuple(row["values"].ravel()), row["unscored"]) == (summary.values, summary.unscored)
        if len({one.worker for one in own.values()}) > 1:
            source = reports.names[int(row["worker"])]
            ran_by = [(source.worker, *source.others)[at] for at in unpack_ran_by(source.ran_by)]
            assert {at: ran_by[at] for at in own} == {at: one.worker for at, one in own.items()}
            assert source.worker == own[min(own)].worker
            assert unpack_scores(source.scores, ["cost", "pass"])["cost"] == [
                one and one["cost"] for one in listed
            ]
    shards, n, unscored = tally(
        spec, seen_of(Layout.of(spec), raw.array["shard"]), raw.array, headline_column(spec)
    )
    assert np.array_equal(shards, reports.array["shard"])
    assert np.array_equal(n, reports.array["values"][:, :, 2])
    assert np.array_equal(unscored, reports.array["unscored"])


def test_a_shard_of_one_worker_with_no_lengths_or_losses_has_a_plain_name():
    assert only_source(SPEC, [single(at, uri=f"s3://{at}") for at in range(3)]) == "w"


def test_a_rollout_with_a_later_attempt_is_a_rerun_unless_it_lists_its_losses():
    rollouts = [single(0, attempt=1, lost=()), single(1, attempt=1), single(2, attempt=1, lost=(LOSS,))]
    assert only_source(SPEC, rollouts).lost == (LostDraw(1, "retried"), LostDraw(2, "preempted", 2.0))
    assert only_source(SPEC, [single(at, attempt=1) for at in range(3)]).lost == (LostDraw(-1, "retried"),)
    seeded = Spec(2, 60, rollouts_per_shard=3, seeded=True)
    assert only_source(seeded, [single(0), single(1, attempt=1), single(2, lost=(LOSS,))]) == "w"


def test_a_pending_loss_applies_to_a_score_that_does_not_list_its_own():
    pending = [single(at, None, lost=(LOSS,), is_pending=True) for at in range(3)]
    lost = only_source(SPEC, [single(0), single(1, lost=()), *pending]).lost
    assert [draw.rollout for draw in lost] == [0, 2]


def test_a_shard_is_charged_to_the_worker_that_was_dealt_it_and_teams_stay_apart():
    rollouts = [single(0, worker="b", team="x", dealt_to=("a", "")), single(1, worker="b", team="y")]
    source = only_source(SPEC, [*rollouts, single(2, worker="a", team="", token="fleet")])
    assert (source.worker, source.others, source.teams) == ("a", ("b", "b"), ("", "x", "y"))
    assert unpack_ran_by(source.ran_by) == (1, 2, 0)


@pytest.mark.parametrize(
    ("singles", "is_listed", "is_flagged"),
    [
        ([1, 0, 1], False, False),
        ([1, 1, 1], False, True),
        ([0], False, False),
        ([0], True, True),
        ([1], True, False),
    ],
)
def test_a_whole_report_counts_in_place_of_single_rollouts(singles, is_listed, is_flagged):
    source = Provenance("v", scores=np.array([1.0, 0, 1]).tobytes()) if is_listed else "v"
    raw = stored(SPEC, [single(at, score) for at, score in enumerate(singles)], [(0, [1, 0, 1], source)])
    (row,) = folded(SPEC, raw).array
    assert (row["values"][0, 0], row["attempt"] >= CONFLICTING) == (2 / 3, is_flagged)
    assert [one.worker for one in listing_of(SPEC, raw).counted()] == ["v"] * 3 * is_listed


@pytest.mark.parametrize("is_listed", [False, True])
def test_rollouts_added_to_a_whole_report_give_the_figures_of_all_the_scores(is_listed):
    old, new, spec = [0.3, None, 0.9], [0.25, 0.7], Spec(3, 60, rollouts_per_shard=5)
    scores = np.array([math.nan if one is None else one for one in old]).tobytes() * is_listed
    source = Provenance("v", ("u",), lost=(LostDraw(2, "error"),), scores=scores)
    taken = in_new_cells(spec, SPEC, stored(SPEC, [], [(1, old, source)]), adds_rollouts=True)
    added = stored(spec, [single(3 + at, score, 1) for at, score in enumerate(new)])
    reports = folded(spec, both := Reports(taken.rows + added.rows, taken.names | added.names))
    (row,) = reports.array
    assert tuple(row["values"][0]) == pytest.approx(summarize_rollouts(old + new).values, rel=1e-12)
    source = reports.names[int(row["worker"])]
    assert (row["unscored"], source.others, source.lost) == (1, ("u", "w"), (LostDraw(2, "error"),))
    assert bool(source.scores) == is_listed
    assert sum(one.averaged for one in listing_of(spec, both).counted()) == (0 if is_listed else 2)


@pytest.mark.parametrize("rollouts", [1, 2, 20, 1000])
@pytest.mark.parametrize("orders", [0, 5, 30, 300])
def test_sums_are_rounded_only_once(rollouts, orders):
    rng = np.random.default_rng(0)
    scales = 10.0 ** rng.uniform(-300, 100, 500) * 10.0 ** rng.uniform(-orders, 0, (rollouts, 500))
    matrix = rng.uniform(rng.choice([-1, 0.9], 500), 1, scales.shape) * scales
    assert passes._exact_sums(matrix).tolist() == (sums := list(map(math.fsum, matrix.T.tolist())))
    mean, squares, _ = passes.row_moments(matrix.T.ravel(), rollouts)
    assert mean.tolist() == (np.array(sums) / rollouts).clip(matrix.min(0), matrix.max(0)).tolist()
    assert squares.tolist() == list(map(math.fsum, np.square(matrix - mean).T.tolist()))


def test_rollouts_reach_a_helper_process_whole():
    rollouts = [ReportedRollout("", 0, 0, 1.0, worker="é", lost=(LOSS,)), ReportedRollout("", 1, 2, 0.0)]
    assert pickle.loads(pickle.dumps(reports := stored(SPEC, rollouts))) == reports
