"""A task's workers, as people see them."""

import math
from collections.abc import Iterator
from typing import Any

import numpy as np

from clippool.model.fleet import Activity, Standing, WorkerStatus
from clippool.model.scopes import team_in
from clippool.scheduler import slow
from clippool.scheduler.checks import are_suspects
from clippool.scheduler.columns import Array, where
from clippool.scheduler.judge import Judge
from clippool.scheduler.lengths import Running, bins_of
from clippool.scheduler.listing import are_live
from clippool.scheduler.state import State
from clippool.scheduler.tables import OPEN
from clippool.wire.fleet import Happened
from clippool.wire.work import WorkerInfo

NEW_SHARDS = 50
TIMED_DRAWS = 8  # before a worker's speed is given
GONE_S = 600.0  # for which a worker that has gone is listed
SLICE_SEATS, SLICE_WORKERS = 8_000, 1_000


def statuses(state: State, judge: Judge, now: float) -> Iterator[list[WorkerStatus]]:
    """Of each worker's latest run, a slice at a time. The scheduler may take turns between slices."""
    workers, slownesses = state.workers, dict[int, float]()
    own = where(are_live(state, now) & (workers.finished >= TIMED_DRAWS) & (workers.expected[:, 0] > 0))
    ends = where(np.diff(state.seats.size.take(own).cumsum() // SLICE_SEATS)) + 1
    for keys in np.split(workers.key.take(own), ends) if len(own) else ():
        if len(rows := np.sort(_rows_of(state, keys))):
            counts = slow.counts_of(state, rows, _running(state, rows))
            slownesses.update(zip(workers.key[rows].tolist(), slow.slownesses(*counts).tolist(), strict=True))
        yield []
    usual = float(np.median(list(slownesses.values()))) if slownesses else math.nan

    own, seen = where(workers.kind), set[tuple[str, str | None]]()
    keys = workers.key.take(own.take(np.lexsort((-workers.heard_at[own], ~are_live(state, now)[own]))))
    for start in range(0, len(keys), SLICE_WORKERS):
        rows = _rows_of(state, keys[start : start + SLICE_WORKERS])
        speeds = np.array([usual / slownesses.get(key, math.nan) for key in workers.key[rows].tolist()])
        speeds = np.where(workers.slowness[rows] > 1, 1 / workers.slowness[rows], speeds)
        yield list(_described(state, judge, rows, speeds, seen, now))
    yield [
        _status(info, standing="new", activity="left" if has_left else "lost", silent_s=round(now - at, 1))
        for subject, (info, at, has_left) in state.departed.items()
        if subject not in seen and now - at < GONE_S
    ]


def _running(state: State, own: Array) -> Running:
    """As `Running.of`, from only these workers' seats."""
    draws, rows = state.draws, state.seated(own)
    rows = rows[
        (draws.phase[rows] == OPEN) & (draws.told[rows] == Happened.STARTED.value) & ~draws.is_along[rows]
    ]
    return Running(
        rows, draws.worker[rows], state.group_rows(rows), draws.age[rows], bins_of(draws.age[rows])
    )


def _rows_of(state: State, keys: Array) -> Array:
    """Of those that are still known."""
    rows = np.array([state.worker_rows.get(key, 0) for key in keys.tolist()], np.intp)
    return rows.compress(state.workers.kind.take(rows))


def _status(info: WorkerInfo, **more: Any) -> WorkerStatus:
    return WorkerStatus(
        name=info.name,
        task=info.task,
        slots=info.slots,
        zone=info.zone,
        task_version=info.task_version,
        code=info.code,
        team=info.team,
        has=info.has,
        run_id=info.run_id,
        **more,
    )


def _described(
    state: State, judge: Judge, rows: Array, speeds: Array, seen: set[tuple[str, str | None]], now: float
) -> Iterator[WorkerStatus]:
    workers, verdicts, is_live = state.workers, state.eligibility.verdicts, are_live(state, now).take(rows)
    shards, failures = (one.take(workers.account.take(rows)) for one in judge.totals())
    suspects = {(name, team_in(scope)) for name, scope in state.accounts.subject[are_suspects(state)]}
    busy, is_drained = workers.busy.take(rows), state.drains.among(rows)
    draws, seated = state.draws, state.seated(rows)
    begun = seated[
        (draws.told[seated] == Happened.STARTED.value) & draws.is_busy[seated] & ~draws.is_along[seated]
    ]
    in_use = np.bincount(draws.worker.take(begun), minlength=workers.capacity).take(rows)
    activities: dict[Activity, Array] = {
        "left": workers.has_left.take(rows),
        "lost": ~is_live,
        "draining": workers.has_notice.take(rows) | is_drained & (busy > 0),
        "drained": is_drained,
        "working": busy > 0,
    }
    standings: dict[Standing, Array] = {
        "slow": workers.slowness.take(rows) > 1,
        "hasty": ((workers.allowance < np.inf) & workers.was_hasty).take(rows),
        "failing": workers.is_failing.take(rows) | np.isin(rows, list(state.strikes.unfit)),
        "new": shards < NEW_SHARDS,
    }
    columns = (
        workers.info.take(rows),
        np.select(list(activities.values()), list(activities), "idle"),
        np.select(list(standings.values()), list(standings), "good"),
        *(is_live, in_use, (shards + 1e-6).astype(np.intp), failures.astype(np.intp), speeds.round(3)),
        (now - workers.heard_at.take(rows)).round(1),
    )
    for info, activity, standing, live, used, scored, failed, speed, silent_s in zip(
        *(one.tolist() for one in columns), strict=True
    ):
        if (subject := (info.name, info.team)) in seen or not silent_s < GONE_S:
            continue
        seen.add(subject)
        shown = "suspect" if subject in suspects and standing != "slow" else standing
        if verdict := verdicts.get((info.name, None)) or verdicts.get(subject):
            probation = judge.probations.get((info.name, verdict.team))
            shown = "probation" if probation and probation.is_under_way else verdict.kind
        yield _status(
            info,
            standing=shown,
            activity=activity,
            live=live,
            busy_slots=min(used, info.slots) * live,
            silent_s=None if live else silent_s,
            shards=scored,
            failures=failed,
            speed=speed if speed == speed else None,
            reason=verdict.reason if verdict else None,
        )
