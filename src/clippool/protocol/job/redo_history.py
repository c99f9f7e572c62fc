"""What a job's redos have voided, as far as its lost draws depend on that."""

import numpy as np
from msgspec.structs import replace

from clippool.model.censoring import Redos, losses_of
from clippool.model.provenance import LOST_BY_FORMAT, Provenance, Source, source_key
from clippool.model.rollouts import Layout
from clippool.model.shardset import ShardSet
from clippool.protocol.job.checkpoints import are_whole
from clippool.protocol.job.verdicts import OWN_REDO
from clippool.protocol.reports.redone import paint, shards_of, unpack_ranges
from clippool.protocol.reports.values import Closed, Entry, Losses, RedoDecision, Reports


def history_of(layout: Layout, decided: list[RedoDecision]) -> tuple[Redos, dict[int, int]]:
    """With the generation of the last redo that voided any of each shard."""
    if not (redos := [one for one in decided if one.request]):
        return Redos(), {}
    voided, named = both = np.zeros((2, layout.shards), np.int64)
    for generation, redo in enumerate(redos, 1):
        paint(voided, shards := shards_of(redo), generation)
        rollouts = unpack_ranges(redo.rollouts)
        paint(voided, ShardSet.of_edges(rollouts.edges // (layout.per_shard or 1)), generation)
        if not redo.request.startswith(OWN_REDO):
            before = named[of_workers := list(redo.losses if redo.without else ())]
            paint(named, shards, generation)
            named[of_workers] = before
    redone_in, named_in = (
        dict(zip(last.nonzero()[0].tolist(), last[last > 0].tolist(), strict=True)) for last in both
    )
    workers = {name: at for at, one in enumerate(redos, 1) for name in one.without}
    restarted_in = max((at for at, one in enumerate(redos, 1) if not one.kept), default=0)
    return Redos(workers, named_in, restarted_in), redone_in


def voided_losses(entry: Entry, decided: list[RedoDecision]) -> list[Losses]:
    """By generation: the lost draws that were listed in the reports that it left out."""
    return [entry.losses, *(one.losses for one in decided if one.request)]


def with_losses_left(
    closed: Closed, entry: Entry, decided: list[RedoDecision], counted: Reports, partial: ShardSet
) -> Closed:
    """A host copies voided reports' lost draws into checkpoints, but none may have read the job since."""
    voided = voided_losses(entry, decided)
    if not entry.spec.task or entry.stored.format < LOST_BY_FORMAT or not (entry.losses or voided[1:]):
        return closed
    redos, is_whole = history_of(Layout.of(entry.spec), decided)[0], are_whole(entry, counted)
    losses = {
        at: lost for at, lost in redos.outlasting_all(voided).items() if not is_whole[at] or at in partial
    }
    named_in = {at: redos.named_in[at] for at in closed.checkpoints if at in redos.named_in}
    return replace(closed, losses=losses, redos=replace(redos, named_in=named_in))


def after_redos(reports: Reports, redos: Redos) -> Reports:
    """The rows, less the ages of the lost draws whose workers have been redone since each was saved."""
    if not (redos.workers and reports.rows):
        return reports
    listing = {key: one for key, one in reports.names.items() if isinstance(one, Provenance) and one.lost}
    rows, names = reports.array.copy(), dict[int, Source]()
    places = np.isin(rows["worker"], np.fromiter(listing, np.uint64)).nonzero()[0]
    columns = places, rows["worker"][places], rows["generation"][places]
    for place, key, generation in zip(*(column.tolist() for column in columns), strict=True):
        named = losses_of(source := listing[key])
        if (standing := redos.of_workers(named, generation)) != named:
            pairs = zip(source.lost or (), standing, strict=True)
            source = replace(source, lost=tuple(replace(own, age_s=new.age_s) for own, new in pairs))
            names[new_key := source_key(source)] = source
            rows["worker"][place] = new_key
    return replace(reports, rows=rows.tobytes(), names={**reports.names, **names}) if names else reports
