"""What holds of a scheduler's state between any two calls. It is slow, and is meant for tests."""

import numpy as np

from clippool.scheduler.columns import Array, Shortlist, totals, where
from clippool.scheduler.decks import ROLLOUT_BITS
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, CLAIMED, ENDED, LISTED, NO_SEAT, OPEN, QUEUED, RESERVED, TRIAL
from clippool.wire.fleet import MAX_SEATS, Do, Happened


def check(state: State) -> None:
    draws, jobs, workers, seats = state.draws, state.jobs, state.workers, state.seats
    phase, is_seated, is_unsent = draws.phase, draws.seat != NO_SEAT, draws.owed == Do.GRANT.value
    # These need no seat, and are settled in the next turn. See `ending._lose_unseated`.
    is_unordered = ~is_seated & draws.is_along & (draws.told == Happened.LOST.value)
    is_unordered &= draws.is_follower & (draws.run > 0) & (draws.number + 1 >= state.journal.number)
    is_awaited = _among(phase, QUEUED, RESERVED, LISTED, OPEN)
    runs, reserved = state.runs, state.reserved.draw[state.reserved.rows_of(np.arange(state.runs.capacity))]
    is_counted, holds_slot = draws.is_busy & (draws.run == 0), runs.worker > 0
    seated, is_granted = where(is_seated), (phase == OPEN) | (phase == TRIAL)
    places = seats.first[draws.worker[seated]] + draws.seat[seated]
    rules: dict[str, bool | np.bool_ | Array] = {
        "the rows in use are counted": draws.count == np.count_nonzero(phase),
        "jobs and workers are indexed": (jobs.count, workers.count)
        == (len(state.job_rows), len(state.worker_rows)),
        "each draw has a job": (jobs.stage[draws.job] > 0) == (phase > 0),
        "each draw but a queued one has a worker": (workers.key[draws.worker] > 0)
        == ((phase > QUEUED) & (phase != RESERVED)),
        "only an active job awaits draws": jobs.stage[draws.job[is_awaited | is_granted]] == ACTIVE,
        "a job's `left` is its deck and its awaited draws": (
            jobs.left == jobs.undealt + totals(draws.job, is_awaited, jobs.capacity)
        ),
        "only undealt rollouts are kept back": jobs.kept_back <= jobs.undealt,
        "a job's busy draws are counted": jobs.busy
        == totals(draws.job, is_counted, jobs.capacity) + totals(runs.job, holds_slot, jobs.capacity),
        "a worker's busy draws are counted": workers.busy
        == totals(draws.worker, is_counted, workers.capacity)
        + totals(runs.worker, holds_slot, workers.capacity),
        "a run's members are counted": (
            runs.open == totals(draws.run, _among(phase, LISTED, OPEN) & (draws.run > 0), runs.capacity)
        ),
        "only an awaited draw has a run": is_awaited | (draws.run == 0),
        "a run lists its reserved draws": np.array_equal(np.sort(reserved), where(phase == RESERVED))
        and np.array_equal(draws.run[reserved], np.arange(runs.capacity).repeat(state.reserved.size)),
        "a run has a worker or one queued head": (runs.job > 0)
        == holds_slot | (totals(draws.run, (phase == QUEUED) & (draws.run > 0), runs.capacity) == 1),
        "a draw that has ended is not busy": ~(draws.is_busy & (draws.told > Happened.STARTED.value)),
        "a draw has a seat once its grant is sent": (
            is_seated == (_among(phase, CLAIMED, ENDED) | is_granted & ~is_unsent & ~is_unordered)
        ),
        "a seat names its draw": (seats.draw[places] == seated) & (draws.seat[seated] < MAX_SEATS),
        "no other seat is taken": len(state.seated(where(seats.size))) == len(seated),
        "a seat is freed only after its end is told": draws.told[draws.owed == Do.FORGET.value] > 1,
        "only a draw that the table does not await is stopped or forgotten": (
            phase[_among(draws.owed, Do.STOP, Do.FORGET)] == ENDED
        ),
        "an unsent grant is of its worker's session": (
            draws.session[is_unsent] == workers.session[draws.worker[is_unsent]]
        ),
        "each session has its link": state.link_rows
        == dict(
            zip(workers.link[workers.is_linked].tolist(), where(workers.is_linked).tolist(), strict=True)
        ),
        "each queued draw is shortlisted": _are_listed(phase == QUEUED, draws.queued),
        "each order is shortlisted": _are_listed(draws.owed > 0, draws.owing),
        "each end to act on is shortlisted": _are_listed(is_granted & (draws.told > 1), draws.ended),
        "a family's open draws are counted": (
            state.families.open == totals(draws.family, draws.family > 0, state.families.capacity)
        ),
        "only an open draw has a family": (_among(phase, LISTED, OPEN) | (draws.family == 0)),
        "a rollout has one next draw at most": _are_distinct(_next_draws(state)),
    }
    if broken := [rule for rule, holds in rules.items() if not np.all(holds)]:
        raise AssertionError(f"a scheduler's state breaks these rules: {'; '.join(broken)}")


def _next_draws(state: State) -> Array:
    """The job and rollout of each card, each queued rerun, and each open draw or family that may need one."""
    draws, decks = state.draws, state.decks
    rows = where(
        _among(draws.phase, QUEUED, RESERVED)
        | ((draws.phase == LISTED) | (draws.phase == OPEN)) & (draws.rerun > 0) & (draws.family == 0)
    )
    own = where(state.families.job)
    jobs = np.arange(len(decks.size))
    cards = jobs.repeat(decks.size) << 32 | decks.card[decks.rows_of(jobs)] & ROLLOUT_BITS
    return np.concatenate(
        [
            draws.job[rows] << 32 | draws.rollout[rows],
            state.families.job[own] << 32 | state.families.rollout[own],
            cards,
        ]
    )


def _are_listed(flags: Array, shortlist: Shortlist) -> bool:
    flags = flags.copy()
    flags[shortlist.peek()] = False
    return not flags.any()


def _among(values: Array, first: int, *others: int) -> Array:
    flags: Array = values == int(first)
    return flags | _among(values, *others) if others else flags


def _are_distinct(values: Array) -> bool:
    return bool(np.diff(np.sort(values)).all())
