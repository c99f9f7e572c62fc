"""A simulation's summary, for a terminal."""

from typing import Any

from clippool.cli.render import count, figure, percent, print_fields, print_table, printable, shard_list, span
from clippool.simulate.demo import Evaluation
from clippool.simulate.run import span_of

MIN_JOBS_FOR_P99 = 2000
MAX_SHOWN_VIOLATIONS = 3  # of each rule
MAX_SHOWN_DETAIL_CHARS = 700


def _times(percentiles: dict[str, float]) -> str:
    return "  ".join(f"{name.removesuffix('_s')} {span_of(value)}" for name, value in percentiles.items())


def _tally(counts: dict[str, int]) -> str:
    return ", ".join(f"{number:,} {name}" for name, number in counts.items()) or "none"


def print_load(summary: dict[str, Any]) -> None:
    workers = f"{count(summary['workers_here'], 'worker')} sharing {summary['load_processes']} process(es)"
    fields = [
        ("load", f"{count(summary['reports'], 'report')} from {workers}, {summary['load_cpu_s']:.1f} CPU s"),
        ("sent late by", f"{_times(summary['lateness'])}  (at most {summary['load_busy']:.0%} busy)"),
        ("receipts after", _times(summary["receipts"])),
        ("not saved", _tally(summary["not_saved"])),
    ]
    if late := summary.get("teams_lateness"):
        fields.insert(2, ("teams late by", f"{_times(late)}  (at most {summary['teams_busy']:.0%} busy)"))
    if latest := summary.get("latest_part"):
        which = f"part {latest['part']} of {summary['parts']:,}"
        fields.insert(2, ("latest part", f"{_times(latest['lateness'])}  ({which})"))
    if "jobs" in summary:
        few = "" if summary["jobs"] >= MIN_JOBS_FOR_P99 else f"; a firm p99 needs {MIN_JOBS_FOR_P99:,}"
        error = summary["error_in_stderrs"]
        fields += [
            ("latency", f"{_times(summary['latency'])}  ({count(summary['jobs'], 'job')}{few})"),
            ("closed by", _tally(summary["closed_by"])),
            (
                "RMS error",
                f"{error['ours']:,.2f} standard errors; plain mean {error['plain_mean']:,.2f}; "
                f"a fault-free run {error['fault_free']:.2f}",
            ),
        ]
    if "submits" in summary:
        fields.append(("submits took", _times(summary["submits"])))
    if "neighbours" in summary:
        fields.append(("neighbours", _tally(summary["neighbours"])))
    if surge := summary.get("surge"):
        rates = ", ".join(
            f"{surge[f'{name}_per_s']:,.0f} {name}" for name in ("offered", "accepted", "finished")
        )
        fields += [
            ("surge", f"jobs a second: {rates} ({surge['finished_share_of_capacity']:.0%} of capacity)"),
            ("unanswered submits", f"{surge['unanswered_submits']:,}"),
            ("accepted jobs", _times(surge["accepted_latency"])),
            (
                "normal after",
                f"{surge['normal_after_s']:.1f} s; the target is {'met' if surge['met'] else 'MISSED'}",
            ),
        ]
    if fates := summary.get("not_final"):
        fields.append(("not final", _tally(fates)))
    if "service_cpu_s" in summary:
        per_million, rss_mb = summary["service_cpu_s_per_million_reports"], summary["peak_reducer_rss_mb"]
        fields.append(
            ("service", f"{per_million:.1f} CPU s per million reports; largest reducer {rss_mb:.0f} MB")
        )
        fields.append(("beside tables", f"{summary['peak_beside_tables_mb']:.0f} MB at most in a reducer"))
        fields.append(("disks took", f"{summary['written_bytes_per_report']:.0f} bytes a report, all copies"))
    if summary["starved"]:
        fields.append(("FAILED", f"{summary['starved']}, so the figures say nothing about the service"))
    fields += [("ok" if gate.passed else "FAILED", gate.detail) for gate in summary.get("gates", [])]
    print_fields(f"{summary['workload'].name}, seed {summary['seeds'][0]}", fields)


def print_check(title: str, summary: dict[str, Any]) -> None:
    fields = [(name, _tally(summary[name])) for name in ("faults", "endings", "reports", "seen")]
    fields.append(
        ("calls", ", ".join(f"{status}: {number:,}" for status, number in summary["calls"].items()))
    )
    if "tracebacks_in_logs" in summary:
        fields.append(("nodes' logs", count(summary["tracebacks_in_logs"], "traceback")))
    if "forgeries_not_caught" in summary:
        fields.append(("forgeries missed", ", ".join(summary["forgeries_not_caught"]) or "none"))
    print_fields(title, [*fields, (f"broken, of {summary['rules']} rules", _tally(summary["broken"]))])
    for rule in summary["broken"]:
        for one in [one for one in summary["violations"] if one["rule"] == rule][:MAX_SHOWN_VIOLATIONS]:
            print(printable(f"{rule}: {one['job']}: {one['detail'][:MAX_SHOWN_DETAIL_CHARS]}"))


def print_demo(evaluations: list[Evaluation]) -> None:
    rows, notes = [], []
    for job, truth, naive in evaluations:
        if (result := job.result) is None:
            rows.append([job.id, job.status, *["-"] * 6])
            continue
        row, stderr = [job.id, job.status, percent(result.coverage), f"{truth:.4f}"], result.stderr
        if result.estimate is None or result.interval is None:
            rows.append([*row, *["-"] * 4])
            why = "".join(f" ({printable(failure.error)})" for failure in result.failures[:1])
            notes.append(
                f"{job.id}: no estimate, never a silent partial. It lacks {shard_list(result.missing)}{why}"
            )
            continue
        others = (figure(value or 0, stderr) for value in (naive, result.plain_mean))
        rows.append([*row, figure(result.estimate, stderr), span(result.interval, stderr), *others])
        clipped = result.flags["precision_clipped"]
        notes.append(
            f"{job.id}: no one report can move it by over {result.clip_bound:.2g}. "
            f"Precision clipped on {shard_list(clipped) if clipped else 'no shard'}"
        )
    print()
    print_table(
        ["job", "status", "coverage", "truth", "clippool", "95% interval", "naive pool", "plain mean"], rows
    )
    print("\nThe naive pool weights each report by the precision that it claims.", *notes, sep="\n")
