"""What a scheduler is told of a job's saved reports and rollouts, from a quorum's answers."""

import numpy as np

from clippool.model import limits
from clippool.model.censoring import with_first_loser
from clippool.model.note import Note
from clippool.model.provenance import PROVENANCE_FORMAT, LostDraw, Provenance
from clippool.model.rollouts import Layout, ReportedRollout, why_no_single_rollouts
from clippool.model.shardset import ShardSet
from clippool.protocol.job.notes import add_up
from clippool.protocol.job.outcome import redone
from clippool.protocol.job.verdicts import OWN_REDO, kept_out
from clippool.protocol.messages import JobState
from clippool.protocol.reports.fold import folded, for_folding
from clippool.protocol.reports.listing import SavedRollouts
from clippool.protocol.reports.redone import paint, shards_of, unpack_ranges
from clippool.protocol.reports.singles import Flags, Ranges, losses_of, seen_in, shards_of_cells
from clippool.protocol.reports.sources import for_pooling
from clippool.protocol.reports.values import CONFLICTING, Entry, RedoDecision, Reports
from clippool.reducer.looking import reports_in
from clippool.scheduler.jobs.saved import Saved


def so_far_of(entry: Entry, states: list[JobState]) -> Saved:
    """With the shards that all of these replicas have complete, and the other rollouts that any has."""
    spec, layout, stored = entry.spec, Layout.of(entry.spec), reports_in(states)
    cells, on_all = stored.array["shard"], seen_in(layout, [one.seen for one in states], by_all=True)
    is_single = cells >= spec.shards
    unsure = cells[is_single & (cells < layout.losses_from) & ~on_all[cells]] - spec.shards
    reports = folded(spec, _only(stored, on_all[cells] | (cells >= layout.losses_from)), only_complete=True)
    are_open = np.ones(spec.shards, bool)
    are_open[reports.array["shard"]] = False
    sources = list(map(reports.names.__getitem__, reports.array["worker"].tolist()))
    singles = _only(stored, is_single & are_open[shards_of_cells(layout, cells)])
    redos, brief = redone(states[0].redos), for_folding(spec, stored)
    decisions = [one for one in states[0].redos if one.request]
    redone_in, named_in = _last_redos(layout, decisions)
    return Saved(
        len(redos),
        reports.array["shard"].tolist(),
        sources,
        max(one.age_s for one in states),
        for_pooling(spec, reports).rows,
        SavedRollouts(entry.id, spec, singles),
        add_up([Note(checkpoints=one.note.checkpoints) for one in states]).checkpoints,
        max(one.note.checkpoints_version for one in states),
        [divmod(number, layout.per_shard) for number in unsure.tolist()],
        takes_rollouts=not why_no_single_rollouts(spec, entry.stored.format),
        voided_losses=[entry.losses, *(one.losses for one in states[0].redos if one.request)],
        redone_shards=[one.shards for one in redos if one.shards],
        deadline_s=max(one.note.deadline_s for one in states),
        runners=[*brief.names.values()] if is_single.any() else sources,
        stand_ins=_stand_ins(entry, brief) if is_single.any() else (),
        redone_in=redone_in,
        named_in=named_in,
        restarted_in=max((at for at, one in enumerate(decisions, 1) if not one.kept), default=0),
        names_all_workers=entry.stored.format >= PROVENANCE_FORMAT,
        without=kept_out(states[0].redos),
    )


def _stand_ins(entry: Entry, stored: Reports) -> list[ReportedRollout]:
    """Each has an attempt just under that of its rollout's pending list, so that it would take its place."""
    spec, layout, names = entry.spec, Layout.of(entry.spec), stored.names
    losers = {
        key: loser
        for key, one in names.items()
        if isinstance(one, Provenance) and one.lost and (loser := one.dealt_to or _first_loser(one.lost))
    }
    ranges = Ranges.of(layout, stored.array)
    rows = ranges.scores[np.isin(ranges.scores["worker"], np.fromiter(losers, np.uint64))]
    keys, numbers = rows["worker"].tolist(), (rows["shard"] - layout.shards).tolist()
    lost = losses_of(spec, ranges._replace(scores=rows), names, keys, np.arange(len(keys))).by_number
    pending = ranges.losses["shard"] - layout.losses_from, ranges.losses["attempt"] % CONFLICTING
    attempts = dict(zip(*(column.tolist() for column in pending), strict=True))
    return [
        ReportedRollout(
            entry.id,
            at // layout.per_shard,
            at % layout.per_shard,
            attempt=attempts.get(at, limits.MAX_ATTEMPT - len(lost[at])) - 1,
            lost=with_first_loser(lost[at], losers[key]),
            is_pending=True,
            dealt_to=losers[key],
        )
        for at, key in zip(numbers, keys, strict=True)
    ]


def _first_loser(lost: tuple[LostDraw, ...]) -> tuple[str, str] | None:
    return next((one.lost_by for one in lost if one.lost_by), None)


def _last_redos(layout: Layout, redos: list[RedoDecision]) -> list[dict[int, int]]:
    """`Saved.redone_in` and `named_in`."""
    if not redos:
        return [{}, {}]
    voided, named = both = np.zeros((2, layout.shards), np.int64)
    for generation, redo in enumerate(redos, 1):
        paint(voided, shards := shards_of(redo), generation)
        paint(
            voided,
            ShardSet.of_edges(unpack_ranges(redo.rollouts).edges // (layout.per_shard or 1)),
            generation,
        )
        if not redo.request.startswith(OWN_REDO):
            before = named[of_workers := list(redo.losses if redo.without else ())]
            paint(named, shards, generation)
            named[of_workers] = before
    return [dict(zip(last.nonzero()[0].tolist(), last[last > 0].tolist(), strict=True)) for last in both]


def _only(reports: Reports, wanted: Flags) -> Reports:
    if wanted.all():
        return reports
    items = reports.array.view((np.void, reports.array.itemsize))
    return Reports(items.compress(wanted).tobytes(), reports.names, reports.metrics)
