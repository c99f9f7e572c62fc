"""What release 0.15 kept in checkpoints becomes rows. `tests/migration` has its real data."""

import msgspec
import pytest
from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import Stage, merged
from clippool.model.job import Failure
from clippool.model.note import Note
from clippool.model.provenance import EVERY_ROLLOUT, LostDraw
from clippool.model.rollouts import ReportedRollout
from clippool.model.spec import Spec, StoredSpec, key_of
from clippool.protocol.consensus.state import State
from clippool.protocol.job.checkpoints import Attempt, Checkpoint, Watch
from clippool.protocol.job.older_losses import with_older_losses
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.messages import AddNote, Claim, Copy, Decide, decode_record, encode
from clippool.protocol.messages import Checkpoint as Logged
from clippool.protocol.placement.recovery import DiskHistory
from clippool.protocol.reports.reruns import failed_before, have_failed
from clippool.protocol.reports.values import Entry, RedoDecision, Reports
from clippool.protocol.sync.replay import replay
from tests.protocol.test_fold import single, stored

SPEC = Spec(3, 60, rollouts_per_shard=4, task="t", seed=1, value_range=(0, 1))
ENTRY, KEY = Entry("job", StoredSpec.of(SPEC, 13), 1, 2), key_of("job")
RUNNING = Attempt(0, 0, "red\0w", "run", 0, 4, False, True, (), 10.0, True, window=1)
PREEMPTED = LostDraw(0, "preempted", 3.0, ("v", ""))
CLAIMED = Logged(DiskHistory(format=14))


def kept(*attempts, losses=(), version=1, **more):
    checkpoint = Checkpoint(KEY, 9, list(attempts), list(losses), **{"generation": 0} | more)
    return {1: (version, msgspec.msgpack.encode(checkpoint))}


def noted(*attempts, **more):
    return AddNote(1, KEY, Note(checkpoints=kept(*attempts, **more)))


def replayed(*records, entry=ENTRY, saved=()):
    reports = (
        stored(SPEC, [replace(single(at, shard=1), seconds=2.0) for at in saved]) if saved else Reports()
    )
    state, records = State(lambda key: None), [Copy(KEY, entry, [], reports, Note(), 0), *records]
    assert not replay(state, map(decode_record, map(encode, records)), 0)[1]
    return state.jobs[KEY]


def losses_in(draws):
    rows = draws.array[draws.array["stage"] == Stage.LOST]
    return [
        (rollout - 4, Cause(cause).name.lower(), round(age_s, 6), draws.runners[runner].name)
        for rollout, cause, age_s, runner in rows[["rollout", "cause", "seconds", "runner"]].tolist()
    ]


def losses(*records, **more):
    return losses_in(replayed(*records, **more).table.draws.sealed())


def test_a_running_draw_is_lost_after_those_that_its_shard_had_lost():
    assert losses(noted(RUNNING, losses=[PREEMPTED])) == [(0, "preempted", 3, "v"), (0, "retried", 0, "w")]


def test_it_is_as_old_as_its_job_had_watched_it_since_its_last_saved_score():
    assert losses(noted(RUNNING, watch=Watch(20.0)), saved=[0, 1]) == [(2, "retried", 6, "w")]
    silent = Watch(20.0, [(("red\0w", "run"), 15.0)])
    assert losses(noted(RUNNING, watch=silent), saved=[0, 1]) == [(2, "retried", 1, "w")]


def test_a_draw_that_was_only_cleared_to_start_has_an_age_that_says_nothing():
    cleared = [(at, "preempted", MIN_AGE_S, "w") for at in (1, 2)]
    assert losses(noted(replace(RUNNING, window=2))) == [(0, "retried", 0, "w"), *cleared]


def test_a_list_loses_all_its_rollouts():
    assert [one[:3] for one in losses(noted(replace(RUNNING, may_be_batch=True), watch=Watch(20.0)))] == [
        (at, "retried", 0) for at in range(4)
    ]
    whole = replace(PREEMPTED, rollout=EVERY_ROLLOUT)
    assert losses(noted(losses=[whole])) == [(at, "preempted", 3, "v") for at in range(4)]


def test_a_shard_of_no_size_is_a_rerun():
    entry = replace(ENTRY, stored=StoredSpec.of(replace(SPEC, rollouts_per_shard=None), 13))
    job = replayed(noted(replace(RUNNING, end=2**31 - 1)), entry=entry)
    assert have_failed(failed_before(entry, job.note()), 3).tolist() == [False, True, False]


def test_so_is_one_that_had_failed_unless_a_checkpoint_says_what_it_lost():
    failures = AddNote(1, KEY, Note(failures=[Failure(shard, "raised", "w") for shard in (0, 1)]))
    job = replayed(failures, noted(losses=[PREEMPTED]))
    assert have_failed(failed_before(ENTRY, job.note()), 3).tolist() == [True, False, False]


def test_a_score_that_was_held_back_counts():
    held = ReportedRollout("job", 1, 0, (0.25,), worker="w", seconds=2.0, uri="log", lost=(PREEMPTED,))
    draws = replayed(noted(replace(RUNNING, end=1), last_scores=[held])).table.draws.sealed()
    assert losses_in(draws) == [(0, "preempted", 3, "v")]
    assert (draws.score_matrix[1, 0], draws.text) == (0.25, b"log")


def test_only_the_latest_checkpoint_holds():
    later = noted(losses=[PREEMPTED], version=2)
    assert losses(later, noted(RUNNING)) == [(0, "preempted", 3, "v")]
    assert not losses(noted(RUNNING), AddNote(1, KEY, Note(checkpoints={1: (2, b"")})))


def test_a_replica_that_missed_the_end_of_a_draw_gives_way():
    old, new = noted(replace(RUNNING, worker_id="v")), noted(RUNNING, losses=[PREEMPTED])
    assert losses_in(merged(*(replayed(one).table.draws.bare() for one in (old, new)))) == losses(new)


def test_a_redo_takes_its_workers_ages_away_and_keeps_the_losses_that_its_reports_listed():
    redo = RedoDecision("r", without=["v"], kept=1, losses={2: [LostDraw(1, "error", 0, ("u", ""))]})
    found = losses(noted(losses=[PREEMPTED]), Decide(KEY, 1, redo))
    assert found == [(0, "preempted", MIN_AGE_S, "v"), (5, "error", 0, "u")]


def test_a_later_redo_keeps_them_too():
    redo = RedoDecision("r", without=["v"], kept=1, lost={1: [LostDraw(1, "error", 0, ("u", ""))]})
    assert losses(CLAIMED, Decide(KEY, 1, redo)) == [(1, "error", 0, "u")]


@pytest.mark.parametrize("left", [{"checkpoints": kept(losses=[PREEMPTED])}, {"losses": {1: [PREEMPTED]}}])
def test_what_a_from_job_left_is_listed_in_an_open_job_and_by_a_closed_one(left):
    assert losses(entry=replace(ENTRY, **left)) == [(0, "preempted", 3, "v")]
    closed = conclude(Sealed(ENTRY, Reports(), Reports().digest(), [], Note(), "cancelled", False), 3)
    reports, unknown = with_older_losses(replace(closed, **left), Reports())
    assert (losses_in(reports.draws), unknown) == ([(0, "preempted", 3, "v")], [])


def test_every_replay_finds_the_same_whatever_this_release_has_logged_since():
    older = noted(RUNNING, losses=[PREEMPTED])
    assert losses(older, CLAIMED, Claim(1, {KEY: 1}), CLAIMED) == losses(older)
