"""Files as part of a job: what its spec stores about them, and whether a part fits that.

The rule is that parts give what `pool` gives for the whole, or fail before anything is sent.
"""

import re
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np

from clippool.formats.cells.numbering import group_name
from clippool.formats.plan import Plan
from clippool.formats.readers.sources import Source
from clippool.formats.rules import Rules
from clippool.formats.running import questions
from clippool.formats.running.reports import FileReports
from clippool.formats.table import PLAIN, Floats, Ints, listed, plain, shown
from clippool.model import limits
from clippool.model.codec import to_json
from clippool.model.coverage import metric_coverages
from clippool.model.errors import Invalid
from clippool.model.ranges import Ranges, ids_in, ranges_of
from clippool.model.samples import (
    ADDED,
    FIRST_FILTER,
    MEAN,
    NO_FILTER,
    are_other_filters,
    filter_shown,
    filters_of,
)
from clippool.model.spec import DEFAULT_MIN_COVERAGE, Spec

_ADVICE = "`clippool pool --print-spec` gives a spec that fits"
_ONCE = (
    "A shard is reported once, so give all the files that have its rows in one command. "
    "If there are no more, pass --whole-shards"
)
_MAX_TOGETHER = 1500
_MAX_SIZES_BYTES = limits.MAX_SPEC_BYTES // 3
_ARGUMENTS = re.compile(r" [^ =]+=.*", re.DOTALL)


class _Sizes(msgspec.Struct, omit_defaults=True):
    """How much of each shard the files had. A list that is too long for a spec gives way to a total."""

    fewer: dict[str, Ranges] | None = None  # by number of rollouts, the shards with fewer than the most
    total: int | None = None
    rows: dict[str, Ranges] = {}  # by number of rows, the shards in which some replace others
    total_rows: int = 0


class _Options(Plan, frozen=True):
    """What release 0.9 stored in place of a plan."""

    skips_plain: bool = False  # a plain column of scores is not the first metric
    shard_by: str | None = None
    tasks: tuple[str, ...] = ()


class _Params(msgspec.Struct, omit_defaults=True):
    """The keys of a job's `params` that are about its files."""

    read_plan: Plan | None = None
    rollouts_in_files: _Sizes | None = None
    suites_in_files: tuple[str, ...] = ()  # of a harness whose ids only count, so that any other's would fit
    files_with_reruns: tuple[str, ...] = ()  # the fingerprints of logs that must be sent together
    files_read_with: _Options | None = None


def _params(spec: Spec) -> _Params:
    try:
        params = msgspec.convert(spec.params if type(spec.params) is dict else {}, _Params)
    except msgspec.ValidationError as error:
        raise Invalid(f"the job's params: {error}") from None
    if (old := params.files_read_with) and not params.read_plan:
        params.suites_in_files = old.tasks
        params.read_plan = msgspec.structs.replace(
            old,
            columns={"shard": (old.shard_by,)} if old.shard_by else {},
            metrics={name: {"score": (name,)} for name in list(spec.metrics or ())[: old.skips_plain]},
        )
    return params


def _by_size(shards: Ints, sizes: Ints | Floats) -> dict[str, Ranges] | None:
    found = {str(int(size)): ranges_of(shards[sizes == size].tolist()) for size in np.unique(sizes)}
    return found if len(to_json(found)) <= _MAX_SIZES_BYTES else None


def _sizes_at(shards: Ints, by_size: dict[str, Ranges], default: int, spec: Spec) -> Ints:
    sizes = np.append(np.full(spec.shards, default), 0)  # the service refuses any shard past the end
    for size, ranges in by_size.items():
        sizes[ids_in(ranges, spec.shards, "params.rollouts_in_files")] = int(size)
    return sizes[np.minimum(shards, spec.shards)]


def _rows_by_shard(reports: FileReports) -> Ints:
    return np.bincount(reports.rollouts.shard + 1)[1:]


def _suites_of(reports: FileReports) -> tuple[str, ...]:
    """Those that a harness names, without the arguments that tell apart two Inspect tasks of one name."""
    suites = reports.rollouts.table.labels(reports.plan.of("suite") * (reports.plan.format != PLAIN.format))
    return tuple(sorted({_ARGUMENTS.sub("", name) for name in suites.texts if name}))


def numbered_suites(reports: FileReports) -> tuple[str, ...]:
    """The harness's suites, if ids only count within them, so that any other suite's would fit."""
    return _suites_of(reports) if any(map(str.isdecimal, reports.names or ())) else ()


def fields_for_parts(
    reports: FileReports, spec: dict[str, Any], sources: Sequence[Source] = ()
) -> dict[str, Any]:
    """What a job's spec needs besides these fields, if it is to take these files and end as `pool` does."""
    params, stored, rows, sizes = _Params(reports.plan), _Sizes(), reports.rows, reports.sizes
    if reports.plan.has_scores:
        is_other = sizes != (spec.get("max_rollouts_per_shard") or spec["rollouts_per_shard"])
        stored.fewer = _by_size(rows["shard"][is_other], sizes[is_other])
        stored.total = int(sizes.sum()) if stored.fewer is None else None
    contested = _by_size(reports.contested, _rows_by_shard(reports)[reports.contested])
    stored.rows, stored.total_rows = contested or {}, len(reports.rollouts.shard) * (contested is None)
    params.rollouts_in_files = stored if stored != _Sizes() else None
    if reports.rollouts.table.has_reruns and len(sources) > 1:
        params.files_with_reruns = tuple(sorted({one.fingerprint() for one in sources})[:_MAX_TOGETHER])
    params.suites_in_files = numbered_suites(reports)
    fields: dict[str, Any] = {"params": msgspec.json.decode(to_json(params))}
    fields["params"] |= questions.params_for(reports, params.suites_in_files)
    if "" in (filters := reports.rollouts.table.filters) and reports.plan.filter in filters - {"", NO_FILTER}:
        fields["params"].setdefault(ADDED, {})[FIRST_FILTER] = reports.plan.filter  # a `from_job` ignores it
    if len(reducers := set(reports.rollouts.table.reducers.values())) == 1 and MEAN not in reducers:
        fields["params"]["reducer"] = reducers.pop()
    mentioned = int(reports.rollouts.shard.max()) + 1
    unscored = rows["unscored"] + (spec.get("rollouts_per_shard", 0) - sizes).clip(0)
    least = min(metric_coverages(rows["values"][:, :, 2], unscored, mentioned))
    if least < DEFAULT_MIN_COVERAGE:
        fields |= {"min_coverage": max(least - 1e-9, 1e-9), "close": "manual"}
    return fields


def rules_for(spec: Spec, rules: Rules, by_name: bool) -> Rules:
    """The user's options, with those of the job for any that were not given."""
    declared, stored = tuple(spec.metrics or ()), _params(spec).read_plan or Plan()
    # A report's `unscored` is of the job's first metric, so that one leads.
    asked = sorted(rules.metrics or declared, key=lambda name: _in_job(name, declared) not in declared[:1])
    ranges, in_job = spec.metric_ranges or {}, names_in_job(asked, spec)
    return replace(
        rules,
        metrics=tuple(asked),
        metrics_of_job=not rules.metrics and bool(declared),
        value_range=ranges.get(in_job[0]) if in_job else spec.value_range,
        later_ranges=tuple(zip(asked[1:], map(ranges.get, in_job[1:]), strict=False)),
        records=rules.records or stored.records,
        repeats=rules.repeats or stored.repeats,
        one_model=rules.one_model or stored.one_model,
        errors_missing=rules.errors_missing or stored.errors_missing,
        spec=spec if by_name else msgspec.structs.replace(spec, shard_names=None),
        stored=stored,
    )


def _in_job(metric: str, declared: Sequence[str]) -> str | None:
    """The job's name for a metric, which a file may spell otherwise, or give with or without its scorer."""
    if metric in declared:
        return metric
    word = plain(metric.partition(",")[0])  # lm-eval's results have "acc,none"
    alike = [name for name in declared if plain(name) == word] or [
        name for name in declared if name.endswith(f"/{metric}") or metric.endswith(f"/{name}")
    ]
    if len(alike) > 1:
        raise Invalid(f"{shown(metric)} may be any of the job's metrics {listed(alike)}")
    return alike[0] if alike else None


def names_in_job(metrics: Sequence[str], spec: Spec) -> list[str]:
    """Empty for a job with no named metrics. One column that the job does not know is its first metric."""
    declared = list(spec.metrics or ())
    found = [_in_job(name, declared) for name in metrics] if declared else []
    if found == [None]:
        return declared[:1]
    return [own or name for own, name in zip(found, metrics, strict=False)]


def fit(
    reports: FileReports,
    spec: Spec | None,
    first_shard: int | None,
    whole_shards: bool,
    sources: Sequence[Source] = (),
) -> FileReports:
    """The reports as they are to be sent. Raises `Invalid` unless they fit. `spec` is None if unknown."""
    plan, start = reports.plan, first_shard or 0
    is_placed = first_shard is not None or plan.numbered or (plan.naming and reports.names is None)
    if not is_placed and not (spec and spec.shards == reports.shards):
        size = f"has {spec.shards:,}" if spec else "does not exist or this token may not check its size"
        raise Invalid(  # parts that were each numbered from 0 would be taken for repeats
            f"the file has {reports.shards:,} unnumbered shards, and job {reports.job} {size}. "
            "Say where the file starts with --first-shard, which is 0 for a whole job"
        )
    if start + reports.shards > limits.MAX_SHARDS:
        raise Invalid(f"--first-shard {first_shard} puts shards past the limit of {limits.MAX_SHARDS:,}")
    if spec is None:
        if not whole_shards and _may_be_part(reports):
            raise Invalid(f"the job cannot be read, so nothing shows that these shards are whole. {_ONCE}")
        return reports
    params, shards = _params(spec), reports.rows["shard"].astype(np.int64) + start
    if (
        first_shard is None
        and params.suites_in_files
        and (others := set(_suites_of(reports)) - set(params.suites_in_files))
    ):
        raise Invalid(
            f"the log is of task {shown(min(others))}, and the job's spec of "
            f"{listed(params.suites_in_files)}. If it was only renamed, give all of it with --first-shard 0"
        )
    if first_shard is None and questions.asks_others(reports, spec):
        raise Invalid(
            "the log has other questions under its ids than the job's spec, as after a shuffle of samples "
            f"with no ids; {_ADVICE}. If they are the same, give all of it with --first-shard 0"
        )
    if are_other_filters(ours := reports.rollouts.table.filters, theirs := filters_of(spec)):
        raise Invalid(
            f"the files were read with lm-eval's filter {filter_shown(ours)}, and the job's spec with "
            f"{filter_shown(theirs)}. Leave out --filter, or {_ADVICE}"
        )
    _check_groups(reports, spec, shards)
    if len(names := names_in_job(reports.metrics, spec)) == 1 and not _in_job(reports.metrics[0], names):
        reports.notes.append(f"{shown(reports.metrics[0])} is sent as the job's {shown(names[0])}")
    if not whole_shards:
        _check_together(reports, sources, spec, shards)
        reports = _with_all_rollouts(reports, spec, shards) if plan.has_scores else reports
    if reports.weighting == "shards" != spec.weighting and reports.sizes.min() < reports.sizes.max():
        reports.notes.append(f"the job weighs shards by their rollouts, which differ here; {_ADVICE}")
    if reports.own_scores and not spec.own_scores:
        reports.notes.append(f"the job lacks own_scores, so it may cut far scores as lies; {_ADVICE}")
    return reports


def _may_be_part(reports: FileReports) -> bool:
    """Whether other files may have more of these shards. A report, a list or a log has a whole one."""
    return reports.plan.has_scores and reports.rollouts.record is None and not reports.rollouts.table.is_whole


def _check_groups(reports: FileReports, spec: Spec, shards: Ints) -> None:
    if not spec.groups:
        if reports.groups:
            reports.notes.append(f"the job has no groups, so those of the file are not used; {_ADVICE}")
        return
    # A harness's lone task is no group of its file, but may be one of the job.
    labels, names = reports.rollouts.group if reports.groups else reports.rollouts.scope, list(spec.groups)
    place = {name: at for at, name in enumerate(names)}
    own = np.array(
        [place.get(group_name(text), -1) if text or reports.groups else -1 for text in labels.texts]
    )[labels.code[reports.firsts]]
    declared = spec.group_index()[np.minimum(shards, spec.shards - 1)]
    for at in np.flatnonzero((own >= 0) & (own != declared) & (shards < spec.shards))[:1]:
        raise Invalid(
            f"{reports.place(reports.rows['shard'][at])} is of group {names[own[at]]!r}, but is "
            f"shard {shards[at]}, which the job has in {names[declared[at]]!r}; {_ADVICE}"
        )


def _check_together(reports: FileReports, sources: Sequence[Source], spec: Spec, shards: Ints) -> None:
    """A job keeps a shard's first report, so a row or a log that another replaces cannot go without it."""
    params = _params(spec)
    if together := set(params.files_with_reruns):
        if 0 < (count := len(together & {source.fingerprint() for source in sources})) < len(together):
            raise Invalid(
                f"the job's spec is of {len(together):,} files, of which some replace others' scores, and "
                f"{count:,} of them are here. {_ONCE}"
            )
    elif stored := params.rollouts_in_files:
        found = _rows_by_shard(reports)
        lacks = found[reports.rows["shard"]] < _sizes_at(shards, stored.rows, 0, spec)
        if lacks.any() or len(reports.rollouts.shard) < stored.total_rows:
            place = reports.place(reports.rows["shard"][lacks.argmax()])
            raise Invalid(
                f"in the files of the job's spec, the shard of {place} has reruns that are not here. {_ONCE}"
            )


def _with_all_rollouts(reports: FileReports, spec: Spec, shards: Ints) -> FileReports:
    """A shard is reported once, so rollouts that come in a later file would be lost."""
    stored, sizes = _params(spec).rollouts_in_files or _Sizes(), reports.sizes
    if not spec.most_rollouts:
        if _may_be_part(reports):
            raise Invalid(
                f"the job plans no rollouts_per_shard, so nothing shows that these shards are whole. {_ONCE}"
            )
        return reports
    is_exact = stored.fewer is not None or stored.total is not None
    if stored.total == sizes.sum() or not (is_exact or spec.planned_rollouts or _may_be_part(reports)):
        return reports
    planned = _sizes_at(shards, stored.fewer or {}, spec.most_rollouts, spec)
    gap = np.where(planned > 0, planned - sizes, 0)
    if not (gap if _params(spec).files_read_with is None and is_exact else gap > 0).any():
        return reports
    at = int(gap.argmax() if gap.max() > 0 else gap.argmin())
    has = f"the shard of {reports.place(reports.rows['shard'][at])} has {sizes[at]:,.0f}"
    if gap[at] < 0:
        raise Invalid(
            f"{has} rollouts, and the job plans {planned[at]:,}. Pass --repeats last if some are reruns, or "
            f"--whole-shards to send them all; {_ADVICE}"
        )
    lacking = gap.clip(0, limits.MAX_UNSCORED)
    cause = f"{has} of the {planned[at]:,} rollouts that the job plans for it"
    cause += f"; shards that lack some: {np.count_nonzero(lacking):,}"
    if (
        is_exact
        or not spec.rollouts_per_shard
        or (lacking / planned.clip(1)).sum() > (1 - DEFAULT_MIN_COVERAGE) * spec.shards
    ):
        raise Invalid(f"{cause}. {_ONCE}")
    reports.notes.append(f"{cause}. They are sent as unscored")
    rows = reports.rows.copy()
    rows["unscored"] += lacking.astype(rows["unscored"].dtype)
    return replace(reports, rows=rows)
