"""Stored reports as the estimator takes them: each with its worker's own key, and its provenance apart."""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np

from clippool.model.provenance import Provenance, Source, source_key, worker_of
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.pooling.draws import Provenances, column_of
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
    keys, places = np.unique(rows["worker"], return_inverse=True)
    own = list(map(sources.__getitem__, keys.tolist()))
    workers = list(map(worker_of, own))
    key_by_name = {name: source_key(name) for name in set(workers)}
    rows = np.frombuffer(bytearray(reports.rows), rows.dtype)
    rows["worker"] = np.array(list(map(key_by_name.__getitem__, workers)), np.uint64).take(places)
    told = column_of([None if isinstance(source, str) else source for source in own])
    provenance = None if told is None else told.take(places)
    return ForPooling(rows, {key: name for name, key in key_by_name.items()}.__getitem__, provenance)


def _are_plain(sources: Iterable[Source]) -> bool:
    return Provenance not in map(type, sources)


def sources_in(reports: Reports) -> Iterator[Source]:
    yield from map(reports.names.__getitem__, distinct(reports.array["worker"]).tolist())


def workers_in(reports: Reports) -> set[str]:
    """All the workers that ran some of these reports' rollouts."""
    sources = list(sources_in(reports))
    return set(map(worker_of, sources)).union(*[one.others for one in sources if not isinstance(one, str)])


def worker_keys(reports: Reports) -> bytes:
    """The keys of `workers_in` them, as ascending uint64."""
    if _are_plain(reports.names.values()):
        return distinct(reports.array["worker"]).tobytes()
    return np.array(sorted(map(source_key, workers_in(reports))), np.uint64).tobytes()
