"""Checks a run from several machines as a whole. Only each part knows what it was told was saved."""

import math
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from clippool.model.codec import from_json
from clippool.model.errors import Invalid
from clippool.model.shardset import ShardSet
from clippool.model.spec import key_of
from clippool.simulate.gates import Audit, Gate, saved_gate
from clippool.simulate.generator import Handed
from clippool.simulate.schedule import due_s, sends_of
from clippool.simulate.strain import LATENESS_EDGES_S, percentiles_in
from clippool.simulate.workload import Workload

MAX_SENDS_AT_ONCE = 500_000
MAX_NAMED_PARTS = 5
SHARD_BITS = 32  # a job's number and a shard's make one integer


class Record(msgspec.Struct):
    """What a part adds to its summary. Jobs go by their numbers."""

    part: int
    parts: int
    start_at: float
    workers: list[int]
    until_s: float | None  # None if it sent all
    refused: dict[int, list[int]]
    lateness: dict[int, int]  # as in `Handed`, without the zeros
    receipts: dict[int, int]
    missing: dict[int, ShardSet]  # part 0's: the shards that each result lacks

    @classmethod
    def of(
        cls, part: int, parts: int, start_at: float, load: Workload, handed: Handed, audits: list[Audit]
    ) -> "Record":
        numbers = {key_of(load.job_id(job)): job for job in range(load.total_jobs)}
        refused: dict[int, list[int]] = {}
        for key, shard in handed.refused[["job", "shard"]].tolist():
            refused.setdefault(numbers[key], []).append(shard)
        lateness, receipts = (
            {at: n for at, n in enumerate(counts.tolist()) if n}
            for counts in (handed.lateness, handed.receipts)
        )
        until_s = None if handed.until_s == math.inf else max(float(handed.until_s), -1)
        missing = {one.job: one.missing for one in audits if one.missing}
        return cls(
            part, parts, start_at, handed.workers.tolist(), until_s, refused, lateness, receipts, missing
        )


class _Summary(msgspec.Struct):
    workload: dict[str, Any]
    record: Record
    reports: int
    not_saved: dict[str, int]
    lateness: dict[str, float]
    load_cpu_s: float
    load_processes: int
    valid: bool
    gates: list[Gate] = []
    load_busy: float = 0
    starved: str | None = None


def combine(paths: Sequence[Path]) -> dict[str, Any]:
    """Part 0's summary, with the load's figures and the `saved` gate taken over every part."""
    read = sorted(map(_read, paths), key=lambda pair: pair[0].record.part)
    parts, whole = [part for part, _ in read], read[0][1]
    _check_one_run(parts)
    try:
        load = msgspec.convert(
            parts[0].workload | {"rate": parts[0].workload.get("rate") or math.inf}, Workload
        )
    except msgspec.ValidationError as error:
        raise Invalid(f"part 0's workload cannot be read: {error}") from None
    missing = _pairs(parts[0].record.missing)
    saved = saved_gate(sum(_saved_but_missing(load, part.record, missing) for part in parts))
    verdicts = [saved if gate.name == saved.name else gate for gate in parts[0].gates]
    latest = max(parts, key=lambda part: part.lateness["p99_s"])
    del whole["record"]
    return whole | {
        "workload": load,
        "parts": len(parts),
        "workers_here": sum(len(part.record.workers) for part in parts),
        "load_processes": sum(part.load_processes for part in parts),
        "reports": sum(part.reports for part in parts),
        "not_saved": dict(sum((Counter(part.not_saved) for part in parts), Counter[str]())),
        "lateness": _percentiles([part.record.lateness for part in parts]),
        "receipts": _percentiles([part.record.receipts for part in parts]),
        "latest_part": {"part": latest.record.part, "lateness": latest.lateness},
        "load_cpu_s": sum(part.load_cpu_s for part in parts),
        "load_busy": max(part.load_busy for part in parts),
        "starved": next((f"in part {p.record.part}, {p.starved}" for p in parts if p.starved), None),
        "latency": {name: math.inf if s is None else s for name, s in whole["latency"].items()},
        "gates": verdicts,
        "valid": saved.passed and all(part.valid for part in parts),
    }


def _percentiles(histograms: list[dict[int, int]]) -> dict[str, float]:
    batches = sum(map(Counter, histograms), Counter[int]())
    return percentiles_in(np.array([batches[at] for at in range(len(LATENESS_EDGES_S) + 1)]))


def _read(path: Path) -> tuple[_Summary, dict[str, Any]]:
    try:
        body = path.read_text("utf-8-sig").encode()
        return from_json(body, _Summary), msgspec.json.decode(body)
    except OSError as error:
        raise Invalid(f"cannot read {path}: {error.strerror}") from None
    except (Invalid, UnicodeDecodeError) as error:
        raise Invalid(f"{path} is not the --json output of one --part of several: {error}") from None


def _check_one_run(parts: list[_Summary]) -> None:
    first = parts[0]
    for part in parts:
        same = part.record.parts == first.record.parts and part.record.start_at == first.record.start_at
        if not same or part.workload != first.workload:
            raise Invalid(f"parts {first.record.part} and {part.record.part} are from different runs")
    given = Counter(part.record.part for part in parts)
    if wrong := [part for part in range(first.record.parts) if given[part] != 1]:
        counts = ", ".join(f"{given[part]} for part {part}" for part in wrong[:MAX_NAMED_PARTS])
        raise Invalid(f"each of the {first.record.parts:,} parts needs one file, but there are {counts}")


def _pairs(shards_by_job: dict[int, ShardSet] | dict[int, list[int]]) -> np.ndarray:
    pairs = ((job << SHARD_BITS) + shard for job, shards in shards_by_job.items() for shard in shards)
    return np.sort(np.fromiter(pairs, np.int64))


def _saved_but_missing(load: Workload, record: Record, missing: np.ndarray) -> int:
    if not record.workers or not len(missing):
        return 0
    until_s = math.inf if record.until_s is None else record.until_s
    jobs, refused, lost = np.arange(load.total_jobs), _pairs(record.refused), 0
    reports = load.sizes(jobs).sum() * len(record.workers) / load.workers
    for some in np.array_split(jobs, min(math.ceil(reports / MAX_SENDS_AT_ONCE), len(jobs))):
        sends = sends_of(load, some, np.array(record.workers))
        sends = sends[due_s(load, sends) <= until_s]
        offered = (sends["job"] << SHARD_BITS) + sends["shard"]
        absent = missing[np.searchsorted(missing, offered).clip(max=len(missing) - 1)] == offered
        lost += len(np.setdiff1d(offered[absent], refused))
    return lost
