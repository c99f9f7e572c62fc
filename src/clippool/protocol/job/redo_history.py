"""What a job's redos have voided, for the lost draws that its reports list. See `draws.voiding` for rows."""

import numpy as np
from msgspec.structs import replace

from clippool.model.censoring import Redos, losses_of
from clippool.model.provenance import Provenance, Source, source_key
from clippool.model.rollouts import Layout
from clippool.protocol.job.verdicts import OWN_REDO
from clippool.protocol.reports.redone import paint, shards_of
from clippool.protocol.reports.values import RedoDecision, Reports


def history_of(layout: Layout, decided: list[RedoDecision]) -> Redos:
    if not (redos := [one for one in decided if one.request]):
        return Redos()
    named = np.zeros(layout.shards, np.int64)
    for generation, redo in enumerate(redos, 1):
        if not redo.request.startswith(OWN_REDO):
            before = named[of_workers := [*redo.losses, *redo.lost] if redo.without else []]
            paint(named, shards_of(redo), generation)
            named[of_workers] = before
    named_in = dict(zip(named.nonzero()[0].tolist(), named[named > 0].tolist(), strict=True))
    workers = {name: at for at, one in enumerate(redos, 1) for name in one.without}
    return Redos(workers, named_in, max((at for at, one in enumerate(redos, 1) if not one.kept), default=0))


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
