"""A team's files as evaluations, which `analysis` takes as it does a cluster's jobs."""

import os
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np

from clippool import formats
from clippool.analysis.evaluation import Counted, Evaluation, Singles
from clippool.formats.readers import lm_eval
from clippool.formats.running.fitting import numbered_suites
from clippool.formats.running.questions import asked_in
from clippool.formats.running.reports import FileReports
from clippool.formats.table import distinct
from clippool.model.errors import Invalid
from clippool.model.spec import Spec, key_of
from clippool.pooling.provenances import column_of
from clippool.stopping import Scores


def counted_of(reports: FileReports, with_samples: bool = True) -> Counted:
    rows, keys = reports.rows, [key_of(one.worker) if one.worker else 0 for one in reports.sources]
    scores = Scores(
        rows["shard"].astype(np.int64),
        rows["values"],
        np.array(keys, np.uint64)[reports.source],
        rows["unscored"],
        column_of([reports.sources[at] for at in reports.source.tolist()]),
    )
    names = {key: one.worker for key, one in zip(keys, reports.sources, strict=True)}
    return Counted(scores, names.__getitem__, reports.samples() if with_samples else rows["sample"])


def evaluation_of(reports: FileReports, name: str, rules: formats.Rules) -> Evaluation:
    spec = msgspec.convert(reports.spec_fields() | {"deadline_s": 1}, Spec)
    found, own, rows = Evaluation.pooled(name, spec, counted_of(reports)), reports.rollouts, reports.counted
    if reports.plan.has_scores:
        tasks = distinct(own.shard[rows], own.task.code[rows])
        found.has_clusters = reports.plan.by_rollout or tasks > distinct(own.shard[rows])
        links = np.array(own.uri.texts, object)[own.uri.code[rows]]
        found.singles = Singles(own.shard[rows], own.scores[rows], own.seconds[rows], links)
    found.suites, found.reducers = frozenset(numbered_suites(reports)), own.table.reducers or found.reducers
    found.filters, found.datasets = own.table.filters, own.table.datasets
    found.lower_is_better = own.table.lower_is_better
    if own.table.read_inputs and not found.has_clusters:
        found.asked = asked_in(reports, own.table.read_inputs())
    if reports.plan.format == lm_eval.FORMAT and not rules.shard_by:
        ids = zip(own.table.cells("task"), own.table.cells("doc_hash"), strict=True)
        names = dict(
            zip(own.shard.tolist(), (f"{task}/{id.partition(':')[0]}" for task, id in ids), strict=True)
        )
        found.job_names = [names.get(shard, "") for shard in range(reports.shards)]
    if own.table.read_epochs:
        with suppress(Invalid):  # only a figure that needs the epochs is then refused
            found.epochs = evaluation_of(formats.build(own.table.read_epochs(), rules), name, rules)
    return found


def read_files(
    path: str | os.PathLike[str],
    *more: str | os.PathLike[str],
    name: str | None = None,
    metrics: str | Sequence[str] = (),
    where: Mapping[str, str] | None = None,
    **options: Any,
) -> Evaluation:
    """One model's files or folders, read as `clippool pool` reads them. `options` are fields of `Rules`."""
    paths = [os.fspath(one) for one in (path, *more)]
    rules = replace(
        formats.Rules(**options),
        metrics=(metrics,) if isinstance(metrics, str) else tuple(metrics),
        where=tuple((where or {}).items()),
    )
    notes: list[str] = []
    reports = formats.read(formats.find(paths, notes), rules)
    found = evaluation_of(reports, name or paths[0], rules)
    found.notes = [*notes, *reports.notes]
    return found
