"""Holds each row of a closed job's table against what its draw really did."""

import math
from typing import Any, NamedTuple

from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import Stage
from clippool.wire.fleet import Happened
from clippool.worker.streaks import PROBE_S
from tests.seeded.story import require

SLACK_S = 1e-4  # for float32
# A worker's draws may be given up only if it was itself out of reach for so long, within the time before.
UNREACHED_S, LOOK_BACK_S = 2.0, 15.0
FAILURES = Cause.ERROR, Cause.CRASHED, Cause.TIMEOUT


class Row(NamedTuple):
    story: Any
    rollout: int
    draw: int
    stage: Stage
    cause: Cause
    seconds: float
    generation: int
    scores: list  # by the metrics' sorted names, with None for no score
    uri: str
    worker: Any
    run: Any  # None if no worker heard its grant
    is_void: bool
    epoch: int

    def __repr__(self):
        return f"row {self.rollout}.{self.draw} {self.stage.name} {self.cause.name} {self.seconds:.3f} s"

    @property
    def is_given_up(self):
        return self.stage == Stage.SCORED and math.isnan(self.seconds)


def rows_of(story, workers):
    draws, rows, at = story.reading.draws, [], 0
    for row, scores in zip(draws.array, draws.score_matrix.tolist(), strict=True):
        rollout, draw, generation = (row[name].item() for name in ("rollout", "draw", "generation"))
        uri = draws.text[at : at + int(row["uri_bytes"])].decode()
        at += int(row["uri_bytes"]) + int(row["trace_bytes"])
        if not row["epoch"]:  # it is inherited, and `results` checks that against the earlier job's rows
            continue
        worker = workers[row["runner"].item()]
        said = Stage(row["stage"]), Cause(row["cause"]), row["seconds"].item(), generation
        scores = [one if one == one else None for one in scores]
        run, is_void = story.runs.get((rollout, draw)), story.is_void(rollout, worker.name, generation)
        rows.append(Row(story, rollout, draw, *said, scores, uri, worker, run, is_void, row["epoch"].item()))
    return rows


def check_rows(story, rows, oracle, counts):
    by_key = {(row.rollout, row.draw): row for row in rows}
    require(len(by_key) == len(rows), "counted twice", story, "has two rows for one draw")
    for key, run in story.runs.items():
        row = by_key.get(key)
        require(row and row.worker is run.worker, "unlisted draw", story, f"{run} has {row}")
        _check_run(story, row, run)
    for row in rows:
        counts[f"rows {'void' if row.is_void else row.stage.name.lower()}"] += 1
        if not row.is_void:
            _check_is_first_end(story, row)
        if row.stage == Stage.SCORED:
            _check_score(story, row, rows)
        elif row.stage != Stage.DENIED:
            _check_age(story, row)
            if row.stage == Stage.LOST and not row.is_void:
                counts[f"lost as {row.cause.name.lower()}"] += 1
                _check_loss(story, row, oracle)
            if (
                not row.is_void
                and row.run
                and row.run.begun
                and row.worker.name not in {*oracle.bans, *oracle.liars}
            ):
                _check_age_is_fair(story, row, [one for one in rows if one.worker is row.worker and one.run])


def _check_is_first_end(story, row):
    """A saved end never changes, and an end that a later leader did not read never happened."""
    saved = story.ends.get(key := (row.rollout, row.draw))
    require(not saved or saved[:2] == (row.stage, row.cause), "changed end", story, f"{row} was {saved}")
    is_current = row.stage == Stage.GRANTED or row.epoch >= story.open_in.get(key, 0)
    require(
        is_current, "older end", story, f"{row} is of epoch {row.epoch}, and a later leader read it as open"
    )


def _check_run(story, row, run):
    was_redone = any(run.granted_at < one.at for _, one in story.voidings(run.rollout, run.worker.name))
    require(row.is_void or not was_redone, "void draw counts", story, f"{run} was granted before its redo")
    if row.is_void:
        require(row.stage in (Stage.DENIED, Stage.LOST), "void draw counts", story, row)
        return
    if row.stage == Stage.DENIED:
        require(not run.begun or run.ended_as(Happened.HANDED_BACK), "denied draw began", story, run)
    if run.is_acknowledged and run.forgotten_at < story.closed_at:  # `_check_loss` judges a lost one
        verdicts = story.verdicts.get((row.rollout, row.draw), ())
        was_lost_first = any(one.stage == Stage.LOST and one.at <= run.forgotten_at for one in verdicts)
        is_kept = row.stage == Stage.SCORED or (row.stage == Stage.LOST and was_lost_first)
        require(is_kept, "lost acknowledged score", story, f"{run} has {row}")


def _check_score(story, row, rows):
    run, spec = row.run, story.spec
    require(not row.is_void, "void draw counts", story, row)
    if row.is_given_up:
        same_rollout = [one for one in rows if one.rollout == row.rollout or _shares_a_call(story, row, one)]
        lost = [one for one in same_rollout if one.stage == Stage.LOST or one.cause in FAILURES]
        lost = [one for one in lost if one.draw < row.draw or one.rollout != row.rollout]
        own = [one for one in lost if one.cause != Cause.PREEMPTED or _may_have_killed(one)]
        is_spent = len(own) >= spec.max_attempts or any(one.cause == Cause.OVERDUE for one in lost)
        require(not run and not any(row.scores) and is_spent, "wrongly given up", story, same_rollout)
        return
    require(run and run.begun, "wrong score", story, f"{row} never began")
    if row.cause:
        declared = {Cause.ERROR: spec.score_on_error, Cause.TIMEOUT: spec.score_on_timeout}.get(row.cause)
        has_failed = run.ended_as(Happened.FAILED) and run.begun.end.cause == row.cause
        has_failed |= run.is_misfit and row.cause == Cause.ERROR
        is_true = declared is not None and declared in row.scores and (has_failed or _has_hung(story, row))
        require(is_true, "wrong score", story, f"{row} has a declared score")
        return
    is_true = run.ended_as(Happened.SCORED) and run.begun.end.scores == row.scores
    require(is_true, "wrong score", story, f"{row} has {row.scores}")
    uri = f"{story.id}/{row.rollout}/{row.draw}" * (row.worker.form == "rollout")
    require(row.uri == uri, "wrong uri", story, f"{row} has {row.uri!r}")
    is_timed = math.isclose(row.seconds, run.ran_s(math.inf), abs_tol=SLACK_S)
    require(is_timed, "wrong length", story, f"{row} ran {run.ran_s(math.inf):.3f} s")


def _shares_a_call(story, row, other):
    """A shard function cannot get past a rollout that fails."""
    return (
        other.worker.form != "rollout" and other.rollout // story.per_shard == row.rollout // story.per_shard
    )


def _may_have_killed(row):
    return row.run and row.run.begun and row.run.ended_at == row.worker.died_at


def _has_hung(story, row):
    return row.cause == Cause.TIMEOUT and row.seconds >= (story.spec.rollout_timeout_s or 60)


def _check_age(story, row):
    """A failure that may get a declared score is held back, and its draw lasts until it could be told."""
    ran_s = row.run.ran_s(story.closed_at) if row.run else 0
    if row.run and row.run.ended_as(Happened.FAILED) and story.spec.score_on_error is not None:
        ran_s += PROBE_S
    require(
        not row.seconds > max(ran_s, MIN_AGE_S) + SLACK_S, "age too great", story, f"{row} ran {ran_s:.3f} s"
    )


def _verdict_on(story, row):
    """The leader's decision that made this row. None for a draw that is still open."""
    verdicts = story.verdicts.get((row.rollout, row.draw), ())
    fit = [one for one in verdicts if one[:3] == (row.stage, row.cause, row.seconds)]
    return fit[0] if fit else None


def _was_told(row, verdict):
    """Whether its own worker ended it with no score, unasked."""
    end = row.run and row.run.held.end
    is_own = end and end.kind in (Happened.FAILED, Happened.LOST)
    return is_own and verdict and end.at - row.worker.loop.origin_s <= verdict.at and end.cause == row.cause


def _check_loss(story, row, oracle):
    """Neither a lost leader nor a lost gate is a reason to give up a living worker's draw."""
    worker, verdict = row.worker, _verdict_on(story, row)
    require(verdict, "wrong loss", story, f"no leader wrote {row}")
    if row.cause in (Cause.OVERDUE, Cause.SLOW_WORKER):
        waited_s = verdict.at - row.run.started_at if row.run else 0
        is_late = waited_s >= 1 - SLACK_S or verdict.at > story.accepted_at + story.spec.deadline_s - 1
        require(row.cause == Cause.SLOW_WORKER or is_late, "wrong loss", story, row)
        return
    window = verdict.at - LOOK_BACK_S, verdict.at
    reasons = (
        _was_told(row, verdict) or _has_hung(story, row),
        row.run and row.run.is_misfit,
        worker.died_at <= verdict.at,
        _was_needless(story, row, verdict),
        _may_be_a_victim(story, row, verdict, oracle),
        worker.name in story.closed.job.result.convicted_workers or worker.has_lied,
        worker.troubles.seconds(*window) + oracle.muddles.seconds(*window) >= UNREACHED_S,
        oracle.bans.get(worker.name, [math.inf])[0] <= verdict.at,
    )
    require(any(reasons), "living worker given up", story, f"{row} on {worker.name} at {verdict.at:.3f}")


def _may_be_a_victim(story, row, verdict, oracle):
    """Of an open job of the same team and task, which preempts and has a higher priority."""
    return row.cause == Cause.PREEMPTED and any(
        one.spec.preempts
        and one.spec.priority > story.spec.priority
        and (one.owner, one.spec.task) == (story.owner, story.spec.task)
        and one.accepted_at <= verdict.at <= one.closed_at + LOOK_BACK_S
        for one in oracle.stories.values()
    )


def _was_needless(story, row, verdict):
    """A copy is stopped once an earlier draw of its rollout is scored."""
    earlier = (one for draw in range(row.draw) for one in story.verdicts.get((row.rollout, draw), ()))
    return any(one.stage == Stage.SCORED and one.at <= verdict.at for one in earlier)


def _check_age_is_fair(story, row, same_worker):
    """An age is a time by which its worker's scores were heard, and the last such time."""
    verdict = _verdict_on(story, row)
    is_unknown = math.isnan(row.seconds) or row.cause == Cause.UNACCOUNTED
    if is_unknown or _was_told(row, verdict) or row.run.is_misfit or (verdict and verdict.is_scaled):
        return
    heard_at = row.run.started_at + row.seconds
    for other in same_worker:
        if other is row or other.is_void or not other.run.ended_as(Happened.SCORED) or other.run.is_misfit:
            continue
        if other.run.ended_at < heard_at - SLACK_S and row.seconds > MIN_AGE_S + SLACK_S:
            is_heard = other.stage == Stage.SCORED or _was_given_up_first(story, other, verdict)
            require(is_heard, "age outruns a score", story, f"{row} on {row.worker.name}, beside {other}")
        elif other.run.ended_at > heard_at + SLACK_S and other.stage == Stage.SCORED:
            has_failed = row.run.ended_as(Happened.FAILED) and row.run.ended_at < heard_at + SLACK_S
            is_current = has_failed or _was_scored_later(story, other, verdict)
            require(is_current, "stale age", story, f"{row} on {row.worker.name}, beside {other}")


def _was_given_up_first(story, row, verdict):
    return row.stage == Stage.LOST and (not verdict or _verdict_on(story, row).at < verdict.at)


def _was_scored_later(story, row, verdict):
    scored_at = (one.at for one in story.verdicts[row.rollout, row.draw] if one.stage == Stage.SCORED)
    return bool(verdict) and verdict.at < max(scored_at)
