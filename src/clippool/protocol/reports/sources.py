"""Stored reports as the estimator takes them: each with its worker's own key, and its provenance apart."""

from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from itertools import repeat
from typing import NamedTuple

import numpy as np

from clippool.model.causes import Cause
from clippool.model.draws import Runner, Stage
from clippool.model.provenance import Provenance, Source, source_key, worker_of
from clippool.model.rows import Rows
from clippool.model.shardset import ShardSet
from clippool.model.spans import Ints
from clippool.model.spec import Spec
from clippool.pooling.provenances import Provenances, column_of
from clippool.protocol.reports.drawn import AT_CLOSE, drawn_of
from clippool.protocol.reports.drawn_cells import as_cells, source_of
from clippool.protocol.reports.drawn_fold import DrawnFold
from clippool.protocol.reports.draws.sent import has_sent
from clippool.protocol.reports.fold import folded
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.reruns import Failed, with_reruns
from clippool.protocol.reports.sent_losses import are_plain
from clippool.protocol.reports.singles import partial_shards
from clippool.protocol.reports.summed_fold import has_summaries, with_whole_reports
from clippool.protocol.reports.values import Reports
from clippool.record.ran import Ran


class ForPooling(NamedTuple):
    rows: Rows  # each one's `worker` is the key of a plain name
    name_of: Callable[[int], str]
    provenance: Provenances | None  # None if no row says anything of its draws


class Folds:
    """A job's report for each shard. Draws are folded straight into columns, unless it has other rows too."""

    def __init__(
        self,
        spec: Spec,
        stored: Reports,
        open_as: Cause = AT_CLOSE,
        *,
        only_complete: bool = False,
        as_before_0_13: bool = False,
    ) -> None:
        stored = stored.for_folding()
        self._spec, self._stored, self._drawn = spec, stored, None
        self.has_summaries = has_summaries(spec, stored.draws)
        if self.has_summaries:
            stored = with_whole_reports(spec, stored, open_as, only_complete, folded)
        if stored.is_empty:
            self._reports = Reports(metrics=len(spec.metric_names) or 1)
        elif not stored.rows and (not has_sent(stored.draws) if spec.task else are_plain(stored.draws)):
            self._drawn, self._stored = DrawnFold(spec, stored.draws, open_as, only_complete), Reports()
            self._reports = Reports(self._drawn.rows.tobytes(), {}, stored.draws.metrics)
        else:
            cells = as_cells(spec, stored, open_as)
            self._reports = folded(spec, cells, only_complete=only_complete, as_before_0_13=as_before_0_13)

    @property
    def figures(self) -> Reports:
        """The reports, whose sources may be left out."""
        return self._reports

    @cached_property
    def partial(self) -> ShardSet:
        return self._drawn.partial if self._drawn else partial_shards(self._spec, self._stored)

    def runners(self) -> list[Runner]:
        """Those whose draws count."""
        if self._drawn:
            return self._drawn.runners()
        keys = (draws := self._stored.draws).array["runner"].take(drawn_of(draws.array).counted)
        return list(map(draws.runners.__getitem__, distinct(keys).tolist()))

    def worker_keys(self) -> bytes:
        return self._drawn.worker_keys() if self._drawn else worker_keys(self._reports)

    def ran(self, places: Ints) -> Ran:
        """Of the reports at these places."""
        if self._drawn:
            ran = self._drawn.ran()
            return ran if np.array_equal(places, np.arange(len(ran.of_report))) else ran.only(places)
        return Ran.of(self._reports.array["worker"][places], self._reports.names)

    @property
    def has_shared(self) -> bool:
        """Whether any report may say who ran each of its rollouts."""
        return bool(self._drawn) or any(
            not isinstance(one, str) and one.ran_by for one in self._reports.names.values()
        )

    def for_pooling(self, failed: Failed) -> ForPooling:
        """`failed` is the job's `reruns.failed_before`."""
        if not (drawn := self._drawn):
            return _apart(with_reruns(self._spec, self._reports, failed))
        return ForPooling(drawn.rows, drawn.name_of, drawn.provenances(failed))


def for_pooling(
    spec: Spec, reports: Reports, failed: Failed = None, *, only_complete: bool = False
) -> ForPooling:
    return Folds(spec, reports, only_complete=only_complete).for_pooling(failed)


def _apart(reports: Reports) -> ForPooling:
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
        told = np.empty(len(rows), object)
        told[at] = np.fromiter(own, object, len(own))[places[at]]
        provenance = column_of(told.tolist())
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
