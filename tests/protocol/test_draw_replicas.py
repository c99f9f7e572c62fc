"""Three replicas of a job with draws, whose messages a test delivers by hand."""

import math
import sys
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import ADOPTION_FORMAT, Runner
from clippool.model.fleet import Verdict
from clippool.model.note import Note, RedoRequest
from clippool.model.provenance import LostDraw
from clippool.model.runner_index import RunnerIndex
from clippool.model.spec import Metric
from clippool.protocol.consensus.state import State
from clippool.protocol.draws.answers import on_adopt, on_claim, on_get_draws
from clippool.protocol.draws.claims import Reading, held_in
from clippool.protocol.draws.intake import take_write
from clippool.protocol.ingest import memory
from clippool.protocol.job.comparing import from_bitmap
from clippool.protocol.job.outcome import pool_reports
from clippool.protocol.job.redo_history import history_of
from clippool.protocol.messages import (
    Accept,
    Accepted,
    Adopt,
    Claim,
    Copy,
    Decide,
    GetDraws,
    Nothing,
    Promise,
    ReadJob,
    ReadTable,
    Reject,
    Write,
    decode_record,
    encode,
)
from clippool.protocol.reports import values
from clippool.protocol.reports.draws._rows import BLOCK
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.reports.values import RedoDecision, Reports
from clippool.protocol.sync.replay import replay
from clippool.server.reading import with_progress
from tests.protocol import cluster as plain
from tests.protocol.cluster import KEY, NAMES, A, B, C
from tests.protocol.drawn import random_job
from tests.protocol.test_draw_table import mangled
from tests.protocol.written import (
    DENIED,
    GRANTED,
    LOST,
    SCORED,
    Part,
    Row,
    V,
    W,
    ages_of,
    stages_of,
    write_of,
)

TAKEN, RETRY, FENCED, STALE, CLOSED, MALFORMED, NO_ROOM, BEHIND = Outcome
SPEC = {"task": "t:run", "rollouts_per_shard": 2, "value_range": (0, 1), "close": "auto", "min_coverage": 0.5}


class Cluster(plain.Cluster):
    @classmethod
    def with_job(cls, **spec):
        return super().with_job(**SPEC | spec)

    def _turn(self, name):
        mail, to_copy = super()._turn(name), self.proposers[name].work.to_copy
        while to_copy:
            list((asker := to_copy.pop()).job.table.snapshot_in_slices(self.replicas[name].state.names))
            asker.on_copied(self.now)
            mail += super()._turn(name)
        return mail + (super()._turn(name) if self.replicas[name].out.changed else [])

    def adopt(self, name, epoch, checksum=None, key=KEY):
        """By default, the table that it has."""
        replica = self.replicas[name]
        own = replica.state.jobs[key].table.draws.drawn_checksum
        adopt = Adopt(self.map.version, [ReadTable(key, 1, own if checksum is None else checksum, epoch)])
        return Outcome(*on_adopt(replica, adopt, self.now).outcomes)

    def write(self, names, rows=(), version=None, adopts=True, **more):
        for name in names if adopts else ():
            if self.job(name) and self.job(name).table.draws.adopted < more.get("epoch", 1):
                self.adopt(name, more.get("epoch", 1))
        write = write_of(version or self.map.version, Part(KEY, 1, rows)._replace(**more))
        return [Outcome(*take_write(self.replicas[name], write, self.now).outcomes) for name in names]

    def claim(self, name, epoch, version=None):
        claim = Claim(version or self.map.version, {KEY: epoch})
        return held_in(on_claim(self.replicas[name], claim, self.now), [KEY], RunnerIndex())[KEY]

    def held(self, name):
        return stages_of(self.job(name).table.draws.bare())

    def counted(self, name):
        return self.replicas[name].state.unarchived[KEY].reports.draws

    def redo(self, shards=(), workers=()):
        self.note(NAMES, Note(redos=[RedoRequest(f"{self.job(A).step}", list(shards), list(workers))]))
        self.run()

    def replayed(self, name):
        records = (decode_record(encode(one)) for one in self.replicas[name].out.records)
        state = State(lambda key: None)
        assert not replay(state, records, 0)[1]
        return state.jobs[KEY]

    def rows_sent(self):
        sets = [one.draws for one in self.sent if isinstance(one, Promise)]
        sets += [one.reports.draws for one in self.sent if isinstance(one, Accept | Copy) and one.reports]
        return sum(len(one.array) for one in sets if one)


def scores(rollouts, **fields):
    return [Row(at, scores=(at % 2,), **fields) for at in rollouts]


# Promises


def test_a_replica_that_has_promised_an_epoch_refuses_older_ones_even_after_a_restart():
    cluster = Cluster.with_job()
    assert cluster.claim(A, 2).outcome == TAKEN
    assert cluster.write([A, B], [Row(0, GRANTED)]) == [FENCED, TAKEN]
    assert [(one.outcome, one.promised) for one in map(cluster.claim, [A, A], [1, 2])] == [(FENCED, 2)] * 2
    assert cluster.held(A) == {}
    assert cluster.replayed(A).table.draws.promised == 2


@pytest.mark.parametrize("is_upgrading", [False, True])
def test_a_later_epoch_that_is_written_in_raises_the_promise_and_that_is_logged_with_no_rows(is_upgrading):
    cluster = Cluster.with_job()
    if is_upgrading:
        cluster.replicas[A].adopt(replace(cluster.map, known_format=ADOPTION_FORMAT - 1))
    assert cluster.write([A], epoch=5, adopts=not is_upgrading) == [TAKEN]
    assert cluster.write([A], [Row(0)], epoch=4) == [FENCED]
    assert cluster.replayed(A).table.draws.promised == 5


def test_notes_are_taken_and_logged_with_their_jobs_part_and_a_claim_gives_them_with_the_jobs_age():
    cluster, note = Cluster.with_job(), Note(rollouts_run={7: 3})
    cluster.claim(A, 2), cluster.claim(B, 3)
    for name in A, B:
        cluster.adopt(name, 2)
        write = write_of(cluster.map.version, Part(KEY, 1, epoch=2))
        write.notes = {KEY: [note]}
        take_write(cluster.replicas[name], write, cluster.now)
    assert cluster.replayed(A).notes.total([]) == note and cluster.claim(B, 4).note == Note()
    cluster.now += 5
    held = cluster.claim(A, 4)
    assert held.note == note and held.age_s == cluster.job(A).age_s(cluster.now) >= 5


def test_a_replica_logs_no_note_of_a_job_that_it_lacks_since_that_may_have_been_deleted():
    cluster, notes = Cluster.with_job(), [Note(spent={1: {"dollars": 3.0}})]
    write = write_of(cluster.map.version, Part(KEY, 1))
    cluster.adopt(A, 1)
    write.notes = {KEY: notes, KEY + 1: notes}
    take_write(replica := cluster.replicas[A], write, cluster.now)
    assert replica.out.records[-1].notes == {KEY: notes}


def test_a_promise_moves_with_a_copy_of_its_job():
    cluster = Cluster.with_job()
    cluster.claim(A, 3)
    cluster.replicas[B].on_copy(cluster.job(A).copy(cluster.replicas[A].state.names, 0), 0)
    assert cluster.write([B], [Row(0)], epoch=2) == [FENCED]


def test_a_vote_counts_only_within_one_epoch_of_the_map():
    cluster = Cluster.with_job()
    before = cluster.map.version
    cluster.restart(C)
    for version in before, cluster.map.version + 1:
        assert cluster.write([A], [Row(0)], version) == [RETRY]
        assert cluster.claim(A, 1, version).outcome == RETRY
        assert on_get_draws(cluster.replicas[A], GetDraws(version, KEY, bytes(4)), 0) == Nothing()
    assert cluster.write([A], [Row(0)]) == [TAKEN]


def test_a_claim_shows_first_scores_as_a_bitmap_and_every_other_row():
    cluster = Cluster.with_job()
    rows = [
        Row(0, uri=b"a"),
        Row(0, GRANTED, 1),
        Row(2, LOST, trace=b"why"),
        Row(2, SCORED, 1),
        Row(3, GRANTED),
    ]
    cluster.write([A], [*rows, Row(5), Row(6, GRANTED)], ages=[(3, 0, 7.5), (0, 1, 2)])
    held = cluster.claim(A, 2)
    assert (held.outcome, held.promised, held.nonce, held.reported) == (TAKEN, 2, 1, b"")
    assert from_bitmap(held.first_scored, 8).nonzero()[0].tolist() == [0, 5]
    assert stages_of(held.others) == {
        (0, 1): GRANTED,
        (2, 0): LOST,
        (2, 1): SCORED,
        (3, 0): GRANTED,
        (6, 0): GRANTED,
    }
    assert (held.others.text, ages_of(held.ages)) == (b"", [(0, 1, 2), (3, 0, 7.5)])
    assert (list(stages_of(held.sample)), held.sample.text) == ([(0, 0), (5, 0)], b"")

    def get(*numbers):
        return on_get_draws(
            cluster.replicas[A], GetDraws(cluster.map.version, KEY, np.array(numbers, "<u4").tobytes()), 0
        )

    assert (list(stages_of(get(0, 1).draws)), get(0, 1).draws.text) == ([(0, 0), (0, 1)], b"a")
    assert get(8) == get(1, 0) == get(1, 1) == Nothing()


# Writes


def test_a_saved_end_is_final_whatever_the_epoch_of_a_later_grant():
    cluster = Cluster.with_job()
    cluster.write([A], [Row(0), Row(1, DENIED), Row(2, LOST)])
    cluster.write([A], [Row(at, GRANTED, epoch=2) for at in range(3)], epoch=2, ages=[(0, 0, 5), (2, 0, 5)])
    assert cluster.held(A) == {(0, 0): SCORED, (1, 0): DENIED, (2, 0): LOST}
    assert not cluster.claim(A, 3).ages


@pytest.mark.parametrize(
    "bad", [Row(8), Row(1, scores=(2,)), Row(1, epoch=2), Row(1, generation=1), Row(1, stage=9)], ids=str
)
def test_a_replica_takes_all_of_a_jobs_part_or_none_and_ages_never_outrun_scores(bad):
    cluster = Cluster.with_job()
    cluster.write([A], [Row(0, GRANTED), Row(1, GRANTED)], ages=[(0, 0, 1), (1, 0, 1)])
    assert cluster.write([A], [Row(2), bad], ages=[(0, 0, 9)], is_over=True) == [MALFORMED]
    assert cluster.job(A).ending.ended_at is None
    held = cluster.claim(A, 2)
    assert (list(cluster.held(A)), ages_of(held.ages)) == ([(0, 0), (1, 0)], [(0, 0, 1), (1, 0, 1)])


def test_each_job_of_a_write_has_its_own_outcome_and_only_what_was_taken_is_logged():
    cluster, wide = Cluster.with_job(), {"value_range": None, "metrics": {"a": Metric((0, 1)), "b": Metric()}}
    replica = cluster.replicas[A]
    for key, spec in (1, SPEC | wide), (2, SPEC), (3, {}), (4, SPEC):
        replica.on_copy(Copy(key, plain.entry_of(**spec), [], Reports(), Note(), 0, promised=key), 0)
    for key in 1, KEY:
        cluster.adopt(A, 1, key=key)
    cluster.adopt(A, 9, key=4)
    parts = [
        Part(2, 1, [Row(0, uri=b"fenced")]),
        Part(1, 1, [Row(0, scores=(1, 70), uri=b"one")], metrics=2),
        Part(5, 1, [Row(0, uri=b"unknown")]),
        Part(3, 1, [Row(0)], epoch=9),
        Part(KEY, 1, [Row(1, GRANTED, uri=b"two")], [(1, 0, 4)]),
        Part(4, 1, [Row(0, scores=(1, 1))], epoch=9, metrics=2),
    ]
    written = take_write(replica, write_of(cluster.map.version, *parts), 0)
    assert list(written.outcomes) == [FENCED, TAKEN, RETRY, CLOSED, TAKEN, MALFORMED]
    assert replica.out.records[-1] == write_of(cluster.map.version, parts[1], parts[4]._replace(ages=()))
    assert replica.out.wanted == {5}


def test_a_write_runs_no_python_for_each_job_or_row():
    def calls(jobs, rows):
        replica, counted = (cluster := Cluster()).replicas[A], []
        for key in range(jobs):
            replica.on_copy(Copy(key, plain.entry_of(**SPEC, shards=100), [], Reports(), Note(), 0), 0)
            cluster.adopt(A, 1, key=key)
        for stage in GRANTED, SCORED:
            parts = [
                Part(key, 1, scores(range(rows), stage=stage, uri=b"uri"), [(0, 0, 1)]) for key in range(jobs)
            ]
            write = write_of(cluster.map.version, *parts)
            sys.setprofile(lambda _, event, __: counted.append(event) if stage == SCORED else None)  # noqa: B023
            written = take_write(replica, write, 0)
            sys.setprofile(None)
            assert set(written.outcomes) == {TAKEN}
        return len(counted)

    assert calls(2, 1) == calls(100, 20) > 0


def test_ages_are_not_logged():
    cluster = Cluster.with_job()
    cluster.write([A], [Row(0, GRANTED, seconds=3)], ages=[(0, 0, 4)])
    logged = len(cluster.replicas[A].out.records)
    assert cluster.write([A], ages=[(0, 0, 5), (0, 0, 2)]) == [TAKEN]
    assert len(cluster.replicas[A].out.records) == logged
    assert ages_of(cluster.job(A).table.draws.ages()) == [(0, 0, 5)]
    assert not cluster.replayed(A).table.draws.ages()


def test_a_write_must_name_the_jobs_nonce_and_generation():
    cluster = Cluster.with_job()
    assert cluster.write([A], [Row(0)], nonce=2) + cluster.write([A], [Row(0)], generation=1) == [
        CLOSED,
        RETRY,
    ]
    assert cluster.replicas[A].out.wanted == {KEY}
    cluster.redo([(0, 0)])
    assert cluster.write([A], [Row(0)]) == [STALE]
    assert cluster.held(A) == {}
    assert cluster.write([A], [Row(0, generation=1)], generation=1) == [TAKEN]
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run()
    assert cluster.write([A], generation=1) == [cluster.claim(A, 9).outcome] == [CLOSED]


@pytest.mark.slow
def test_no_mangled_write_raises_and_a_replay_gives_the_same_table():

    cluster, random, outcomes = Cluster.with_job(close="hold"), Random(0), set()
    cluster.adopt(A, 2)
    for _ in range(2000):
        epoch, at = cluster.job(A).table.draws.promised or 1, random.randrange(8)
        part = Part(
            KEY, 1, [Row(at, random.randint(1, 4), random.randrange(3), uri=b"abc")], [(at, 0, 1)], epoch
        )
        write = write_of(cluster.map.version, part, part)
        columns = (
            mangled(random, one) for one in (write.heads, write.rows, write.scores, write.text, write.ages)
        )
        outcomes.update(
            take_write(cluster.replicas[A], Write(write.version, *columns, write.runners), 0).outcomes
        )
    assert outcomes == {TAKEN, RETRY, FENCED, CLOSED, MALFORMED, BEHIND}
    live, replayed = cluster.job(A).table.draws, cluster.replayed(A).table.draws
    assert (live.sealed(), live.promised) == (replayed.sealed(), replayed.promised)


@pytest.mark.parametrize("refusal", [RETRY, NO_ROOM])
def test_uris_count_toward_the_memory_and_wait_when_it_is_full_unless_they_can_never_fit(
    refusal, monkeypatch
):
    if refusal == RETRY:
        monkeypatch.setattr(memory, "_is_stuck", lambda *_: False)
    cluster = Cluster.with_job(shards=100)
    state = cluster.replicas[A].state
    admitted = state.open_cells
    assert cluster.write([A], scores(range(200), stage=GRANTED)) == [TAKEN]
    assert state.open_cells == admitted
    state.most_cells = 3000
    outcomes = [cluster.write([A], scores([at], uri=b"x" * 2000))[0] for at in range(200)]
    taken = outcomes.index(refusal)
    assert set(outcomes[taken:]) == {refusal}
    assert 3000 * 64 < taken * 2000 <= state.draw_bytes <= state.open_cells * 64 < 1.6 * 3000 * 64
    assert cluster.write([A], scores([199])) == [TAKEN]
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run()
    assert state.open_cells == state.draw_bytes == 0


# Closing


def test_a_job_closes_only_once_its_leader_awaits_nothing_and_replicas_that_agree_send_no_rows():
    cluster = Cluster.with_job()
    cluster.write(NAMES, scores(range(8), uri=b"s3://log"))
    cluster.run(after_s=50)
    assert not cluster.result(A)
    cluster.write(NAMES, is_over=True)
    cluster.run()
    assert {(one.estimate, one.closed_by) for one in map(cluster.result, NAMES)} == {(0.5, "all_shards")}
    assert cluster.counted(A) == cluster.counted(C)
    assert (cluster.counted(A).text, cluster.rows_sent()) == (b"s3://log" * 8, 0)


@pytest.mark.parametrize(("scored", "closed_by"), [(4, "map_ended"), (3, "deadline")])
def test_one_that_is_over_closes_at_once_if_its_coverage_allows(scored, closed_by):
    cluster = Cluster.with_job()
    cluster.write(NAMES, [*scores(range(scored)), Row(7, scores=(math.nan,))], is_over=True)
    cluster.run()
    assert bool(cluster.result(A)) == (closed_by == "map_ended")
    cluster.run(after_s=100)
    assert (cluster.result(A).closed_by, cluster.result(A).rollout_coverage) == (closed_by, scored / 8)


def test_one_that_has_given_up_a_whole_shard_does_not_say_that_all_were_counted():
    cluster = Cluster.with_job()
    cluster.write(NAMES, [*scores(range(6)), *(Row(at, scores=(math.nan,)) for at in (6, 7))], is_over=True)
    cluster.run()
    assert (cluster.result(A).closed_by, list(cluster.result(A).missing)) == ("map_ended", [3])


def test_a_quick_copy_completes_no_rollout_while_its_first_draw_runs():
    cluster = Cluster.with_job(min_coverage=1)
    cluster.write(NAMES, [*scores(range(7)), Row(7, GRANTED), Row(7, draw=1, scores=(1,))])
    cluster.note(NAMES, Note(map_ended=True))
    cluster.run(after_s=5)
    assert not cluster.result(A)
    cluster.write(NAMES, [Row(7, scores=(0,))])
    cluster.run()
    assert cluster.result(A).estimate == 3 / 8


def test_a_held_job_waits_for_its_team_though_its_leader_is_done():
    cluster = Cluster.with_job(close="hold")
    cluster.write(NAMES, scores(range(8)), is_over=True)
    cluster.run(after_s=5)
    assert not cluster.result(A)
    cluster.note(NAMES, Note(map_ended=True))
    cluster.run()
    assert cluster.result(A).estimate == 0.5


@pytest.mark.parametrize("cause", ["cancelled", "deadline", "map_ended"])
def test_a_seal_never_waits_for_the_leader_and_keeps_open_draws_with_their_ages(cause):
    cluster = Cluster.with_job()
    cluster.write(NAMES, scores(range(4)) + scores(range(4, 8), stage=GRANTED), ages=[(4, 0, 1), (5, 0, 1)])
    cluster.write([B, C], [Row(5)], ages=[(4, 0, 9), (6, 0, 0)])
    if cause != "deadline":
        cluster.note(NAMES, Note(**{cause: True}))
    cluster.run(after_s=100 if cause == "deadline" else 1)
    assert {cluster.result(name).closed_by for name in NAMES} == {cause}
    assert cluster.counted(A) == cluster.counted(B) == cluster.counted(C)
    rows = cluster.counted(A).array[4:]
    assert rows["stage"].tolist() == [GRANTED, SCORED, GRANTED, GRANTED]
    np.testing.assert_array_equal(rows["seconds"], [9, 1, 0, math.nan])
    assert not any(isinstance(one, Reject) for one in cluster.sent)


def test_a_sealed_job_takes_no_write_and_gives_no_promise():
    cluster = Cluster.with_job()
    cluster.note([A], Note(cancelled=True))
    cluster.run(lose=[Promise])
    assert cluster.write(NAMES, [Row(0)]) == [RETRY] * 3
    assert cluster.claim(B, 1).outcome == RETRY


def test_a_vote_on_a_result_with_ages_is_replayed_and_another_proposer_finishes_it():
    cluster = Cluster.with_job()
    cluster.write(NAMES, [Row(0), Row(1, GRANTED)])
    cluster.write([A], ages=[(1, 0, 6)])
    cluster.note([A], Note(cancelled=True))
    cluster.run([A, B], lose=[Accepted])
    assert cluster.replayed(B).register.accepted == cluster.job(A).register.accepted
    cluster.dead.add(A)
    cluster.run([B, C])
    cluster.run([B, C], after_s=5)
    assert cluster.counted(C).array["seconds"].tolist() == [1, 6]


@pytest.mark.parametrize("seed", range(20))
def test_the_seal_has_every_row_that_a_quorum_took_however_many_slices_that_takes(seed, monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 1000)
    cluster, random = Cluster.with_job(shards=50, rollouts_per_shard=10), Random(seed)
    for stage in GRANTED, SCORED:
        quorums = [B, C], *(random.sample(NAMES, 2) for _ in range(4))
        for quorum, rollouts in zip(
            quorums, np.split(np.array(random.sample(range(500), 500)), 5), strict=True
        ):
            cluster.write(quorum, scores(rollouts.tolist(), stage=stage))
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run(among := [A, random.choice([B, C])])
    assert any(one.draws_next for one in cluster.sent if isinstance(one, Promise))
    assert all(
        len(one.draws.rows) < 4 * 1000 + BLOCK * 40
        for one in cluster.sent
        if isinstance(one, Promise) and one.draws
    )
    for name in among:
        assert stages_of(cluster.counted(name)) == {(at, 0): SCORED for at in range(500)}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(25))
def test_a_replica_and_its_progress_find_the_coverage_that_pooling_does(seed):
    spec, reports = random_job(seed, 40)
    pooled = pool_reports(spec, reports)
    least = min((one.rollout_coverage for one in pooled.metrics.values()), default=pooled.rollout_coverage)
    for min_coverage in least, least + 1e-6:
        if 0 < min_coverage <= 1:
            entry, replica = plain.entry_of(), Cluster().replicas[A]
            entry = replace(entry, stored=entry.stored.of(replace(spec, min_coverage=min_coverage)))
            replica.on_copy(Copy(KEY, entry, [], reports, Note(), 0), 0)
            assert replica.state.jobs[KEY].is_covered() == (min_coverage == least)
            state = replica.on_read_job(ReadJob(replica.map.version, KEY, "progress", start=0), 0)
            assert with_progress(entry, [state]).progress.rollout_coverage == pytest.approx(
                pooled.rollout_coverage
            )


# Redos


def test_a_redo_of_a_worker_voids_its_draws_and_the_job_awaits_its_leader_again():
    cluster = Cluster.with_job(min_coverage=1)
    cluster.write(
        NAMES, scores(range(5)) + scores([5, 6], runner=V) + [Row(7, GRANTED, runner=V)], is_over=True
    )
    cluster.redo(workers=["v"])
    held = cluster.claim(A, 2)
    assert (from_bitmap(held.first_scored, 8).sum(), list(stages_of(held.others))) == (
        5,
        [(5, 0), (6, 0), (7, 0)],
    )
    assert (held.redos[0].workers, held.redos[0].kept) == (["v"], 2.5)
    again = {"epoch": 2, "generation": 1}
    cluster.write(NAMES, [Row(at, draw=1, scores=(1,), **again) for at in (5, 6, 7)], **again)
    cluster.run(after_s=5)
    assert not cluster.result(A)
    cluster.write(NAMES, is_over=True, **again)
    cluster.run()
    assert (cluster.result(A).estimate, list(cluster.result(A).redone[0].rollouts)) == (5 / 8, [5, 6])


def test_a_row_that_the_redos_quorum_never_saw_is_void_all_the_same():
    cluster = Cluster.with_job()
    cluster.write(NAMES, scores(range(4)))
    cluster.write([C], scores([4, 5], runner=V) + scores([6]))
    cluster.note([A, B], Note(redos=[RedoRequest("r", [(3, 3)], ["v"])]))
    cluster.run([A, B])
    cluster.replicas[C].on_copy(cluster.job(A).copy(cluster.replicas[A].state.names, 0), 0)
    cluster.write([A, C], is_over=True, generation=1)
    cluster.run([A, C])
    assert list(cluster.result(A).counted) == [0, 1]
    assert [stages_of(cluster.counted(A))[at, 0] for at in (4, 5, 6)] == [DENIED] * 3


def test_a_redo_leaves_lost_draws_as_it_leaves_those_of_reports():

    kinds = [
        (cause, age_s, cut)
        for cause in (Cause.PREEMPTED, Cause.ERROR)
        for age_s in (0, MIN_AGE_S, 8)
        for cut in (0, 1)
    ]
    for named, workers in ([], ["v"]), ([(0, 0)], []), ([(0, 0)], ["v"]), ([(0, 3)], []), ([(1, 1)], ["x"]):
        cluster = Cluster.with_job()
        rows = [
            Row(0, LOST, at, V, seconds=age_s, cause=cause, cut_short=cut)
            for at, (cause, age_s, cut) in enumerate(kinds)
        ]
        cluster.write(NAMES, rows + scores([7]))
        cluster.redo(named, workers)
        job, lost = (
            cluster.job(A),
            [LostDraw(0, cause.name.lower(), age_s, ("v", ""), bool(cut)) for cause, age_s, cut in kinds],
        )
        expected = history_of(job.table.layout, job.redos).outlasting(lost, 0, 0)
        shown = (rows := job.table.draws.sealed().array)[rows["stage"] == LOST]
        assert [
            (Cause(cause).name.lower(), round(age_s, 6))
            for cause, age_s in shown[["cause", "seconds"]].tolist()
        ] == [(one.cause, one.age_s) for one in expected]


@pytest.mark.parametrize(("stage", "is_redone"), [(SCORED, True), (LOST, True), (DENIED, False)])
def test_no_result_rests_on_a_banned_workers_draw_though_only_one_replica_knows_of_the_ban(stage, is_redone):
    cluster = Cluster.with_job()
    cluster.write(
        NAMES, [*scores(range(7)), Row(7, stage, runner=Runner("liar", "red")), Row(7, draw=1, runner=W)]
    )
    rulings = cluster.replicas[B].rulings
    rulings.merge([rulings.by_operator("liar", Verdict(worker="liar", kind="banned", reason="it lies"), 1)])
    cluster.write(NAMES, is_over=True)
    for _ in range(3):
        cluster.run([A, B], after_s=1)
    assert bool(cluster.result(A)) != is_redone
    if is_redone:
        cluster.write([A, B], is_over=True, generation=1)
        cluster.run([A, B])
        assert (cluster.result(A).convicted_workers, cluster.result(A).estimate) == (["liar"], 3.5 / 8)


def test_a_write_with_an_unreadable_runner_changes_nothing():
    cluster = Cluster.with_job()
    cluster.adopt(A, 1)
    write = write_of(cluster.map.version, Part(KEY, 1, [Row(0)], [], 1))
    runners, write.runners = write.runners, dict.fromkeys(write.runners, b"\xc1")
    assert [*take_write(cluster.replicas[A], write, 0).outcomes] == [MALFORMED]
    assert not cluster.job(A).table.draws.count
    write.runners = runners
    assert [*take_write(cluster.replicas[A], write, 0).outcomes] == [TAKEN]


def test_a_lifted_seal_begins_no_generation_for_the_next_leader():
    cluster = Cluster.with_job()
    for name in NAMES:
        cluster.replicas[name].on_decide(Decide(KEY, 1, RedoDecision()), 0)
    cluster.redo([(0, 0)])
    loaded = Reading(cluster.job(A).entry, [cluster.claim(name, 2) for name in (A, B)]).loaded()
    assert (len(cluster.job(A).redos), loaded.generation) == (2, 1)
    assert cluster.write([A], [Row(0)], epoch=2, generation=loaded.generation) == [TAKEN]


def test_a_redo_of_a_shard_lists_no_copy_that_was_behind_a_score():
    cluster, stopped = Cluster.with_job(), {"cause": Cause.PREEMPTED, "seconds": 8}
    behind = [Row(0), Row(0, LOST, 1, **stopped), Row(0, GRANTED, 2)]
    ahead = [Row(1, LOST, **stopped), Row(1, draw=1), Row(1, LOST, 2, **stopped)]
    cluster.write(NAMES, [*behind, *ahead, Row(7)])
    cluster.redo([(0, 0)])
    cluster.write(
        NAMES, [Row(0, LOST, 3, generation=1, **stopped), Row(0, draw=4, generation=1)], generation=1
    )
    cluster.redo([(0, 0)])
    shown = stages_of(cluster.job(A).table.draws.sealed())
    assert [key for key, stage in shown.items() if stage == LOST] == [(0, 3), (1, 0)]
