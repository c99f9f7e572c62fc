"""Passes workers' meters on to their jobs' replicas, and stops a job whose budget is spent.

`model.spending` explains meters. Such a job is granted nothing more, and its waiting grants are recalled.
Its running draws end as usual, since to stop them would favour quick outcomes. Then it is told to close.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from clippool.model.changes import Loaded
from clippool.model.note import Note
from clippool.model.spec import key_of
from clippool.model.spending import Amounts, Meters, has_reached, highest
from clippool.model.tokens import may_report
from clippool.scheduler.columns import Array, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, OPEN, UNREAD
from clippool.wire.fleet import Do, Readings


@dataclass(slots=True)
class Bill:
    """Of one job. It outlasts a `suspend`, since workers tell a session of each reading only once."""

    meters: Meters = field(default_factory=dict)
    spent: Amounts = field(default_factory=dict)
    early: dict[tuple[int, str | None], Amounts] = field(
        default_factory=dict
    )  # by meter and team, while unread

    def raise_to(self, meter: int, reading: Amounts) -> None:
        old, spent = self.meters.get(meter) or {}, self.spent
        self.meters[meter] = new = highest(old, reading)
        for unit, amount in new.items():
            spent[unit] = spent.get(unit, 0) + (amount - old.get(unit, 0))


def _bill_of(state: State, job: int) -> Bill:
    if (bill := state.jobs.bill[job]) is None:
        bill = state.jobs.bill[job] = Bill()
    found: Bill = bill
    return found


def describe(state: State, job: int, loaded: Loaded) -> None:
    jobs, saved = state.jobs, loaded.note.spent
    jobs.is_over_budget[job] = jobs.is_cut_short[job] = jobs.spent_in[job] = 0
    if not (saved or jobs.bill[job]):
        return
    bill = _bill_of(state, job)
    for meter, reading in saved.items():
        bill.raise_to(meter, reading)
    for (meter, team), reading in bill.early.items():
        if may_report(team, loaded.owner):
            bill.raise_to(meter, reading)
    bill.early = {}
    _save(state, {job: {meter: one for meter, one in bill.meters.items() if one != saved.get(meter)}})


def hear(state: State, told: Mapping[int, Readings], worker: Array) -> None:
    """Both are by frame. What a cross-check spends is charged to the job that it replays, if that is open."""
    jobs, news = state.jobs, dict[int, Meters]()
    for at, readings in told.items():
        if not (info := state.workers.info[worker.item(at)]):
            continue
        run = key_of(f"{info.team} {info.run_id} {info.name}")  # the same whatever token it comes with
        for token, (serial, reading) in readings.items():
            meter, job = (run + token + serial) % 2**64, state.job_rows.get(token, 0)
            if jobs.is_replay.item(job):
                job = next(
                    iter(where((jobs.id == jobs.id[job]) & (jobs.stage == ACTIVE) & ~jobs.is_replay)), 0
                )
            if (stage := jobs.stage.item(job)) == UNREAD:
                early = _bill_of(state, job).early
                early[meter, info.team] = highest(early.get((meter, info.team)), reading)
            elif stage == ACTIVE and may_report(info.team, jobs.terms[job].owner):
                (bill := _bill_of(state, job)).raise_to(meter, reading)
                news.setdefault(job, {})[meter] = bill.meters[meter]
    _save(state, news)


def _save(state: State, news: dict[int, Meters]) -> None:
    jobs = state.jobs
    for job, meters in news.items():
        if meters:
            state.journal.note(job, Note(spent=meters))
            jobs.spent_in[job] = state.journal.number
        if (budget := jobs.spec[job].budget) and has_reached(jobs.bill[job].spent, budget):
            jobs.is_over_budget[job] = True


def hold_receipts(state: State, ended: Array) -> None:
    """A worker tells a new leader only of the jobs in its seats. Trials and stopped draws await no row."""
    draws = state.draws
    draws.number[ended] = np.maximum(
        draws.number.take(ended), state.jobs.spent_in.take(draws.job.take(ended))
    )


def wind_up(state: State, waiting: Array) -> None:
    """`waiting` are the grants that have not been heard to start."""
    draws, jobs = state.draws, state.jobs
    if not (is_ending := jobs.is_over_budget & ~jobs.is_cut_short & (jobs.stage == ACTIVE)).any():
        return
    rows = waiting.compress(is_ending.take(draws.job.take(waiting)))
    rows = rows[(draws.phase[rows] == OPEN) & ~draws.is_recalled[rows] & (draws.owed[rows] == 0)]
    draws.is_recalled[rows] = True
    draws.owe(rows, Do.RECALL)
    # A note may overtake rows, so it waits until those are saved.
    is_ending &= (jobs.busy == 0) & (jobs.saved >= np.maximum(jobs.written, jobs.spent_in)) & ~jobs.is_held
    for job in where(is_ending & ((jobs.left > 0) | jobs.is_over)).tolist():
        jobs.is_cut_short[job] = True
        state.journal.note(job, Note(is_over_budget=True))
