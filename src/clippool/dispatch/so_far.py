"""What a scheduler is told of a job's saved reports and rollouts, from a quorum's answers."""

import numpy as np
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.censoring import with_first_loser
from clippool.model.note import Note
from clippool.model.provenance import LostDraw, Provenance
from clippool.model.rollouts import Layout, ReportedRollout, why_no_single_rollouts
from clippool.protocol.job.notes import add_up
from clippool.protocol.job.outcome import redone
from clippool.protocol.job.redo_history import after_redos, history_of, voided_losses
from clippool.protocol.job.verdicts import kept_out
from clippool.protocol.messages import JobState
from clippool.protocol.reports.fold import folded, for_folding
from clippool.protocol.reports.listing import SavedRollouts
from clippool.protocol.reports.singles import Flags, Ranges, losses_of, seen_in, shards_of_cells
from clippool.protocol.reports.sources import for_pooling
from clippool.protocol.reports.values import CONFLICTING, Entry, Reports
from clippool.reducer.looking import reports_in
from clippool.scheduler.jobs.saved import Saved


def so_far_of(entry: Entry, states: list[JobState]) -> Saved:
    """With the shards that all of these replicas have complete, and the other rollouts that any has."""
    spec, layout, as_saved = entry.spec, Layout.of(entry.spec), reports_in(states)
    history, redone_in = history_of(layout, states[0].redos)
    stored = _with_losers(after_redos(as_saved, history))
    cells, on_all = stored.array["shard"], seen_in(layout, [one.seen for one in states], by_all=True)
    is_single = cells >= spec.shards
    unsure = cells[is_single & (cells < layout.losses_from) & ~on_all[cells]] - spec.shards
    reports = folded(spec, _only(stored, on_all[cells] | (cells >= layout.losses_from)), only_complete=True)
    are_open = np.ones(spec.shards, bool)
    are_open[reports.array["shard"]] = False
    sources = list(map(reports.names.__getitem__, reports.array["worker"].tolist()))
    singles = _only(stored, is_single & are_open[shards_of_cells(layout, cells)])
    redos, brief = redone(states[0].redos), for_folding(spec, as_saved)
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
        voided_losses=voided_losses(entry, states[0].redos),
        redone_shards=[one.shards for one in redos if one.shards],
        deadline_s=max(one.note.deadline_s for one in states),
        runners=[*brief.names.values()] if is_single.any() else sources,
        stand_ins=_stand_ins(entry, brief) if is_single.any() else (),
        redone_in=redone_in,
        redos=history,
        format=entry.stored.format,
        without=kept_out(states[0].redos),
    )


def _with_losers(reports: Reports) -> Reports:
    """A fold would lose the `dealt_to` by which a rollout from before format 12 names its first loser."""
    named = {
        key: replace(one, lost=lost)
        for key, one in reports.names.items()
        if isinstance(one, Provenance)
        and one.lost
        and (lost := with_first_loser(one.lost, one.dealt_to)) != one.lost
    }
    return replace(reports, names={**reports.names, **named}) if named else reports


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
            generation=generation,
            lost=with_first_loser(lost[at], losers[key]),
            is_pending=True,
            dealt_to=losers[key],
        )
        for at, key, generation in zip(numbers, keys, rows["generation"].tolist(), strict=True)
    ]


def _first_loser(lost: tuple[LostDraw, ...]) -> tuple[str, str] | None:
    return next((one.lost_by for one in lost if one.lost_by), None)


def _only(reports: Reports, wanted: Flags) -> Reports:
    return reports if wanted.all() else reports.where(wanted)
