"""Shards whose rollouts came from several workers: in a result, in `compare` and in the workers' record."""

import math

import numpy as np
import pytest
from msgspec import structs

from benchmarks.shared_shards import Fleet, SharedJob
from clippool.analysis.audit import pool_reports, verify
from clippool.analysis.compare import compare_jobs
from clippool.model.job import Job
from clippool.model.provenance import stamped, unpack_ran_by
from clippool.model.report import CountedReport
from clippool.model.spec import Spec
from clippool.record.doubts import Doubted, Doubts, Findings
from clippool.record.fleet import FleetRecord
from clippool.record.jobs import tallies_of
from clippool.record.ran import Ran
from tests.pooling.hostile_rollouts import SingleCase
from tests.pooling.worlds import holds

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")


def run(deal="random", fault="none", seed=0, means=None, **more):
    fleet = Fleet(deal, fault, **{"workers": 20, "broken": 1, "shards": 300} | more)
    return SharedJob.on(fleet, np.random.default_rng(seed), means)


def is_near_the_truth(result, job):
    return abs(result.estimate - job.first.mean()) < result.stderr < 1.3 * job.fault_free().stderr


@pytest.mark.parametrize("deal", ["random", "helpers", "array", "pairs"])
@pytest.mark.parametrize(
    ("fault", "score"), [("zeros", "slow failures"), ("thousandfold", "cost"), ("absurd", "cost")]
)
def test_a_broken_worker_is_cut_flagged_and_named_and_its_partners_are_not(deal, fault, score):
    result = (job := run(deal, fault, score=score, assignment="random")).pool()
    assert result.suspect_workers == ["w0"] and is_near_the_truth(result, job) and not result.age_correction
    assert set(result.flags["downweighted"]) >= set(np.flatnonzero((job.names == "w0").any(axis=1)).tolist())


def test_the_interval_also_believes_a_cut_worker_unless_the_deal_was_random():
    unknown, random = (run(fault="zeros", broken=4, assignment=one).pool() for one in ("unknown", "random"))
    assert holds(unknown.interval, unknown.plain_mean) and not holds(random.interval, random.plain_mean)
    assert unknown.other_reading == pytest.approx(unknown.plain_mean)


@pytest.mark.parametrize(
    "fleet",
    [
        *({"deal": "helpers", "shards": 2000, "rollouts": rollouts} for rollouts in (2, 20)),
        *({"deal": deal} for deal in ("random", "sandboxes", "anonymous", "array")),
    ],
    ids=str,
)
def test_sound_workers_that_share_shards_get_the_figures_of_whole_reports(fleet):
    result, whole = (job := run(**fleet)).pool(), job.pool(tells=False)
    assert structs.replace(result, clip_bound=whole.clip_bound) == whole and not result.suspect_workers


def test_a_worker_that_is_often_preempted_is_not_blamed_for_finishing_only_quick_draws():
    result = (job := run(fault="spot", broken=2, shards=2000)).pool()
    assert not result.suspect_workers and is_near_the_truth(result, job)


def test_of_only_two_workers_that_differ_neither_is_cut_and_the_interval_holds_both():
    result = (job := run(fault="halved", workers=2)).pool()
    assert not result.suspect_workers and result.estimate == pytest.approx(result.plain_mean)
    assert all(holds(result.interval, job.scores[job.names == name].mean()) for name in ("w0", "w1"))


@pytest.mark.parametrize("deal", ["random", "sandboxes", "anonymous"])
@pytest.mark.parametrize("lie", [1e3, 1e7, -1e49])
def test_one_absurd_rollout_costs_no_more_than_its_shard(deal, lie):
    sound = (job := run(deal, score="cost")).pool()
    job.scores[7, 3] = lie
    assert abs((result := job.pool()).estimate - sound.estimate) < 0.2 * sound.stderr
    assert result.flags["downweighted"] == {7} and set(result.suspect_workers) <= {job.names[7, 3]}


@pytest.mark.parametrize(("deal", "rollouts"), [("whole", 1), ("whole", 8), ("random", 8)])
@pytest.mark.parametrize("fault", ["milliseconds", "made-up losses"])
def test_false_lengths_and_losses_are_left_out_of_the_correction_for_age(deal, rollouts, fault):
    result = (job := run(deal, fault, shards=1500, rollouts=rollouts, score="cost", lost=0.1)).pool()
    assert result.suspect_workers == ["w0"] and is_near_the_truth(result, job)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_a_search_finds_no_single_rollout_that_moves_the_estimate_past_the_bound(seed):
    rng, closest = np.random.default_rng(seed), 0
    for _ in range(15):
        move, change = (case := SingleCase(rng)).largest_move(25)
        closest = max(closest, move / (case.pool().clip_bound or math.inf))
        assert closest <= 1, (case.settings, change)
    assert closest > 0.1


def test_the_room_for_workers_that_differ_allows_for_the_rollouts_that_their_helpers_ran():
    """The bias is about five standard errors, and chance adds two."""
    jobs = [run("helpers", "halved", seed, workers=600, broken=60, shards=2000) for seed in range(4)]
    results = [job.pool() for job in jobs]
    rooms = [
        (one.interval[1] - job.first.mean()) / one.stderr for one, job in zip(results, jobs, strict=True)
    ]
    assert np.mean(rooms) > 2.4


def test_a_sender_cannot_say_who_ran_each_rollout():
    assert (claimed := run().provenance()[0]).ran_by and not stamped(claimed, "").ran_by


def closed(job, name, doubted=()):
    spec = Spec(job.world.shards, 60, value_range=(0, 1), rollouts_per_shard=job.world.rollouts, seed=1)
    reports = [
        CountedReport(
            at, 0, float(scores.mean()), None, len(scores), one.worker,
            others=one.others, scores=scores.tolist(), ran_by=unpack_ran_by(one.ran_by),
        )
        for at, (scores, one) in enumerate(zip(job.scores, job.provenance(), strict=True))
    ]  # fmt: skip
    result = pool_reports(spec, reports, doubted=doubted)
    return Job(id=name, status="final", spec=spec, accepted_at="", result=result), reports


@pytest.mark.parametrize("workers", [2, 10])
def test_a_broken_workers_rollouts_make_no_difference_between_two_runs_of_one_model(workers):
    a, b = closed(sound := run(), "a"), closed(run("random", "zeros", 1, sound.means, workers=workers), "b")
    assert holds((found := compare_jobs(*a, *b)).interval, 0) and set(found.widened) == {"undecided"}
    assert verify(*b).matches


def test_a_doubted_worker_that_only_helped_adds_a_reading():
    job = run("array", shards=8, rollouts=4)
    result, reports = closed(job, "a", doubted=["w1"])
    assert result.result.doubted_workers == ["w1"] and verify(result, reports).matches
    assert [doubt.cause for doubt in result.result.doubts] == ["workers_doubted"]


def tallied(job, names, doubted=frozenset(), team_of=lambda _: ""):
    sources = [
        structs.replace(one, teams=tuple(map(team_of, (one.worker, *one.others)))) for one in job.provenance()
    ]
    rows = np.zeros(len(sources), [("worker", "<u8"), ("values", "<f8", (1, 3))])
    rows["worker"], rows["values"][:, 0, 0], rows["values"][:, 0, 2] = (
        range(len(rows)),
        job.scores.mean(axis=1),
        20,
    )
    return dict(
        tallies_of(
            rows["values"],
            Ran.of(rows["worker"], dict(enumerate(sources))),
            0,
            np.zeros(len(rows), int),
            str,
            lambda _: doubted,
            names,
        )
    )


@pytest.mark.slow
@pytest.mark.parametrize(
    ("deal", "fault"), [("random", "faint"), ("random", "none"), ("helpers", "none"), ("helpers", "halved")]
)
def test_the_record_finds_a_worker_whose_single_rollouts_are_a_little_off(deal, fault):
    record, names, doubted = FleetRecord(), {}, frozenset()
    for seed in range(25):
        job = run(deal, fault, seed, shards=100, workers=40)
        record.add(tallied(job, names, doubted)[""], names.get, seed)
        doubted = frozenset(one.name for one in record.doubted())
    assert doubted == job.guilty


def test_one_teams_rollouts_are_no_evidence_about_another_teams_workers():
    def team_of(name):
        return "theirs" if name in ("w0", "w1", "w2") else "ours"

    sound, broken = (
        tallied(run(fault=fault, broken=3), {}, team_of=team_of)["ours"] for fault in ("none", "zeros")
    )
    assert len(sound) == 17 and sound.tolist() == broken.tolist()
    (doubts := Doubts()).learn(Findings("theirs", 1, [Doubted("b", is_higher=True, is_avoided=True)]))
    for team, expected in ("theirs", {"b"}), ("ours", set()):
        source = structs.replace(run().provenance()[0], others=("b",), teams=("ours", team))
        assert doubts.in_job(None, [source]) == expected


def test_sandboxes_with_a_name_for_each_rollout_stay_out_of_the_record():
    assert not tallied(run("sandboxes"), {})
