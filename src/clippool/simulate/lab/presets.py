"""Two small labs, each a batch of equal jobs: `agents` checks truth and cost, and `stragglers` speed."""

import math
import statistics
import tempfile
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from clippool.model.errors import Invalid
from clippool.simulate.lab.audit import Audit
from clippool.simulate.lab.figures import Figure, Summary, summarize
from clippool.simulate.lab.record import Record
from clippool.simulate.lab.run import audit_run, run_part
from clippool.simulate.lab.shape import Batch, Lab
from clippool.simulate.run import Placement

AGENTS_WORLDS = "slow-passes", "slow-failures", "cost"
AGENTS_ZONES, STRAGGLERS_ZONES, STRAGGLERS_ROLLOUTS = 8, 20, 20
MAX_STRETCH, MAX_EXTRA_ROLLOUTS, MAX_BIAS_SE = 1.1, 0.05, 0.5


class Run(NamedTuple):
    records: list[Record]
    audits: list[Audit]

    @property
    def times_s(self) -> list[float]:
        """Sorted, since jobs end in the order of their acceptance, which differs from run to run."""
        batch, seen = self.records[0].lab.batch, self.records[0].seen
        return sorted(one.took_s for one in seen[bool(batch and batch.is_warmed) :])


def run_batch(lab: Lab) -> Run:
    """Against the cluster that the environment names. Runs with different titles or seeds can share it."""
    with tempfile.TemporaryDirectory(prefix="clippool-lab-") as folder:
        run_part(lab, Placement(), None, (), Path(folder), lambda _: None)
        return Run(*audit_run(Path(folder), ()))


def _lab_of(batch: Batch, rollout_s: float, function: Any, **fields: Any) -> Lab:
    """Its hold lasts for as long as the work of the timed jobs would, if it could be shared out evenly."""
    rollouts = (batch.jobs - batch.is_warmed) * batch.shards * batch.rollouts
    least = 1 if function == "rollout" else batch.rollouts
    hold_s = rollout_s * max(rollouts / (batch.workers * batch.slots), least)
    return Lab(batch=batch, rollout_s=rollout_s, function=function, hold_s=hold_s, loses_zone=False, **fields)


def agents(
    world: str = "slow-failures",
    function: str = "rollout",
    *,
    jobs: int = 200,
    shards: int = 30,
    rollouts: int = 4,
    workers: int = 64,
    slots: int = 16,
    rollout_s: float = 3,
    **fields: Any,
) -> Lab:
    """`fields` are those of `Lab`."""
    if world not in AGENTS_WORLDS:
        raise Invalid(f"world must be one of {', '.join(AGENTS_WORLDS)}, not {world!r}")
    batch = Batch(
        jobs=jobs, shards=shards, rollouts=rollouts, workers=workers, slots=slots, zones=AGENTS_ZONES
    )
    fields = {"title": f"agents-{world}-{function}", "slow": 0.03, "broken": 0} | fields
    return _lab_of(batch, rollout_s, function, world=world, **fields)


def stragglers(
    fault: Any = "slow",
    share: float = 0.01,
    function: str = "generator",
    *,
    jobs: int = 1,
    shards: int = 2000,
    workers: int = 600,
    slots: int = 1,
    shard_s: float = 2,
    warm: bool = False,
    **fields: Any,
) -> Lab:
    """`fault` is "slow", or a `Fault`. `fields` are those of `Lab`."""
    if fault not in (faults := ("slow", "link", "crash", "rack", "none")):
        raise Invalid(f"fault must be one of {', '.join(faults)}, not {fault!r}")
    if warm and fault not in ("none", "slow"):
        raise Invalid(f"fault {fault!r} would strike in the job that warms the fleet")
    if not 0 <= share <= 0.5:
        raise Invalid(f"the share of faulty workers must be from 0 to 0.5, not {share}")
    batch = Batch(
        jobs=jobs + warm,
        shards=shards,
        rollouts=STRAGGLERS_ROLLOUTS,
        workers=workers,
        slots=slots,
        zones=max(workers // max(round(share * workers), 1), 2) if fault == "rack" else STRAGGLERS_ZONES,
        fault="none" if fault == "slow" else fault,
        faulty=share,
        min_coverage=1,
        is_warmed=warm,
    )
    fields = {"title": "stragglers", "slow": share * (fault == "slow")} | fields
    faults_of_labs = {"broken": 0, "preempted": 0, "crashed": 0}
    return _lab_of(batch, shard_s / STRAGGLERS_ROLLOUTS, function, world="steady", **fields | faults_of_labs)


def fault_free(lab: Lab) -> Lab:
    batch = lab.batch and replace(lab.batch, fault="none")
    return replace(lab, title=f"{lab.title}-fault-free", batch=batch, slow=0, redundancy="none")


def summarize_stretch(pairs: Sequence[tuple[Run, Run]]) -> Summary:
    """Each pair is a fault-free run, and a faulty one with its seed.

    A job's *stretch* is its time over that of the fault-free job that ended in the same place.
    """
    records = [record for _, run in pairs for record in run.records]
    audits = [audit for _, run in pairs for audit in run.audits]
    summary = summarize(records + [record for base, _ in pairs for record in base.records], audits)
    times_s = [each for base, run in pairs for each in zip(run.times_s, base.times_s, strict=True)]
    stretches = [took_s / base_s if base_s < math.inf else math.inf for took_s, base_s in times_s]
    took_s, base_s = map(statistics.median, zip(*times_s, strict=True))
    note = f"median {statistics.median(stretches):.3f}; {took_s:.2f} s, and {base_s:.2f} s with no fault"
    coverage = min(audit.draws["counted"] / audit.draws["planned"] for audit in audits)
    frame_bytes = sum(strain.frame_bytes for record in records for strain in record.strains)
    shards = sum(audit.seen.job.shards for audit in audits)
    extra = (
        summary.draws["started"] / summary.draws["planned"] - 1 if "started" in summary.draws else math.nan
    )
    figures = {
        "least_coverage": Figure.of(coverage, "at least", 1),
        "stretch": Figure.of(max(stretches), "at most", MAX_STRETCH, note),
        "extra_rollouts": Figure.of(extra, "at most", MAX_EXTRA_ROLLOUTS),
        "bias_se": Figure.of(summary.figures["bias_se"].value, "within", MAX_BIAS_SE),
        "bytes_per_shard": Figure.of(frame_bytes / shards, "at most", math.nan),
    }
    is_met = summary.valid and all(figure.met for figure in figures.values())
    return msgspec.structs.replace(summary, figures=figures, met=is_met)
