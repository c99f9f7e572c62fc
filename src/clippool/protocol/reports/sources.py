"""Stored reports as the estimator takes them: each with its worker's own key, and its provenance apart."""

from collections.abc import Callable, Iterable, Iterator
from itertools import repeat
from typing import NamedTuple

import numpy as np

from clippool.model.draws import Stage
from clippool.model.provenance import Provenance, Source, source_key, worker_of
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.pooling.draws import Provenances, column_of
from clippool.protocol.reports.drawn_cells import source_of
from clippool.protocol.reports.fold import folded
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.reruns import Failed, with_reruns
from clippool.protocol.reports.values import Reports


class ForPooling(NamedTuple):
    rows: Rows  # each one's `worker` is the key of a plain name
    name_of: Callable[[int], str]
    provenance: Provenances | None  # None if no row says anything of its draws


def for_pooling(spec: Spec, reports: Reports, failed: Failed = None) -> ForPooling:
    """`failed` is the job's `reruns.failed_before`."""
    reports = with_reruns(spec, folded(spec, reports), failed)
    rows, sources = reports.array, reports.names
    if _are_plain(sources.values()):
        return ForPooling(rows, lambda key: worker_of(sources[key]), None)
    keys = distinct(rows["worker"])
    every = list(map(sources.__getitem__, keys.tolist()))
    # One rerun gives a job provenance, so the rows of plain names must cost little.
    own = [source for source in every if type(source) is Provenance]
    keys = keys.compress(np.fromiter(map(isinstance, every, repeat(Provenance)), bool, len(every)))
    key_by_name = {name: source_key(name) for name in {source.worker for source in own}}
    names = {key: name for name, key in key_by_name.items()}
    rows, provenance = np.frombuffer(bytearray(reports.rows), rows.dtype), None
    if own:
        places = keys.searchsorted(rows["worker"])
        at = (keys.take(places, mode="clip") == rows["worker"]).nonzero()[0]
        rows["worker"][at] = np.array([key_by_name[source.worker] for source in own], np.uint64)[places[at]]
        if (told := column_of(own)) is not None:
            provenance = np.empty(len(rows), object)
            provenance[at] = told[places[at]]
    return ForPooling(rows, lambda key: names[key] if key in names else worker_of(sources[key]), provenance)


def _are_plain(sources: Iterable[Source]) -> bool:
    return Provenance not in map(type, sources)


def sources_in(reports: Reports) -> Iterator[Source]:
    yield from map(reports.names.__getitem__, distinct(reports.array["worker"]).tolist())
    if reports.draws.rows:
        rows = reports.draws.array
        keys = distinct(rows["runner"][rows["stage"] == int(Stage.SCORED)])
        yield from map(source_of, map(reports.draws.runners.__getitem__, keys.tolist()))


def workers_in(reports: Reports) -> set[str]:
    """All the workers that ran some of these reports' rollouts."""
    sources = list(sources_in(reports))
    return set(map(worker_of, sources)).union(*[one.others for one in sources if not isinstance(one, str)])


def worker_keys(reports: Reports) -> bytes:
    """The keys of `workers_in` them, as ascending uint64."""
    if _are_plain(reports.names.values()):
        return distinct(reports.array["worker"]).tobytes()
    return np.array(sorted(map(source_key, workers_in(reports))), np.uint64).tobytes()
