"""Reports that need their job's spec, which reporters lack: to recount `unscored`, or to be moved."""

import asyncio

import numpy as np

from clippool.model import limits
from clippool.model.errors import ClippoolError
from clippool.model.provenance import source_key, stamped
from clippool.model.report import Refusal, RefusalCode
from clippool.model.rows import report_dtype
from clippool.model.spec import Spec
from clippool.model.takeover import are_taken_over
from clippool.model.tokens import Caller
from clippool.protocol.judging import NO_SUCH_JOB
from clippool.reducer.process import Reducer
from clippool.wire.stream import Records, Saved

LEFT_OUT = "the job was submitted without this worker or shard, so it leaves them out"


async def save_recounted(reducer: Reducer, records: Records, caller: Caller) -> Saved:
    """Save the reports, each with the `unscored` of its job's first metric, and none that it left out."""
    rows = np.frombuffer(records.rows, report_dtype(len(records.metrics) or 1)).copy()
    keys = np.unique(rows["job"]).tolist() if records.unscored_of or records.are_moved else []
    specs = await asyncio.gather(*(_spec_or_refusal(reducer, key) for key in keys))
    n = dict(zip(records.metrics, rows["values"][:, :, 2].T, strict=False))
    refused, is_passed_on = list[Refusal](), np.ones(len(rows), bool)
    for key, spec in zip(keys, specs, strict=True):
        own = (rows["job"] == np.uint64(key)).nonzero()[0]
        if not isinstance(
            spec, Spec
        ):  # if they went on, the job might be found in time to save a wrong count
            refused += (Refusal(index, *spec) for index in own.tolist())
            is_passed_on[own] = False
            continue
        if records.are_moved and spec.from_job:
            worker = np.full(len(own), source_key(records.worker), np.uint64)
            out = own[~are_taken_over(spec, rows["shard"][own], worker)]
            refused += (Refusal(index, "void", LEFT_OUT) for index in out.tolist())
            is_passed_on[out] = False
        if records.unscored_of and (first := next(iter(spec.metrics or ()), None)) != records.unscored_of:
            with np.errstate(all="ignore"):  # replicas refuse a bad n
                lacking = (
                    rows["unscored"][own] + n[records.unscored_of][own] - (n[first][own] if first in n else 0)
                )
            rows["unscored"][own] = np.nan_to_num(lacking).clip(0, limits.MAX_UNSCORED)
    if not (indexes := is_passed_on.nonzero()[0].tolist()):
        return Saved(records.id, sorted(refused, key=lambda one: one.index))
    receipt = await reducer.ingest.save(
        stamped(records.worker, caller.stamp),
        rows[is_passed_on].tobytes(),
        records.metrics,
        team=caller.team_key,
    )
    refused += (Refusal(indexes[one.index], one.code, one.detail) for one in receipt.refused)
    return Saved(
        records.id, sorted(refused, key=lambda one: one.index), [indexes[at] for at in receipt.conflicting]
    )


async def _spec_or_refusal(reducer: Reducer, key: int) -> Spec | tuple[RefusalCode, str]:
    try:
        found = await reducer.jobs.with_key(key)
    except ClippoolError as error:
        return "unavailable", str(error)
    return found.spec if found else ("unknown_job", NO_SUCH_JOB)
