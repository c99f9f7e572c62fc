"""Which shards a redo makes void.

A redo of a worker voids its single rollouts, and leaves the other workers' rollouts of those shards. A shard
that is named, or whose whole report is voided, loses all of its rollouts and pending losses too.

A shard that loses a rollout and has no whole report is *reopened*: it takes none of an earlier generation,
which could bring the void scores back and would win over their reruns. A job with a task takes none.
So is one whose void whole report had only been kept beside a rerun, which stays. See `reports.ended`.

Which draws a redo voids follows from its shards and workers. See `draws.voiding`.
"""

from collections import ChainMap
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.censoring import afresh
from clippool.model.draws import Draws, Runner, Stage, are_sent
from clippool.model.provenance import workers_of
from clippool.model.rollouts import Layout
from clippool.model.shardset import ShardSet
from clippool.protocol.job.job import JobReplica
from clippool.protocol.job.verdicts import OWN_REDO, Rulings
from clippool.protocol.register import Proposal
from clippool.protocol.reports.drawn import STILL_RUNNING, drawn_of
from clippool.protocol.reports.draws.sent import of_leaders
from clippool.protocol.reports.draws.voiding import after_redos
from clippool.protocol.reports.names import Names, distinct
from clippool.protocol.reports.redone import fields_of, pack_ranges, paint, shards_of, unpack_ranges
from clippool.protocol.reports.reruns import losses_listed_in
from clippool.protocol.reports.singles import arrived_in, by_rollout, padded, shards_of_cells
from clippool.protocol.reports.tables import Table, source_of, with_draws
from clippool.protocol.reports.values import CONFLICTING, Losses, RedoDecision, Reports

# A decision takes redos until their work reaches this. Work is in shards passed over.
MAX_BATCH_WORK, REDO_WORK, RANGE_WORK, DRAW_WORK = 50_000_000, 50_000, 500, 50


class Holders(NamedTuple):
    """By shard: whether a replica has a report, and whose."""

    has: NDArray[np.bool_]
    worker: NDArray[np.uint64]

    @classmethod
    def of(cls, table: Table) -> "Holders":
        has, worker = table.seen(), np.zeros(table.shards, np.uint64)
        worker[has] = table.column("worker")
        return cls(has, worker)

    @classmethod
    def of_peer(cls, table: Table, shared: NDArray[np.bool_], sent: Reports) -> "Holders":
        """Of a replica that has the table's reports for the `shared` shards, and sent all its others."""
        has, worker = shared.copy(), cls.of(table).worker
        has[sent.array["shard"]], worker[sent.array["shard"]] = True, sent.array["worker"]
        return cls(has, worker)


def decide_redos(job: JobReplica, names: Names, promised: list[Holders], rulings: Rulings) -> Proposal:
    """The waiting redo requests as one decision, with the same effect as deciding each in turn.

    The job's table has every report of the replicas that promised. A redone worker's saved report may have
    lost its cell to another's. Unless that other is on a whole quorum, the worker's could still come to
    count. So such winners go with the proposal, and whoever accepts it keeps them. Of sent rows, each winner
    goes that has such a rival.
    """
    is_held = job.spec.close == "hold"
    is_unsure, count, layout = None, job.table.count, job.table.layout
    left, worker, runners = _holders_by_cell(job.table)  # `left` loses each redo's cells
    sources = ChainMap({key: source_of(one) for key, one in runners.items()}, names.by_key)
    has_singles, kept = job.table.has_singles, job.table.kept_for_coverage()
    decisions, work, (draws, untouched) = list[RedoDecision](), 0, _draws_at_stake(job)
    sent, draws = draws.array.compress(are_sent(draws.array)), of_leaders(draws)
    are_disputed = np.zeros(len(sent), bool)
    for asked in sorted(job.notes.redos.values(), key=lambda one: (one.asked_ms, one.request)):
        request = rulings.in_force(asked, job.entry.owner if job.entry else None)
        named = shards_of(request)
        first, end = (0, len(left)) if request.workers or not named or has_singles else _span(named)
        void, losses = np.zeros(end - first, bool), Losses()
        if request.workers:
            is_unsure = _unsure_winners(job.table, worker, promised) if is_unsure is None else is_unsure
            theirs = [key for key, one in draws.runners.items() if one.is_among(set(request.workers))]
            keys = np.append(names.keys_of(request.workers), np.array(theirs, np.uint64))
            void = left & np.isin(worker, keys)
            are_disputed |= np.isin(sent["runner"], keys)
            if job.spec.task:
                cells = void[: layout.losses_from].nonzero()[0]
                without = {
                    *request.workers,
                    *(name for one in (*job.redos, *decisions) for name in one.without),
                }
                losses = losses_listed_in(shards_of_cells(layout, cells), worker[cells], sources, without)
        beside_reruns = kept[void[kept]] if request.workers else kept[:0]
        void[beside_reruns] = False
        paint(void, named, True, first)
        rollouts = _void_singles(layout, void) if has_singles else ShardSet()
        reopened = ShardSet()
        if (rollouts or len(beside_reruns)) and not job.spec.task:
            reopened = _reopened(layout, void, left, beside_reruns)
        void_shards = first + void[: layout.shards].nonzero()[0]
        void[beside_reruns] = True
        lost = worker[first:end].compress((void & left[first:end])[: layout.losses_from])
        if job.spec.task and not (request.workers or request.request.startswith(OWN_REDO)):
            cells = first + (void & left[first:end])[: layout.losses_from].nonzero()[0]
            is_restart = len(cells) == np.count_nonzero(left[: layout.losses_from])
            listed = losses_listed_in(shards_of_cells(layout, cells), worker[cells], sources, ())
            losses = {at: own for at, one in listed.items() if (own := afresh(one, is_restart=is_restart))}
        left[first:end] &= ~void
        count -= len(lost)
        ranges, packed = fields_of(shards := ShardSet.of_sorted(void_shards))
        decisions.append(
            RedoDecision(
                request.request,
                ranges,
                sorted({name for key in distinct(lost).tolist() for name in workers_of(sources[key])}),
                without=request.workers,
                kept=arrived_in(layout, left) if has_singles else count,
                packed=packed,
                outdates=True,
                asked_ms=request.asked_ms,
                keeps_close=is_held and request.request.startswith(OWN_REDO),
                rollouts=pack_ranges(rollouts),
                reopened=pack_ranges(reopened),
                lost=losses,
                takes_ages=bool(job.spec.task),
                ends=not job.spec.task,
                keeps_coverage=not (job.spec.task or job.spec.stop),
            )
        )
        if job.table.draws.count > job.table.draws.sent_count:
            seen = left.copy()
            seen[layout.shards : layout.losses_from] |= untouched
            decisions[-1] = _with_draws(layout, draws, [*job.redos, *decisions], seen)
        work += (
            REDO_WORK
            + DRAW_WORK * job.table.draws.count
            + end
            - first
            + RANGE_WORK * (shards.range_count + rollouts.range_count + len(request.workers) + len(losses))
        )
        if work >= MAX_BATCH_WORK:
            break
    decision = replace(decisions[0], then=decisions[1:])
    if is_unsure is None:
        return Proposal(decision)
    numbers = distinct(sent["rollout"][are_disputed])
    winners = job.table.draws.sent(numbers[left[layout.shards + numbers]], is_settled=True)
    carried = with_draws(job.table.copy(names, is_unsure & left[: layout.shards]), winners)
    return Proposal(decision) if carried.is_empty else Proposal(decision, carried)


def _draws_at_stake(job: JobReplica) -> tuple[Draws, NDArray[np.bool_]]:
    """The rows of the rollouts that the waiting redos may change, and which of the others are complete."""
    table, asked = job.table.draws, list(job.notes.redos.values())
    if not table.count:
        return Draws(metrics=table.metrics), np.zeros(0, bool)
    are_touched = table.touched_by(asked, (name for one in asked for name in one.workers))
    draws = table.take(are_touched.nonzero()[0], with_text=False)
    return draws, table.completion().is_complete & ~are_touched


def _holders_by_cell(table: Table) -> tuple[NDArray[np.bool_], NDArray[np.uint64], Mapping[int, Runner]]:
    """As `Holders`, with the runner of each rollout's best sent row, and with those runners."""
    (has, worker), layout = (padded(column, table.cells) for column in Holders.of(table)), table.layout
    numbers = np.arange(layout.rollouts if table.draws.sent_count else 0)
    rows = (sent := table.draws.sent(numbers, with_text=False, is_settled=True)).array
    cells = rows["rollout"] + np.where(rows["stage"] == int(Stage.SCORED), layout.shards, layout.losses_from)
    has[cells], worker[cells] = True, rows["runner"]
    return has, worker, sent.runners


def _with_draws(
    layout: Layout, draws: Draws, redos: list[RedoDecision], seen: NDArray[np.bool_]
) -> RedoDecision:
    """The last of the redos, which also tells of the counted draws that it voids and keeps."""
    before, after = (
        drawn_of(after_redos(draws, some, layout.per_shard).array, STILL_RUNNING).counted
        for some in (redos[:-1], redos)
    )
    redo, lost = redos[-1], draws.array.take(np.setdiff1d(before, after, assume_unique=True))
    seen[layout.shards :][draws.array["rollout"].take(after)] = True
    is_void, is_named = np.zeros(layout.rollouts, bool), np.zeros(layout.shards, bool)
    paint(is_named, shards_of(redo), True)
    is_void[lost["rollout"]] = ~(
        is_named[lost["rollout"] // layout.per_shard] | seen[layout.shards :][lost["rollout"]]
    )
    paint(is_void, unpack_ranges(redo.rollouts), True)
    workers = {*redo.workers, *(draws.runners[key].name for key in distinct(lost["runner"]).tolist())}
    rollouts = pack_ranges(ShardSet.of_sorted(is_void.nonzero()[0]))
    return replace(redo, workers=sorted(workers), kept=arrived_in(layout, seen), rollouts=rollouts)


def _void_singles(layout: Layout, void: NDArray[np.bool_]) -> ShardSet:
    """Add all the cells of the void shards, and give the numbers of the other void rollouts."""
    shards, singles = void[: layout.shards, None], by_rollout(layout, void)
    rollouts = ShardSet.of_sorted(np.flatnonzero(singles[0] & ~shards))
    singles[1:] = False
    singles |= shards
    return rollouts


def _reopened(
    layout: Layout, void: NDArray[np.bool_], seen: NDArray[np.bool_], beside_reruns: NDArray[np.intp]
) -> ShardSet:
    have_lost = by_rollout(layout, void)[0].any(axis=1) & ~seen[: layout.shards]
    have_lost[beside_reruns] = True
    return ShardSet.of_sorted(np.flatnonzero(have_lost & ~void[: layout.shards]))


def _span(shards: ShardSet) -> tuple[int, int]:
    edges = shards.edges
    return int(edges.min()), int(edges.max()) + 1


def _unsure_winners(table: Table, worker: NDArray[np.uint64], promised: list[Holders]) -> NDArray[np.bool_]:
    """By shard: whether its report beat a rival, and is not on every replica that promised.

    A rival with the same scores leaves no mark, and `outranked` reports may have been dropped on its account.
    """
    seen, (is_unsure, had_rival) = table.seen(), np.zeros((2, table.shards), bool)
    had_rival[seen] = table.outranked.asks_quorum or table.column("attempt") >= CONFLICTING
    for has, their_worker in promised:
        is_unsure |= np.where(has, their_worker != worker[: table.shards], had_rival)
    return is_unsure & seen
