"""What a scheduler is told of a job's saved reports and rollouts, from a quorum's answers."""

import numpy as np

from clippool.dispatch.port import SoFar
from clippool.model.note import Note
from clippool.model.provenance import worker_of
from clippool.model.rollouts import Layout, why_no_single_rollouts
from clippool.protocol.job.notes import add_up
from clippool.protocol.job.outcome import redone
from clippool.protocol.job.verdicts import kept_out
from clippool.protocol.messages import JobState
from clippool.protocol.reports.fold import folded
from clippool.protocol.reports.listing import SavedRollouts
from clippool.protocol.reports.singles import Flags, seen_in, shards_of_cells
from clippool.protocol.reports.sources import for_pooling
from clippool.protocol.reports.values import Entry, Reports
from clippool.reducer.looking import reports_in


def so_far_of(entry: Entry, states: list[JobState]) -> SoFar:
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
    redos = redone(states[0].redos)
    return SoFar(
        len(redos),
        reports.array["shard"].tolist(),
        list(map(worker_of, sources)),
        max(one.age_s for one in states),
        kept_out(states[0].redos),
        for_pooling(spec, reports).rows,
        sources,
        SavedRollouts(entry.id, spec, singles),
        add_up([Note(checkpoints=one.note.checkpoints) for one in states]).checkpoints,
        max(one.note.checkpoints_version for one in states),
        [divmod(number, layout.per_shard) for number in unsure.tolist()],
        takes_rollouts=not why_no_single_rollouts(spec, entry.stored.format),
        voided_losses=[entry.losses, *(one.losses for one in states[0].redos if one.request)],
        redone_shards=[one.shards for one in redos if one.shards],
        deadline_s=max(one.note.deadline_s for one in states),
    )


def _only(reports: Reports, wanted: Flags) -> Reports:
    if wanted.all():
        return reports
    items = reports.array.view((np.void, reports.array.itemsize))
    return Reports(items.compress(wanted).tobytes(), reports.names, reports.metrics)
