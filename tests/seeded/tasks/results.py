"""Holds a closed job's result, and its list of rollouts, against a plain reading of its checked rows."""

import math
from collections import Counter, defaultdict
from typing import NamedTuple

from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import Stage
from tests.seeded.story import require
from tests.seeded.tasks.figures import wanted_shards
from tests.seeded.tasks.rows import SLACK_S, check_rows, rows_of
from tests.seeded.tasks.truth import Voiding


class Outcome(NamedTuple):
    """Of one rollout."""

    counted: object  # a `Row`, or None while it is not complete
    lost: list  # the rows of its lost draws, with those of the jobs that this one carries on


def outcomes_of(story, workers):
    """The draw that counts is the lowest that is neither lost nor denied."""
    by_rollout = defaultdict(list)
    for row in rows_of(story, workers):
        by_rollout[row.rollout].append(row)
    earlier = outcomes_of(story.forerunner, workers) if story.forerunner else {}
    outcomes, left_out = {}, _left_out(story, earlier)
    with_scores = _shards_with_scores(story, earlier)
    for rollout in range(story.rollouts):
        counted, lost = earlier.get(rollout, Outcome(None, []))
        lost = _without_copies(lost, story.forerunner)
        if rollout // story.per_shard in (story.spec.without_shards or ()):
            counted, lost = None, []
        if counted and rollout not in left_out:
            outcomes[rollout] = Outcome(counted, lost)
            continue
        if counted and rollout // story.per_shard not in with_scores and not counted.is_given_up:
            is_void = counted.worker.name in (story.spec.without_workers or ())
            lost = lost + [counted._replace(stage=Stage.LOST, cause=Cause.ERROR)] * (not is_void)
        rows = sorted(by_rollout[rollout], key=lambda row: row.draw)
        scored = next((at for at, row in enumerate(rows) if row.stage == Stage.SCORED), len(rows))
        is_complete = scored < len(rows) and all(row.stage != Stage.GRANTED for row in rows[:scored])
        own = [row for row in rows[:scored] if row.stage != Stage.DENIED]
        outcomes[rollout] = Outcome(rows[scored] if is_complete else None, lost + own)
    return outcomes


def _without_copies(lost, forerunner):
    """A copy behind an open draw is not inherited, whether it has scored or not."""
    are_open = (at for at, row in enumerate(lost) if row.story is forerunner and row.stage == Stage.GRANTED)
    return lost[: next(are_open, len(lost)) + 1]


def _left_out(story, earlier):
    """The rollouts that its forerunner completed, and that it runs again."""
    counted = {rollout: one.counted for rollout, one in earlier.items() if one.counted}
    with_scores = _shards_with_scores(story, earlier)
    return {
        rollout
        for rollout, row in counted.items()
        if row.is_given_up
        or rollout // story.per_shard not in with_scores
        or row.worker.name in (story.spec.without_workers or ())
        or story.voidings(rollout, row.worker.name)
    }


def _shards_with_scores(story, outcomes):
    return {at // story.per_shard for at, one in outcomes.items() if one.counted and _has_score(one.counted)}


def _has_score(row):
    return any(score is not None for score in row.scores)


def check_result(story, oracle, counts):
    check_rows(story, rows_of(story, oracle.workers), oracle, counts)
    outcomes = outcomes_of(story, oracle.workers)
    _check_listing(story, outcomes)
    _check_figures(story, outcomes, oracle.workers)
    _check_close(story, outcomes)
    convicted = set(story.closed.job.result.convicted_workers)
    require(convicted <= {*oracle.bans, *oracle.liars}, "sound worker convicted", story, convicted)
    # A cancel does not wait for a ban's redo, and gives no estimate.
    for counted, _ in outcomes.values() if story.closed.job.status != "cancelled" else ():
        if counted and not counted.is_given_up:
            confirmed_at = oracle.bans.get(counted.worker.name, [math.inf] * 2)[1]
            require(confirmed_at > story.closed_at, "banned worker counts", story, counted)
            convicted_at = oracle.convictions.get(counted.worker.name, math.inf)
            require(convicted_at > story.closed_at, "convicted worker counts", story, counted)


def _check_listing(story, outcomes):
    listed = {one.shard * story.per_shard + one.rollout: one for one in story.reading.counted}
    require(len(listed) == len(story.reading.counted), "counted twice", story, "lists a rollout twice")
    for rollout, (row, lost) in outcomes.items():
        shown = listed.get(rollout)
        require(bool(shown) == bool(row), "wrong draw counts", story, f"{shown} in place of {row}")
        if not shown:
            continue
        scores = [shown.scores[name] for name in story.spec.metric_names] or [shown.scores]
        is_same = (scores, shown.uri, shown.worker) == (row.scores, row.uri, row.worker.name)
        require(is_same, "wrong draw counts", story, f"{shown} in place of {row}")
        named = [one for one in shown.lost if one.lost_by]
        if redone := _redone_after_resuming(story):
            # An inherited score takes its lost draws with it if its shard is named. If its worker is, only
            # that worker's own go, and the others become unknown.
            is_named = any(shown.shard in one.shards for one in redone)
            others = [row for row in lost if not any(row.worker.name in one.workers for one in redone)]
            require(shown.lost or is_named or not others, "unlisted draw", story, f"{shown} lost {lost}")
            if is_named and len(named) < len(lost):  # a draw that had barely begun starts afresh
                lost = [one for one in lost if one.story is story or not _had_barely_begun(one)]
            lost = lost[len(lost) - max(len(named), sum(one.story is story for one in lost)) :]
        losers = [one.lost_by[0] for one in named]
        is_true = losers == [one.worker.name for one in lost] and (redone or len(named) == len(shown.lost))
        require(is_true, "unlisted draw", story, f"{shown} lost {lost}")
        for one, own in zip(named, lost, strict=True):
            is_too_old = one.age_s > max(own.seconds, MIN_AGE_S) + SLACK_S
            require(not is_too_old, "age too great", story, f"{one} for {own}")


def _had_barely_begun(row):
    return row.stage == Stage.GRANTED and row.seconds <= MIN_AGE_S + SLACK_S


def _redone_after_resuming(story):
    """All that may have voided a score which one job took over from another."""
    if not (old := story.forerunner):
        return []
    left_out = set(story.spec.without_workers or ()) if old.forerunner else None
    return story.redone + [Voiding("", set(), left_out, 0)] * bool(left_out) + _redone_after_resuming(old)


def _check_figures(story, outcomes, workers):
    spec, result = story.spec, story.closed.job.result
    counted = {rollout: one.counted for rollout, one in outcomes.items() if one.counted}
    wanted, is_stopped = wanted_shards(story), result.closed_by == "stopped"
    if is_stopped:  # it counts only whole shards
        wanted_whole = wanted - {at // story.per_shard for at in outcomes.keys() - counted.keys()}
        counted = {at: row for at, row in counted.items() if at // story.per_shard in wanted_whole}
    shards = {at // story.per_shard for at, row in counted.items() if _has_score(row)}
    is_true = set(result.counted) == shards and result.coverage == len(shards) / spec.shards
    require(is_true, "wrong coverage", story, f"counts {result.counted}, not {sorted(shards)}")
    require(set(result.missing) == wanted - shards, "wrong coverage", story, result.missing)
    shares = {
        name: sum(row.scores[column] is not None for row in counted.values()) / story.rollouts
        for column, name in enumerate(spec.metric_names or [""])
    }
    for name, shown in (result.metrics or {"": result}).items():
        is_true = math.isclose(shown.rollout_coverage, shares.get(name, -1), abs_tol=1e-9)
        require(is_true, "wrong coverage", story, f"has {shown.rollout_coverage} of {name!r}, not {shares}")
    status = (
        "final"
        if min(shares.values()) >= spec.min_coverage * len(wanted) / spec.shards - 1e-9
        else "incomplete"
    )
    status = "cancelled" if result.closed_by == "cancelled" else status
    require(story.closed.job.status == status, "wrong status", story, f"is not {status}, with {shares}")
    require((result.estimate is None) == (status != "final"), "wrong status", story, "and its estimate")
    paid = sum(
        bool(row.run and row.run.begun and row.seconds) and row.stage != Stage.DENIED
        for row in rows_of(story, workers)
    )
    require(result.rollouts_run >= paid, "unlisted draw", story, f"ran {paid}, not {result.rollouts_run}")
    if status == "final":
        column = spec.metric_names.index(next(iter(spec.metrics))) if spec.metrics else 0
        scored = [at for at, row in counted.items() if row.scores[column] is not None]
        require(result.rollouts == len(scored), "counted twice", story, f"{result.rollouts} rollouts")
        if len(scored) == story.rollouts:
            mean = sum(counted[at].scores[column] for at in scored) / len(scored)
            require(
                math.isclose(result.plain_mean, mean), "wrong mean", story, f"{result.plain_mean}, not {mean}"
            )
        redrawn = Counter(
            _cause_of(outcomes[at].lost[0])
            for at, row in counted.items()
            if outcomes[at].lost and _has_score(row)
        )
        is_true = redrawn.total() == sum(result.redrawn.values()) or _redone_after_resuming(story)
        require(is_true, "unlisted draw", story, f"has redrawn {result.redrawn}, not {dict(redrawn)}")


def _cause_of(row):
    return (row.cause or Cause.RETRIED).name.lower()


def _check_close(story, outcomes):
    cause, is_final = story.closed.job.result.closed_by, story.closed.job.status == "final"
    awaited = [rollout for rollout, one in outcomes.items() if not one.counted]
    is_justified = {
        "all_shards": not awaited,
        "map_ended": is_final and (not awaited or "close" in story.asked),
        "cancelled": "cancel" in story.asked and not (awaited and story.is_said_to_be_over),
        "stopped": is_final and story.spec.stop,
        "budget": _has_spent_its_budget(story),
        "deadline": story.closed_at >= story.accepted_at + story.spec.deadline_s,
    }
    require(is_justified.get(cause), "early close", story, f"by {cause}, and awaits rollouts {awaited}")


def _has_spent_its_budget(story):
    """`spending` holds what a result says was spent against the calls that were made."""
    spent = story.closed.job.result.spent or {}
    return any(spent.get(unit, 0) >= most for unit, most in (story.spec.budget or {}).items())
