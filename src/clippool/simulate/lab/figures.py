"""Sums up a run of the lab: each figure of the target beside its limit, and the gates that make it count."""

import math
import statistics
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Literal

import msgspec
import numpy as np

from clippool.simulate.gates import MAX_SHOWN_FAULTS, MIN_HEALTHY_COUNTED, MIN_NODES, Gate
from clippool.simulate.lab.audit import INTERVALS, WAITS, Audit
from clippool.simulate.lab.machines import machines_of
from clippool.simulate.lab.record import Record, Usage
from clippool.simulate.lab.shape import RUNNING, SCORES_PER_S, Lab
from clippool.simulate.strain import percentiles_in, why_starved

MAX_P99_S, MAX_WORST_S = 0.25, 3
MAX_BIAS_SE, MIN_COVERED, MAX_WIDTH = 0.25, 0.92, 1.5
COST_LIMITS, COST_LIMITS_IF_BROKEN = (1.25, 0.05), (1.5, 0.15)  # on time, and on extra rollouts
MAX_NODES = 9

Bound = Literal["at most", "at least", "within"]


class Figure(msgspec.Struct, frozen=True):
    value: float  # null in JSON if it is infinite or unknown
    bound: Bound
    limit: float  # NaN if it has none
    met: bool
    note: str

    @classmethod
    def of(cls, value: float, bound: Bound, limit: float, note: str = "") -> "Figure":
        met = {"at most": value <= limit, "at least": value >= limit, "within": abs(value) < limit}[bound]
        return cls(value, bound, limit, met or math.isnan(limit), note)

    def unlimited(self) -> "Figure":
        return Figure.of(self.value, self.bound, math.nan, self.note)


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    lab: Lab
    jobs: int
    teams: int
    figures: dict[str, Figure]
    gates: list[Gate]
    draws: dict[str, int]
    redrawn: dict[str, int]
    convicted: dict[str, int]  # machines that are broken, and others
    waits: dict[str, dict[str, float]]  # the latency of the audited jobs, by cause
    receipts: dict[str, float]  # from the end of a single rollout until it was saved
    service: Usage | None
    valid: bool  # every gate is passed
    met: bool  # and every figure is within its limit

    def lines(self) -> Iterator[str]:
        lab = self.lab
        if batch := lab.batch:
            yield (
                f"{lab.title}, seed {lab.seed}: {self.jobs:,} jobs of {batch.shards:,} x {batch.rollouts} "
                f"rollouts of {lab.rollout_s:g} s ({lab.world}, {lab.function}, {lab.redundancy}), on "
                f"{lab.workers:,} workers of {batch.slots} slots, of which {lab.slow_workers} are slow"
            )
        else:
            yield (
                f"lab at scale {lab.scale:g}, seed {lab.seed}: {self.jobs:,} jobs of {self.teams} teams on "
                f"{lab.workers:,} machines ({lab.senders}), {lab.rollout_s:g} s a rollout, "
                f"held {lab.hold_s:g} s"
            )
        for name, one in self.figures.items():
            value = f"{one.value:,.0f}" if one.value >= 100 or name == "nodes" else f"{one.value:.3f}"
            verdict, limit = "met" if one.met else "MISSED", f"{one.bound} {one.limit:,g}"
            verdict, limit = ("", "") if math.isnan(one.limit) else (verdict, limit)
            yield f"{verdict:8}{name:30}{value:>9}  {limit:18}{one.note}".rstrip()
        for gate in self.gates:
            yield f"{'passed' if gate.passed else 'FAILED':8}{gate.name}: {gate.detail}"
        yield f"draws: {_listed(self.draws)}"
        yield f"redrawn: {_listed(self.redrawn)}"
        yield f"convicted: {_listed(self.convicted)}; {lab.broken_workers} machines were broken"
        for cause, waits in self.waits.items():
            yield f"wait for the {cause.replace('_', ' ')}: {_spread(waits)}"
        if self.receipts:
            yield f"receipts: {_spread(self.receipts)}"
        if usage := self.service:
            yield f"service: {usage.cores:.2f} cores in the hold. Each reducer's cores and peak memory:"
            for node, cores in usage.cores_by_reducer.items():
                each = zip(cores, usage.peak_bytes_by_reducer[node], strict=True)
                yield f"  {node}: " + ", ".join(f"{used:.2f} and {peak / 1e6:,.0f} MB" for used, peak in each)


def _spread(times: dict[str, float]) -> str:
    return "p50 {p50_s:.3f} s, p99 {p99_s:.3f} s, worst {max_s:.3f} s".format_map(times)


def _listed(counts: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {name.replace('_', ' ')}" for name, count in counts.items()) or "none"


def summarize(records: list[Record], audits: list[Audit]) -> Summary:
    first, lab = records[0], records[0].lab
    draws = sum((audit.draws for audit in audits), Counter[str]())
    size = [] if lab.batch else _size(first, audits, draws)
    every = *size, *_latency(audits), *_truth(lab, audits), *_cost(lab, audits, draws)
    figures = {name: figure if _is_held_to(lab, name) else figure.unlimited() for name, figure in every}
    gates = list(_gates(records, audits, draws))
    receipts = [strain.receipts for record in records for strain in record.strains if any(strain.receipts)]
    is_valid = all(gate.passed for gate in gates)
    return Summary(
        lab=lab,
        jobs=len(audits),
        teams=first.teams,
        figures=figures,
        gates=gates,
        draws=dict(draws),
        redrawn=dict(sum((Counter(audit.redrawn) for audit in audits), Counter[str]())),
        convicted=_convicted(lab, {worker for audit in audits for worker in audit.convicted}),
        waits=_waits([audit for audit in audits if audit.waits_s]),
        receipts=percentiles_in(np.sum(receipts, axis=0)) if receipts else {},
        service=first.usage,
        valid=is_valid,
        met=is_valid and all(figure.met for figure in figures.values()),
    )


def _is_held_to(lab: Lab, name: str) -> bool:
    """A shard function loses more than a rollout at a time. Crashes that go with the outcome leave a bias."""
    if not lab.batch or name.endswith("_covers"):
        return True
    is_of_truth = name.startswith(("bias", "interval"))
    return lab.function == "rollout" and not (
        name.startswith("latency") or (is_of_truth and lab.failures_crash)
    )


Named = Iterator[tuple[str, Figure]]


def _size(record: Record, audits: list[Audit], draws: Counter[str]) -> Named:
    lab, (start, end) = record.lab, record.lab.hold
    open_s = sum(max(min(seen.at, end) - max(seen.job.arrives_at, start), 0) for seen in record.seen)
    running_s = sum(audit.running_s for audit in audits)
    yield "open_jobs", Figure.of(open_s / lab.hold_s, "at least", lab.open_jobs)
    yield "running_rollouts", Figure.of(running_s / lab.hold_s, "at least", RUNNING * lab.scale)
    yield (
        "scores_per_s",
        Figure.of(draws["scored_in_hold"] / lab.hold_s, "at least", SCORES_PER_S * lab.scale),
    )
    note = "one zone's were killed" if lab.loses_zone and record.usage else "the load killed none"
    yield "nodes", Figure.of(record.nodes, "at most", MAX_NODES, note)


def _percentile(values: Sequence[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1] if values else math.nan


def _waits(audits: list[Audit]) -> dict[str, dict[str, float]]:
    shares = {"p50_s": 0.5, "p99_s": 0.99, "max_s": 1}
    by_cause = {cause: [audit.waits_s[cause] for audit in audits] for cause in WAITS if audits}
    return {
        cause: {name: _percentile(waits_s, share) for name, share in shares.items()}
        for cause, waits_s in by_cause.items()
    }


def _latency(audits: list[Audit]) -> Named:
    every = [audit.latency_s for audit in audits]
    whole = [audit.latency_s for audit in audits if not audit.draws["given_up"]]
    note = f"p50 {_percentile(every, 0.5):.3f}; p99 {_percentile(whole, 0.99):.3f} in the {len(whole):,} jobs"
    yield (
        "latency_p99_s",
        Figure.of(_percentile(every, 0.99), "at most", MAX_P99_S, f"{note} that gave up no draw"),
    )
    worst = max(audits, key=lambda audit: audit.latency_s)
    note = f"job {worst.seen.job.number}, of {worst.seen.job.size:,} rollouts"
    yield "latency_worst_s", Figure.of(worst.latency_s, "at most", MAX_WORST_S, note)


def _truth(lab: Lab, audits: list[Audit]) -> Named:
    """Jobs whose passes are slow are judged apart from the others, so that opposite biases cannot cancel."""
    names = ("bias_se_slow_failures", "bias_se_slow_passes") if lab.world == "mixed" else ("bias_se",)
    for parity, name in enumerate(names):
        own = [audit for audit in audits if audit.seen.job.seed % len(names) == parity]
        shifts = [audit.shift_se for audit in own if audit.shift_se is not None]
        note = f"± {statistics.stdev(shifts) / math.sqrt(len(shifts)):.3f}" if len(shifts) > 1 else ""
        if note and (false_se := sum(audit.false_se for audit in own)):
            note += f"; false scores make {false_se / len(shifts):.3f} of it"
        yield name, Figure.of(statistics.fmean(shifts or [math.nan]), "within", MAX_BIAS_SE, note)
    for name in INTERVALS:
        covers = [
            audit.covers.get(name, False) for audit in audits if name in audit.covers or not audit.covers
        ]
        widths = [audit.widths[name] for audit in audits if name in audit.widths]
        covered = sum(covers) / len(covers) if covers else math.nan
        yield f"{name}_covers", Figure.of(covered, "at least", MIN_COVERED, f"of {len(covers):,} jobs")
        yield f"{name}_width", Figure.of(_percentile(widths, 0.5), "at most", MAX_WIDTH)


def _cost(lab: Lab, audits: list[Audit], draws: Counter[str]) -> Named:
    most_time, most_extra = COST_LIMITS_IF_BROKEN if lab.broken_workers else COST_LIMITS
    seen = [audit.seen for audit in audits]
    took_s = [one.took_s for one in seen]
    ideal_s = [one.job.ends_at - one.job.arrives_at for one in seen]
    sizes = [one.job.size for one in seen]
    times = {"time": (statistics.fmean(took_s), statistics.fmean(ideal_s))}
    if lab.batch:
        times["time_of_last_job"] = max(took_s), max(ideal_s)
    else:
        times["time_by_size"] = statistics.fmean(took_s, sizes), statistics.fmean(ideal_s, sizes)
    for name, (ours, ideal) in times.items():
        yield name, Figure.of(ours / ideal, "at most", most_time, f"{ours:.1f} s, and ideally {ideal:.1f}")
    extra = (draws["started"] - draws["interrupted"]) / draws["planned"] - 1
    yield "extra_rollouts", Figure.of(extra if extra >= 0 else math.nan, "at most", most_extra)


def _gates(records: list[Record], audits: list[Audit], draws: Counter[str]) -> Iterator[Gate]:
    statuses = Counter(audit.seen.status for audit in audits)
    yield Gate("final", statuses["final"] == len(audits), _listed(statuses))
    wrong = [audit.wrong for audit in audits if audit.wrong]
    right = f"{statuses['final'] - len(wrong):,} of {statuses['final']:,} results pass the audit"
    yield Gate("exact", not wrong, "; ".join([right, *wrong[:MAX_SHOWN_FAULTS]]))
    share = draws["counted"] / max(draws["counted"] + draws["given_up"], 1)
    yield Gate("coverage", share >= MIN_HEALTHY_COUNTED, f"{share:.3%} of their rollouts are counted")
    yield Gate("replicas", records[0].nodes >= MIN_NODES, f"the cluster has {records[0].nodes} nodes")
    if usage := records[0].usage:
        yield Gate(
            "reducers", not usage.restarted, f"{usage.restarted} died by themselves, and were restarted"
        )
    busy, late_s, cores, *_ = zip(*(strain for record in records for strain in record.strains), strict=True)
    detail = (
        f"{len(cores)} processes used {sum(cores):.2f} cores; the worst was {max(busy):.0%} busy, "
        f"and {max(late_s):.3f} s late at p99"
    )
    yield Gate("load", not why_starved("the load", max(busy), max(late_s)), detail)


def _convicted(lab: Lab, workers: set[str]) -> dict[str, int]:
    kinds = (
        "broken" if machine.lost_passes else "sound"
        for machine in machines_of(lab)
        if any(lab.worker_name(machine.number, life) in workers for life in range(len(machine.lives)))
    )
    return dict(Counter(kinds))
