"""From a table's cells to valid reports, one for each shard."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import Any

import numpy as np

from clippool.formats import unlike
from clippool.formats.checker import Checker, Floats, Ints, Mask
from clippool.formats.headings import is_plain_value
from clippool.formats.numbering import (
    Groups,
    Ids,
    ids_of,
    names_for_job,
    number_shards,
    read_groups,
    sample_keys,
)
from clippool.formats.rules import Rules
from clippool.formats.scores import check_rivals, fill_from_scores, group, note_repeats
from clippool.formats.table import SPREADS, Table, listed, shown
from clippool.model import limits
from clippool.model.codec import to_json
from clippool.model.coverage import rollouts_run
from clippool.model.errors import Invalid
from clippool.model.report import why_invalid
from clippool.model.rows import Rows, are_valid, report_dtype
from clippool.model.scores import NO_SCORE
from clippool.model.shardset import ShardSet
from clippool.model.spec import Weighting, check_job_id


@dataclass(frozen=True)
class FileReports:
    """`rows["job"]` indexes `jobs`, and `worker` indexes `workers`. An absent name is ""."""

    rows: Rows  # by job, then by shard; their values are in the order of `metrics`
    metrics: list[str]  # the headline first; empty for one with no name
    value_ranges: list[tuple[float, float] | None]  # by metric: declared, or shown by pass/fail scores
    jobs: list[str]
    worker: Ints
    workers: list[str]
    shards: int  # as planned, else `mentioned`
    names: list[str] | None  # shard i is names[i]; None if shards have no names
    mentioned: int  # the highest shard that the file mentions, plus 1
    has_reruns: bool
    has_unread_plain: bool  # a column of scores or estimates under no metric's name
    filter_name: str | None
    is_log: bool
    has_tasks: bool  # its shards' names are within tasks, which need not be its groups
    has_own_ids: bool  # False if shards were numbered here, by name or by row
    groups: Groups | None
    weighting: Weighting  # the default for a file of this kind
    own_scores: bool  # the scores are the team's own, so none is a lie
    equal_groups: bool
    by_sample: bool  # a rollout is the mean of a sample's epochs
    most_rollouts: int | None  # of any shard, where they were counted here; a report's own n is a claim
    may_be_uneven: bool  # its shards are a log's clusters or whole lists, so one may well be smaller
    lone_rollout: str  # the id that all its rows of scores have, as in the file of one epoch; else ""
    conflicting: ShardSet
    invalid: ShardSet
    notes: list[str]
    sample_keys: Callable[[], list[int]]  # by row; hashing is slow, and only a job needs them
    names_for_job: Callable[[], list[str] | None]
    ids: Callable[[], Ids]
    place_of_row: Callable[[int], str]

    @property
    def sizes(self) -> Floats:
        """Each report's rollouts, scored or not."""
        return rollouts_run(self.rows["values"][:, :, 2], self.rows["unscored"])

    def place(self, job: str, shard: int) -> str:
        """Where the report that counts for a shard is in the file."""
        found = (self.rows["shard"] == shard) & (self.rows["job"] == self.jobs.index(job))
        return self.place_of_row(int(found.argmax()))

    def spec_fields(self, with_names: bool = True) -> dict[str, Any]:
        """The spec of a job that pools these reports as `clippool pool` does."""
        fields: dict[str, Any] = {"shards": self.shards, "weighting": self.weighting}
        if self.own_scores:
            fields["own_scores"] = True
        if self.most_rollouts:
            fields["rollouts_per_shard"] = self.most_rollouts
        ranges = [{"value_range": ends} if ends else {} for ends in self.value_ranges]
        # Even a single metric keeps its name, so that `compare` never pairs it with a different one.
        fields |= {"metrics": dict(zip(self.metrics, ranges, strict=True))} if self.metrics else ranges[0]
        if self.groups:
            fields["groups"] = self.groups.ranges()
            if self.equal_groups:
                fields["equal_groups"] = True
        names = self.names_for_job() if with_names else None
        if names and len(to_json(names)) <= limits.MAX_SHARD_NAMES_BYTES:
            fields["shard_names"] = names
        return fields

    def scored_by_first(self) -> "FileReports":
        """Without the reports that have scores only for later metrics."""
        kept = np.flatnonzero(self.rows["values"][:, 0, 2])
        return replace(
            self,
            rows=self.rows[kept],
            worker=self.worker[kept],
            sample_keys=lambda: np.array(self.sample_keys(), np.uint64)[kept].tolist(),
            place_of_row=lambda index: self.place_of_row(int(kept[index])),
        )

    def by_worker(
        self, job_keys: list[int], first_shard: int, metrics: list[str]
    ) -> Iterator[tuple[str, Rows]]:
        """Each worker's rows as the service takes them. `job_keys` goes with `jobs`.

        The rows have the values of `metrics`, or with one or none, those of the headline.
        """
        order, starts = group(np.arange(len(self.rows)), [self.worker])
        columns = [self.metrics.index(name) for name in metrics] if len(metrics) > 1 else [0]
        rows = np.zeros(len(order), report_dtype(len(columns)))
        rows["job"] = np.array(job_keys, np.uint64)[self.rows["job"][order]]
        for name in ("shard", "attempt", "unscored"):
            rows[name] = self.rows[name][order]
        rows["shard"] += first_shard
        rows["sample"] = np.array(self.sample_keys(), np.uint64)[order]
        rows["values"] = self.rows["values"][order][:, columns]
        names = [self.workers[at] for at in self.worker[order[starts]].tolist()]
        return zip(names, np.split(rows, starts[1:]), strict=True)


def build(table: Table, rules: Rules) -> FileReports:
    if not len(table):
        raise Invalid("it has a header and no rows")
    if len(table.metrics) > limits.MAX_METRICS:
        raise Invalid(f"it has {len(table.metrics)} metrics; choose up to {limits.MAX_METRICS} with --metric")
    check = Checker(table)
    job, jobs = _read_jobs(check, rules.job)
    wanted = job >= 0
    unlike.check_one_subject(table, wanted)
    if rules.shard_by is None and not table.is_log:
        unlike.prefer_ids_of_tasks(check)
        if not rules.job_shard_by:
            unlike.check_samples_are_tasks(check)
    numbering = number_shards(check, wanted, rules.shards, rules.repeats)
    if not rules.repeats:
        unlike.check_ids_do_not_restart(table, numbering.shard)
    shard, shards = numbering.shard, rules.shards or numbering.shards
    worker, workers = _read_workers(check)
    rows = np.zeros(len(table), report_dtype(len(table.metrics) or 1))
    rows["job"], rows["shard"] = job, shard
    if "attempt" in table.columns:
        rows["attempt"] = check.whole("attempt", limits.MAX_ATTEMPT, default=0)
    if table.has_scores:
        candidates, differing, is_pass_fail = fill_from_scores(check, rows, worker, rules)
    else:
        candidates, differing = _fill_from_reports(check, rows, rules), shard[:0]
        is_pass_fail = [False] * (len(table.metrics) or 1)
    shown_ranges = [(0.0, 1.0) if is_so else None for is_so in is_pass_fail]
    if complaint := check.complaint(wanted):
        if not rules.skip_invalid:
            raise Invalid(f"{complaint}. Correct the file, or pass --skip-invalid to leave such rows out")
        table.notes.append(f"left out {complaint}")
    if not len(candidates):
        raise Invalid(f"no row has a valid estimate or score{f': {complaint}' if complaint else ''}")
    chosen, rivals = _one_per_shard(check, rows, candidates, rules)
    rows = rows[chosen]
    own_scores = table.has_scores and not any(workers)
    if (worker < 0).any():
        workers = list(dict.fromkeys([*workers, ""]))
        worker[worker < 0] = workers.index("")
    groups = read_groups(check, shard, wanted, shards)
    sizes = rollouts_run(rows["values"][:, :, 2], rows["unscored"])
    _check_against_harness(table, rows, sizes)
    has_loose_rollouts = table.has_scores and not table.origins and not table.is_log
    return FileReports(
        rows=rows,
        metrics=table.metrics,
        value_ranges=[
            given or own for given, own in zip(rules.ranges(table.metrics), shown_ranges, strict=True)
        ],
        jobs=jobs,
        worker=worker[chosen],
        workers=workers,
        shards=shards,
        names=numbering.names,
        has_own_ids=numbering.has_own_ids,
        mentioned=numbering.shards,
        has_reruns=table.has_reruns,
        has_unread_plain=any(map(is_plain_value, table.by_heading(unread_only=True))),
        filter_name=table.filter_name,
        is_log=table.is_log,
        has_tasks="task" in table.columns,
        may_be_uneven=table.by_rollout or bool(table.origins and "shard" in table.columns),
        lone_rollout=_lone_rollout(check, wanted & (shard >= 0)) if has_loose_rollouts else "",
        ids=cache(partial(ids_of, check, numbering, chosen)),
        groups=groups,
        own_scores=own_scores,
        equal_groups=table.equal_groups,
        by_sample=table.by_sample,
        weighting="shards" if table.has_scores and not table.by_rollout else "auto",
        most_rollouts=int(sizes.max()) if table.has_scores else None,
        conflicting=ShardSet.of_sorted(np.union1d(shard[differing], shard[rivals])),
        invalid=ShardSet.of_sorted(np.unique(shard[wanted & ~check.valid & (shard >= 0)])),
        notes=table.notes,
        sample_keys=partial(sample_keys, check, numbering, chosen),
        names_for_job=partial(names_for_job, check, numbering),
        place_of_row=lambda index: table.place(int(chosen[index])),
    )


def _lone_rollout(check: Checker, among: Mask) -> str:
    rollout, ids = check.labels("rollout")
    found = np.unique(rollout[among])
    return ids[found[0]] if len(found) == 1 else ""


def _read_jobs(check: Checker, only: str | None) -> tuple[Ints, list[str]]:
    """Rows of a job that is not wanted get -1."""
    job, jobs = check.labels("job")
    if only is None:
        if len(jobs) > 1:
            check.refuse(np.array([not name for name in jobs])[job], lambda _: "job has no value")
        return job, jobs
    check_job_id(only)
    if len(jobs) == 1:
        if jobs[0] not in ("", only):
            check.table.notes.append(f"read the rows of job {shown(jobs[0])} as those of {shown(only)}")
        return job, [only]
    if only not in jobs:
        raise Invalid(f"no row is of job {shown(only)}; found {listed(jobs)}")
    wanted = np.array([name in ("", only) for name in jobs])[job]
    check.valid &= wanted
    check.table.notes.append(f"left out {int((~wanted).sum()):,} of the rows, which are of other jobs")
    return np.where(wanted, 0, -1), [only]


def _read_workers(check: Checker) -> tuple[Ints, list[str]]:
    worker, workers = check.labels("worker")
    unfit = np.array([len(name) > limits.MAX_WORKER_CHARS or not name.isprintable() for name in workers])
    check.refuse(
        unfit[worker], lambda _: f"worker must be up to {limits.MAX_WORKER_CHARS} printable characters"
    )
    return worker, workers


def _fill_from_reports(check: Checker, rows: Rows, rules: Rules) -> Ints:
    """Set each row's values. Return the rows that are reports."""
    for metric, value_range in enumerate(rules.ranges(check.table.metrics)):
        rows["values"][:, metric] = _read_values(check, metric, value_range)
    check.refuse(rows["values"][:, :, 2].max(axis=1) == 0, lambda _: "no metric has an estimate")
    if "unscored" in check.table.columns:
        rows["unscored"] = check.whole("unscored", limits.MAX_UNSCORED, default=0)
    return np.flatnonzero(check.valid)


def _read_values(check: Checker, metric: int, value_range: tuple[float, float] | None) -> Floats:
    """One metric's (estimate, precision, n) in each row. Of several metrics, any may be blank."""
    estimate_name, n_name = check.table.column("estimate", metric), check.table.column("n", metric)
    if estimate_name not in check.table.columns:
        raise Invalid(f"metric {shown(check.table.metrics[metric])} has scores, but the first has reports")
    if n_name not in check.table.columns:
        raise Invalid(f"no column is named {n_name}, the number of rollouts behind each estimate")
    is_alone = len(check.table.metrics) < 2
    estimate = check.numbers(estimate_name, required=is_alone).values
    n = check.numbers(n_name, required=is_alone).values
    precision = _read_precision(check, metric, n)
    blank = (np.isnan(estimate) | (n == 0)) & (not is_alone)
    whose = f"metric {shown(check.table.metrics[metric])}: " if metric else ""
    check.refuse(
        ~blank & ~are_valid(estimate, precision, n, *(value_range or (-math.inf, math.inf))),
        lambda row: f"{whose}{why_invalid(estimate[row], precision[row], n[row], value_range)}",
    )
    return np.where(blank[:, None], NO_SCORE, np.column_stack([estimate, precision, n]))


def _read_precision(check: Checker, metric: int, n: Floats) -> Floats:
    """Each row's first value among precision, stderr and variance. With none, the shard has no spread."""
    names = [name for name in SPREADS if check.table.column(name, metric) in check.table.columns]
    if not names:
        raise Invalid(f"no column is named {check.table.column('precision', metric)}, stderr or variance")
    precision = np.full(len(n), math.inf)
    unset = np.ones(len(n), bool)
    for name in names:
        column = check.numbers(check.table.column(name, metric))
        given = unset & ~np.isnan(column.values)  # data frames write NaN for an empty cell
        precision[given] = _as_precision(check, name, column.values, given)[given]
        unset &= ~given
    return precision


def _as_precision(check: Checker, name: str, values: Floats, given: Mask) -> Floats:
    if name == "precision":
        return values
    check.refuse(
        given & ~((values >= 0) & (values < math.inf)),
        lambda row: f"{name} must be finite and not negative, not {values[row]}",
    )
    with np.errstate(divide="ignore", over="ignore"):
        return 1 / np.abs(values * values if name == "stderr" else values)


def _one_per_shard(check: Checker, rows: Rows, candidates: Ints, rules: Rules) -> tuple[Ints, Ints]:
    """The reports that count (the lowest attempt, then the earliest), and the repeats that differ."""
    by_attempt = candidates[np.argsort(rows["attempt"][candidates], kind="stable")]
    ranked = candidates[::-1] if rules.repeats == "last" else by_attempt
    order, starts = group(ranked, [rows["job"], rows["shard"]])
    rival = np.repeat(order[starts], np.diff(starts, append=len(order)))
    differs = (rows["values"][order] != rows["values"][rival]).any(axis=(1, 2))
    check_rivals(check, order, rival, differs, rules)
    note_repeats(check, "shard", len(order) - len(starts), order[differs], rival[differs])
    return order[starts], order[differs]


def _check_against_harness(table: Table, rows: Rows, sizes: Floats) -> None:
    """Compare our mean with the harness's figure, which differs if the team's metric is not a mean."""
    estimates, _, ns = rows["values"][:, 0].T
    if table.harness_mean is None or table.equal_groups or not ns.any():
        return
    mean = np.average(estimates, weights=(ns > 0) * (sizes if table.by_rollout else 1))
    if not math.isclose(table.harness_mean, mean, rel_tol=1e-6, abs_tol=1e-12):
        table.notes.append(
            f"the harness's own figure, {table.harness_mean:g}, is not the mean of these scores"
        )
