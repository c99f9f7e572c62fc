"""Cancelling a random job and carrying it on keeps every saved score, and lists every rerun."""

import math
from collections import Counter
from functools import partial
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.causes import Cause
from clippool.model.draws import DRAW, WAIVES, WITHDRAWN, Draws, Runner, Stage, merged
from clippool.model.errors import Invalid
from clippool.model.provenance import EVERY_ROLLOUT
from clippool.model.rollouts import Layout
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.model.summaries import Blocks, summed
from clippool.protocol.consensus.inheriting import as_proved
from clippool.protocol.consensus.reblocking import with_rows_of
from clippool.protocol.consensus.taking_over import taken_over, with_all_taken
from clippool.protocol.reports.drawn import drawn_of
from clippool.protocol.reports.draws.sent import merged_draws, with_sent_packed
from clippool.protocol.reports.fold import folded
from clippool.protocol.reports.values import Reports
from tests.scheduler.agents import Agents
from tests.scheduler.test_resumed import resume
from tests.scheduler.test_summaries import begin, result_of, score_of, small_tables  # noqa: F401
from tests.scheduler.world import World, steady

RUNNERS = [Runner(f"w{number}") for number in range(3)]


def blocks_of(spec):
    return Blocks(Layout.of(spec).per_shard, spec.most_rollouts)


def carried_on(spec, old, counted, known_format=15):
    take = partial(taken_over, counted=counted, late=Reports(), old=old)
    spec, taken = with_all_taken(spec, old, take, known_format)
    return spec, taken.reports


class Cancelled:
    """`scores` has each saved rollout's score and worker, and `lost` the rollouts that lost a draw."""

    def __init__(self, random, **spec):
        size = random.choice([1, 4, 10, 30])
        self.spec = Spec(random.randint(2, 12), 60, rollouts_per_shard=size, task="t:run", seed=1, **spec)
        self.scores, self.lost, self._rows, blocks = {}, set(), [], blocks_of(self.spec)
        shares = random.choice([[0, 0.6, 0.6, 1], [0, 0.6, 0.6, 1], [0, 1]])
        for shard in range(self.spec.shards):
            done, graded = random.choice(shares), random.choice([0, 0.8, 1, 1])
            for row in range(blocks.rows):
                number, own = shard * blocks.rows + row, [(shard, index) for index in blocks.of(row)]
                if draw := int(random.random() < 0.2):
                    self._add(random.choice(RUNNERS), number, 0, Stage.LOST, cause=Cause.PREEMPTED)
                    self.lost.update(own)
                if random.random() < done:
                    scores = [random.random() if random.random() < graded else None for _ in own]
                    runner, one = random.choice(RUNNERS), summed([[each] for each in scores], 1, len(own))
                    self.scores.update(
                        (key, (score, runner.name)) for key, score in zip(own, scores, strict=True)
                    )
                    suspect, trace = WAIVES * draw * self.spec.seeded, one.trace * (blocks.rows < size)
                    self._add(runner, number, draw, Stage.SCORED, one.scores[0], trace, suspect=suspect)
                elif random.random() < 0.5:
                    self._add(random.choice(RUNNERS), number, draw, Stage.GRANTED)
                    self.lost.update(own)

    def _add(self, runner, number, draw, stage, score=None, trace="", cause=0, suspect=0):
        row = runner.key, number, draw, 1, 1, 0, 2.0, 0, len(trace), stage, cause, bool(trace), suspect
        self._rows.append((row, math.nan if score is None else score, trace))

    def carried_on(self, known_format=15, **changes):
        rows, scores, traces = ([one[at] for one in self._rows] for at in range(3))
        columns = np.array(rows, DRAW).tobytes(), np.array(scores).tobytes(), "".join(traces).encode()
        counted = Reports(draws=Draws(*columns, {one.key: one for one in RUNNERS}))
        spec = as_proved(replace(self.spec, from_job="old", **changes), counted.draws)
        return carried_on(spec, self.spec, counted, known_format)


def in_rows(spec, rows):
    blocks = blocks_of(spec)
    places = (divmod(number, blocks.rows) for number in rows["rollout"].tolist())
    return {(shard, index) for shard, row in places for index in blocks.of(row)}


def done_and_listed(spec, taken):
    """The rollouts that will not run again, and those that list a lost draw."""
    rows, every = taken.draws.array, range(spec.most_rollouts)
    counted, lost = drawn_of(rows)
    done, listed = in_rows(spec, rows[counted]), in_rows(spec, rows[lost.place])
    for shard, key in taken.array[["shard", "worker"]].tolist():
        done.update((shard, index) for index in every)
        for one in taken.names[key].lost or ():
            listed.update((shard, index) for index in every if one.rollout in (index, EVERY_ROLLOUT))
    return done, listed


def check_figures(spec, taken, scores):
    reports = folded(spec, taken).array
    assert set(reports["shard"].tolist()) == {shard for shard, _ in scores}
    for shard, (mean, _, n) in zip(reports["shard"].tolist(), reports["values"][:, 0].tolist(), strict=True):
        own = [score for key, score in scores.items() if key[0] == shard]
        assert (n, mean) == (len(own), pytest.approx(np.mean(own)))


@pytest.mark.parametrize("seed", range(8))
def test_every_saved_score_stays_and_every_rerun_is_listed(seed):
    random, kinds = Random(seed), Counter()
    for _ in range(25):
        old = Cancelled(random, seeded=random.random() < 0.3)
        without = random.choice([None, None, ["w1"]])
        shards = old.spec.shards + random.choice([0, 1, 3, 25])
        spec, taken = old.carried_on(shards=shards, seeded=False, without_workers=without)
        saved = {key: score for key, (score, name) in old.scores.items() if [name] != without}
        scores = {key: score for key, score in saved.items() if score is not None}
        check_figures(spec, taken, scores)
        done, listed = done_and_listed(spec, taken)
        assert scores.keys() <= done and old.lost | (saved.keys() - done) <= listed
        assert done <= saved.keys()  # so all the others will run
        if blocks_of(spec) == blocks_of(old.spec):
            assert listed <= old.lost | saved.keys() - done
        check_figures(*carried_on(replace(spec, shards=40, rows_per_shard=0), spec, taken), scores)
        kinds[bool(spec.rows_per_shard)] += 1
    assert len(kinds) == 2


def test_a_score_that_is_now_out_of_range_is_a_lost_draw():
    old = next(one for one in map(Cancelled, map(Random, range(99))) if one.spec.rollouts_per_shard == 4)
    high = {key for key, (score, _) in old.scores.items() if (score or 0) > 0.5}
    done, listed = done_and_listed(*old.carried_on(value_range=(0, 0.5)))
    assert high and high <= listed - done


def test_a_seeded_job_keeps_its_waived_draws_in_case_it_proves_not_to_be():
    old = Cancelled(Random(3), seeded=True)
    spec, taken = old.carried_on()
    rows, (done, listed) = taken.draws.array, done_and_listed(spec, taken)
    assert (
        old.lost & done and not listed & done and old.lost <= in_rows(spec, rows[rows["stage"] == Stage.LOST])
    )


def test_a_job_that_proved_not_to_be_seeded_is_carried_on_as_such():
    old = Cancelled(Random(3), seeded=True)
    assert old.carried_on()[0].seeded
    old._add(RUNNERS[0], Layout.of(old.spec).rollouts - 1, 1000, Stage.DENIED, cause=WITHDRAWN)
    spec, taken = old.carried_on()
    assert not spec.seeded and old.lost <= done_and_listed(spec, taken)[1]
    Submission.of(replace(spec, seeded=True)).check_same("new", spec)


@pytest.mark.parametrize("changes", [{"rollouts_per_shard": 8, "top_ups": 2}, {"shards": 30}])
def test_a_top_ups_inherited_rollouts_stay_beside_its_own_summaries(changes):
    """Its function gives one score more than it has seeds."""

    def ran(spec, row, scores):
        one = summed([[score] for score in scores], 1, 1)
        rows = np.zeros(2, DRAW)
        rows["runner"], rows["rollout"] = RUNNERS[0].key, [row, spec.most_rollouts + row]
        rows["stage"], rows["cut_short"], rows["trace_bytes"] = Stage.SCORED, True, len(one.trace)
        columns = rows.tobytes(), np.array(one.scores * 2).tobytes(), one.trace.encode() * 2
        return Draws(*columns, {RUNNERS[0].key: RUNNERS[0]})

    first = Spec(2, 60, rollouts_per_shard=2, task="t:run", seed=1)
    second = replace(first, rollouts_per_shard=5, top_ups=1)
    draws = merged(ran(first, 0, [0.1]), ran(first, 1, [0.2, 0.3]))
    taken = taken_over(second, Reports(draws=draws), Reports(), old=first).reports
    counted = replace(with_sent_packed(Layout.of(second), taken), draws=ran(second, 3, [0.4, 1.0]))
    third = replace(second, **changes)
    third, taken = carried_on(third, second, counted)
    reports = folded(third, replace(taken, draws=merged(taken.draws))).array  # in order, as a table has them
    scores = [0.1, 0.2, 0.3, 0.4, 1.0]
    assert reports["values"][:, 0] == pytest.approx(np.array([[0.4, 5 / np.var(scores, ddof=1), 5]] * 2))


def test_a_second_top_up_keeps_a_shard_that_has_inherited_rollouts_and_a_summary():
    def ran(seeds):
        class Longer(Agents):
            def size_of(self, _brief, _shard):
                return seeds + 1

        world = Longer([1], "list", lambda *_: (1.0, 0.1), turn_s=0.05)
        world.audit = lambda: None
        job = world.submit(1, seeds)
        world.finish()
        return job

    first, second = ran(2), ran(4)
    old = replace(second.spec, from_job=first.id, top_ups=1)
    inherited = taken_over(old, Reports(draws=first.draws()), Reports(), old=first.spec).reports.draws
    stored = Reports(draws=merged_draws(inherited, second.draws().between(3, 4)))
    assert folded(old, stored).array["values"][0, 0, 2] == 5
    spec = replace(old, rollouts_per_shard=8, top_ups=2)
    counted = replace(with_sent_packed(Layout.of(old), stored), stamps=b"")  # as `Jobs._take_over` does
    assert taken_over(spec, counted, Reports(), old=old).shards == 5 / 8


@pytest.mark.parametrize(("shards", "known_format"), [(20, 14), (400, 15)])
def test_a_job_that_cannot_keep_the_rows_of_unfinished_shards_is_refused(monkeypatch, shards, known_format):
    monkeypatch.setattr(limits, "MAX_KEPT_ROWS", 1000)
    jobs = map(Cancelled, map(Random, range(99)))
    old = next(one for one in jobs if one.spec.rollouts_per_shard == 10 and len(one.scores) % 10)
    with pytest.raises(Invalid, match="Finish it first"):
        old.carried_on(known_format, shards=shards)


@pytest.mark.slow
def test_a_larger_job_runs_just_the_rollouts_that_were_not_saved():
    world, job = begin()
    world.until(lambda: len(job.counted()) >= 2)
    kept = with_rows_of(replace(job.spec, shards=13), job.spec)
    world.finish(later := resume(world, job, shards=13, rows_per_shard=kept.rows_per_shard))
    reports = folded(later.spec, Reports(draws=later.draws())).array["values"][:, 0]
    means = [np.mean([score_of(shard, index) for index in range(30)]) for shard in range(13)]
    assert reports[:, 0] == pytest.approx(means) and result_of(later).rollouts == 13 * 30


@pytest.mark.slow
def test_a_leader_deals_the_highest_rows_that_a_job_may_keep():
    (world := World(steady(0.2), turn_s=0.05)).worker(50)
    world.audit, world.is_checked, size = lambda: None, False, limits.MAX_KEPT_ROWS // 1000
    groups = {str(shard): [shard] for shard in range(1000)}
    job = world.submit(1000, size, rows_per_shard=size, groups=groups)
    world.run(2)
    assert 2**21 < max(rollout for rollout, _ in job.rows) < limits.MAX_KEPT_ROWS
