"""Saves the reports that need their job's spec, which reporters lack.

Those are the reports whose `unscored` is of another metric, that are moved from an earlier job, or that come
with a provenance.
"""

import asyncio
from itertools import groupby

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.errors import ClippoolError, Invalid
from clippool.model.provenance import Provenance, Source, check_provenance, fitted, source_key
from clippool.model.report import Refusal, RefusalCode
from clippool.model.rows import report_dtype
from clippool.model.spec import Spec
from clippool.model.takeover import are_taken_over
from clippool.model.tokens import Caller
from clippool.protocol.ingest.validation import NO_SUCH_JOB
from clippool.protocol.reports.values import Closed, Entry
from clippool.reducer.process import Reducer
from clippool.server import screening
from clippool.wire.stream import Records, Saved

LEFT_OUT = "the job was submitted without this worker or shard, so it leaves them out"
SOURCES_AT_ONCE = 500  # each takes some Python, and other requests wait meanwhile


async def save_recounted(reducer: Reducer, records: Records, caller: Caller) -> Saved:
    """Save the reports as their jobs count them, and none that their job left out."""
    rows = np.frombuffer(records.rows, report_dtype(len(records.metrics) or 1)).copy()
    sources: list[Source] = (
        [records.worker] * len(rows) if isinstance(records.worker, str) else [*records.worker]
    )
    barred = await screening.refusals(reducer.jobs, caller, rows)
    keys = np.unique(np.delete(rows["job"], list(barred))).tolist() if records.needs_specs else []
    jobs = await asyncio.gather(*(job_or_refusal(reducer, key) for key in keys))
    n = dict(zip(records.metrics, rows["values"][:, :, 2].T, strict=False))
    refused = dict(barred)
    for key, job in zip(keys, jobs, strict=True):
        own = (rows["job"] == np.uint64(key)).nonzero()[0]
        if isinstance(job, tuple):  # if they went on, the job might be found in time to save them wrongly
            refused |= dict.fromkeys(own.tolist(), job)
            continue
        spec = job.spec
        for index in () if isinstance(records.worker, str) else own.tolist():
            if index % SOURCES_AT_ONCE == SOURCES_AT_ONCE - 1:
                await asyncio.sleep(0)
            try:
                sources[index] = _for_job(sources[index], records.metrics, spec)
            except Invalid as error:
                refused[index] = "invalid", str(error)
        if records.are_moved and spec.from_job:
            out = own[are_left_out(spec, rows["shard"][own], [sources[at] for at in own.tolist()], caller)]
            refused |= dict.fromkeys(out.tolist(), ("void", LEFT_OUT))
        if records.unscored_of and (first := next(iter(spec.metrics or ()), None)) != records.unscored_of:
            with np.errstate(all="ignore"):  # replicas refuse a bad n
                lacking = (
                    rows["unscored"][own] + n[records.unscored_of][own] - (n[first][own] if first in n else 0)
                )
            rows["unscored"][own] = np.nan_to_num(lacking).clip(0, limits.MAX_UNSCORED)

    saved = Saved(records.id, [Refusal(index, *why) for index, why in refused.items()], [])
    passed_on = (index for index in range(len(rows)) if index not in refused)
    runs = [(source, list(indexes)) for source, indexes in groupby(passed_on, sources.__getitem__)]

    async def save(source: Source, indexes: list[int]) -> None:
        receipt = await reducer.ingest.save(
            _as_stored(source, caller),
            rows.take(indexes).tobytes(),
            records.metrics,
            caller.team_key,
            has_room=True,
        )
        saved.refused += (Refusal(indexes[one.index], one.code, one.detail) for one in receipt.refused)
        saved.conflicting += map(indexes.__getitem__, receipt.conflicting)

    if runs:
        reducer.ingest.check_room()
    for start in range(0, len(runs), SOURCES_AT_ONCE):
        await asyncio.gather(*(save(*run) for run in runs[start : start + SOURCES_AT_ONCE]))
    saved.refused.sort(key=lambda one: one.index)
    return saved


def _as_stored(claimed: Source, caller: Caller) -> Source:
    """A token that may send single rollouts under any name may as well say who ran each of a report's."""
    stored = caller.source(claimed)
    if isinstance(claimed, str) or isinstance(stored, str) or caller.grant or not claimed.ran_by:
        return stored
    return replace(stored, ran_by=claimed.ran_by)


def are_left_out(
    spec: Spec, shards: NDArray[np.integer], claimed: list[Source], caller: Caller
) -> NDArray[np.bool_]:
    """Which moved reports the job was submitted without. It goes by the names that they would get."""
    keys = list(map(source_key, sources := list(map(caller.source, claimed))))
    return ~are_taken_over(spec, shards, np.array(keys, np.uint64), dict(zip(keys, sources, strict=True)))


def _for_job(source: Source, metrics: tuple[str, ...], spec: Spec) -> Source:
    """A sender's provenance as its job keeps it: with a column of scores for each of the job's metrics."""
    if not isinstance(source, Provenance):
        return source
    check_provenance(source, len(metrics) or 1)
    if spec.seeded and not spec.task:  # any draw gives the same score, so none was lost
        source = replace(source, lost=None if source.lost else source.lost)
    if source == Provenance(source.worker):
        return source.worker
    if source.scores and metrics and set(metrics) < set(names := spec.metric_names):
        given = np.frombuffer(source.scores, "<f8").reshape(-1, len(metrics))
        scores = np.full((len(given), len(names)), np.nan, "<f8")
        scores[:, list(map(names.index, metrics))] = given
        source = replace(source, scores=scores.tobytes())
    return fitted(source, spec.shards)


async def job_or_refusal(reducer: Reducer, key: int) -> Entry | Closed | tuple[RefusalCode, str]:
    try:
        found = await reducer.jobs.rules.get(key)
    except ClippoolError as error:
        return "unavailable", str(error)
    return found or ("unknown_job", NO_SUCH_JOB)
