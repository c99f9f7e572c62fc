"""Files as part of a job: read by the job's rules, put in its shards, and refused if they do not fit.

The rule is that parts give what `pool` gives for the whole, or fail before anything is sent.
"""

import re
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, Literal

import msgspec
import numpy as np

from clippool.formats.checker import Floats, Ints
from clippool.formats.headings import plain
from clippool.formats.numbering import Groups, Ids, group_name, short_name
from clippool.formats.reports import FileReports
from clippool.formats.rules import Rules
from clippool.formats.sources import Source
from clippool.formats.table import listed, shown
from clippool.model import limits
from clippool.model.codec import to_json
from clippool.model.coverage import metric_coverages
from clippool.model.errors import Invalid
from clippool.model.ranges import ids_in, ranges_of
from clippool.model.spec import DEFAULT_MIN_COVERAGE, Spec

_ADVICE = "`clippool pool --print-spec` gives a spec that fits"
_PLAN = "rollouts_in_files"  # a key in a job's `params`
_TOGETHER = "files_with_reruns"  # another, for the fingerprints of files that must be sent together
_READ_WITH = "files_read_with"  # and another, for `_ReadWith`
_MAX_TOGETHER = 1500
_MAX_PLAN_BYTES = limits.MAX_SPEC_BYTES // 2
_ARGUMENTS = re.compile(r" [^ =]+=.*", re.DOTALL)
_DOCUMENT = re.compile(r"(.*/)?\d+:(\w{8}|None)")  # as the reader of lm-eval's samples names them


class _ReadWith(msgspec.Struct, omit_defaults=True):
    """What chose the scores of a printed spec, and must choose those of its parts."""

    filter: str | None = None
    where: tuple[tuple[str, str], ...] = ()
    by_sample: bool = False  # a part may lack the tasks that made it so
    repeats: Literal["last"] | None = None
    skips_plain: bool = False  # a plain column of scores is not the first metric
    shard_by: str | None = None
    tasks: tuple[str, ...] = ()  # of logs whose ids only count, so that any other task's would fit


def _read_with(spec: Spec) -> _ReadWith:
    try:
        return msgspec.convert(
            spec.params.get(_READ_WITH, {}) if type(spec.params) is dict else {}, _ReadWith
        )
    except msgspec.ValidationError as error:
        raise Invalid(f"the job's params.{_READ_WITH}: {error}") from None


def fields_for_parts(
    reports: FileReports, sources: Sequence[Source] = (), rules: Rules | None = None
) -> dict[str, Any]:
    """What a job's spec needs besides `spec_fields`, if it is to take these files and end as `pool` does."""
    fields: dict[str, Any] = {}
    rows, sizes = reports.rows, reports.sizes
    if (most := reports.most_rollouts or 1) > 1:
        fewer = {
            str(int(size)): ranges_of(rows["shard"][sizes == size].tolist())
            for size in np.unique(sizes[sizes < most])
        }
        plan = {"fewer": fewer} if len(to_json(fewer)) <= _MAX_PLAN_BYTES else {"total": int(sizes.sum())}
        fields["params"] = {_PLAN: plan}
    if reports.has_reruns and len(sources) > 1:
        together = sorted({source.fingerprint() for source in sources})[:_MAX_TOGETHER]
        fields.setdefault("params", {})[_TOGETHER] = together
    rules = rules or Rules()
    repeats = rules.repeats if rules.repeats == "last" else None
    skips_plain = bool(rules.metrics) and reports.has_unread_plain
    ids_count = any(map(str.isdecimal, reports.names or ()))
    tasks = tuple(_tasks_of(reports)) if ids_count else ()
    chosen = _ReadWith(
        reports.filter_name, rules.where, reports.by_sample, repeats, skips_plain, rules.shard_by, tasks
    )
    if read_with := msgspec.to_builtins(chosen):
        fields.setdefault("params", {})[_READ_WITH] = read_with
    least = min(metric_coverages(rows["values"][:, :, 2], rows["unscored"], reports.mentioned))
    if least < DEFAULT_MIN_COVERAGE:
        fields |= {"min_coverage": max(least - 1e-9, 1e-9), "close": "manual"}
    return fields


def _tasks_of(reports: FileReports) -> list[str]:
    """Those of logs, without the arguments that tell two of one name apart."""
    return sorted({_ARGUMENTS.sub("", scope) for scope in reports.ids().scopes}) if reports.is_log else []


def check_together(sources: Sequence[Source], spec: Spec) -> None:
    """A job keeps a shard's first report, so a file that a later one replaces in part cannot go alone."""
    together = spec.params.get(_TOGETHER) if type(spec.params) is dict else None
    if type(together) is list:
        given = {source.fingerprint() for source in sources}
        if 0 < (count := sum(one in given for one in map(str, together))) < len(together):
            raise Invalid(
                f"the job's spec is of {len(together):,} files, of which some replace others' scores, and "
                f"{count:,} of them are here. Give them all in one command, or pass --whole-shards"
            )


def check_no_epoch_of_many(reports: FileReports, spec: Spec | None) -> None:
    """With no plan to hold it against, one epoch's file may be a whole run or the first of several."""
    if reports.lone_rollout and not (spec and spec.rollouts_per_shard):
        plan = "plans no rollouts_per_shard" if spec else "cannot be read for its rollouts_per_shard"
        raise Invalid(
            f"every row is of rollout {shown(reports.lone_rollout)}, and the job {plan}. A shard is reported "
            "once, so give the files of all its rollouts in one command. If there are no more, pass "
            "--whole-shards"
        )


def rules_for(spec: Spec, rules: Rules, by_name: bool) -> Rules:
    declared = tuple(spec.metrics or ())
    # A report's `unscored` is of the job's first metric, so that one leads.
    asked = sorted(rules.metrics or declared, key=lambda name: _in_job(name, declared) not in declared[:1])
    ranges = spec.metric_ranges or {}
    in_job, read_with = names_in_job(asked, spec), _read_with(spec)
    return replace(
        rules,
        metrics=tuple(asked),
        metrics_of_job=not rules.metrics and bool(declared),
        value_range=ranges.get(in_job[0]) if in_job else spec.value_range,
        later_ranges=tuple(zip(asked[1:], map(ranges.get, in_job[1:]), strict=False)),
        job_shards=spec.shards,
        job_names=frozenset(spec.shard_names or () if by_name else ()),
        job_groups=frozenset(spec.groups or ()),
        job_where=read_with.where,
        job_filter=read_with.filter,
        job_shard_by=read_with.shard_by if by_name else None,
        job_skips_plain=read_with.skips_plain,
        by_sample=read_with.by_sample,
        repeats=rules.repeats or read_with.repeats,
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


def fit(reports: FileReports, spec: Spec, first_shard: int | None, whole_shards: bool) -> FileReports:
    """The reports under the job's numbers, less `first_shard`, and its metrics' names. Adds notes."""
    if spec.shard_names and first_shard is None:
        if (tasks := _read_with(spec).tasks) and (
            others := sorted(set(_tasks_of(reports)).difference(tasks))
        ):
            raise Invalid(
                f"the log is of task {shown(others[0])}, and the job's spec of {listed(tasks)}. "
                "If the task was only renamed, give the whole run with --first-shard 0"
            )
        reports = _by_name(reports, spec)
    if names := names_in_job(reports.metrics, spec):
        if len(names) == 1 and not _in_job(reports.metrics[0], names):
            reports.notes.append(f"{shown(reports.metrics[0])} is sent as the job's {shown(names[0])}")
        reports = replace(reports, metrics=names)
    _check_groups(reports, spec, first_shard or 0)
    if not whole_shards:
        reports = _with_all_rollouts(reports, spec, first_shard or 0)
    sizes = reports.sizes
    if reports.weighting == "shards" != spec.weighting and sizes.min() < sizes.max():
        reports.notes.append(f"the job weighs shards by their rollouts, which differ here; {_ADVICE}")
    if reports.own_scores and not spec.own_scores:
        reports.notes.append(f"the job lacks own_scores, so it may cut far scores as lies; {_ADVICE}")
    return reports


def _look_up(names: Sequence[str], ids: Ids, number: dict[str, int]) -> Ints:
    """-1 for a name that the job lacks. It has the scope in front if another of its suites has the name."""

    def find(name: str, scope: str, suite: str) -> int:
        for form in (f"{scope}/{suite}/{name}", f"{scope}/{name}", name)[not suite :]:
            if (shard := number.get(form, number.get(short_name(form)))) is not None:
                return shard
        return -1

    return np.array(list(map(find, names, ids.scopes, ids.suites)), np.int64)


def _by_name(reports: FileReports, spec: Spec) -> FileReports:
    """How a file was numbered depends on what else it holds, so its names count wherever the job has them."""
    names = spec.shard_names or []
    number, ids = {name: shard for shard, name in enumerate(names)}, reports.ids()
    found = _look_up(ids.names, ids, number) if ids.names else np.array([-1])
    if reports.has_own_ids and not np.array_equal(found, reports.rows["shard"]):
        # A `shard` column may hold names that are numbers, as where each suite counts from 0.
        as_names = _look_up(list(map(str, reports.rows["shard"].tolist())), ids, number)
        if (as_names >= 0).all() and not all(map(str.isdecimal, names)):
            if (found >= 0).all() and (found != as_names).any():
                raise Invalid(
                    "its shard column and its task column both fit the job's shard_names, but differ. "
                    "Say which the job has with --shard-by"
                )
            _check_not_numbers(reports, spec, ids, as_names)
            return _renumbered(reports, as_names, spec)
        if ids.names and all(map(str.isdecimal, ids.names)):  # they may just count rows or rollouts
            if (found < 0).any() or len(np.unique(found)) < len(found):
                return reports
            raise Invalid(
                "its shard numbers differ from those that the job has for its tasks' ids. "
                "Pass --first-shard 0 to go by the numbers, or --shard-by with the ids' column"
            )
        is_document = bool(ids.names and _DOCUMENT.fullmatch(short_name(ids.names[0])))
        if (found < 0).all() and not (is_document and any(map(_DOCUMENT.fullmatch, names))):
            return reports
    if not ids.names:
        return reports
    if (found < 0).any():
        name = ids.names[int(found.argmin())]
        raise Invalid(f"the job has no shard named {shown(name)}; it has {listed(names)}")
    return _renumbered(reports, found, spec)


def _check_not_numbers(reports: FileReports, spec: Spec, ids: Ids, as_names: Ints) -> None:
    shards, names = reports.rows["shard"], spec.shard_names or []
    if (shards == as_names).all() or shards.max() >= len(names):
        return
    if all(names[shard].startswith(f"{scope}/") for shard, scope in zip(shards, ids.scopes, strict=True)):
        raise Invalid(
            "its shard column fits both the job's numbers and its shard_names. "
            "Pass --first-shard 0 if it has numbers, or --shard-by with its heading if it has names"
        )


def _renumbered(reports: FileReports, new: Ints, spec: Spec) -> FileReports:
    order = np.argsort(new, kind="stable")
    if len(same := np.flatnonzero(np.diff(new[order]) == 0)):
        one, other = (reports.place_of_row(int(row)) for row in order[same[0] : same[0] + 2])
        raise Invalid(
            f"{one} and {other} are of two shards, which would both be the job's "
            f"{shown(spec.name_of(int(new[order[same[0]]])))}; {_ADVICE}"
        )
    rows, groups = reports.rows.copy(), reports.groups
    if groups:
        place = np.zeros(spec.shards, np.int64)
        place[new] = groups.place[rows["shard"]]
        groups = Groups(place, groups.names)
    rows["shard"] = new
    return replace(reports, rows=rows, groups=groups, shards=spec.shards, names=None, has_own_ids=True)


def _check_groups(reports: FileReports, spec: Spec, first_shard: int) -> None:
    if not spec.groups:
        if reports.groups:
            reports.notes.append(f"the job has no groups, so those of the file are not used; {_ADVICE}")
        return
    shards, names = reports.rows["shard"].astype(np.int64), list(spec.groups)
    if reports.groups:
        labels = [reports.groups.names[at] for at in reports.groups.place[shards].tolist()]
    else:  # a harness's lone task is no group of its file, but may be one of the job
        labels = list(map(group_name, reports.ids().scopes)) if reports.has_tasks else [""] * len(shards)
    place = {name: at for at, name in enumerate(names)}
    own = np.array([place.get(label, -1) for label in labels])
    declared = spec.group_index()[np.minimum(shards + first_shard, spec.shards - 1)]
    if len(wrong := np.flatnonzero((own >= 0) & (own != declared) & (shards + first_shard < spec.shards))):
        at = int(wrong[0])
        raise Invalid(
            f"{reports.place_of_row(at)} is of group {names[own[at]]!r}, but is "
            f"shard {shards[at] + first_shard}, which the job has in {names[declared[at]]!r}; {_ADVICE}"
        )


def _with_all_rollouts(reports: FileReports, spec: Spec, first_shard: int) -> FileReports:
    """A shard is reported once, so rollouts that come in a later file would be lost."""
    plan = spec.params.get(_PLAN) if type(spec.params) is dict else None
    plan = plan if type(plan) is dict else {}
    is_exact = type(plan.get("fewer")) is dict
    if not (reports.most_rollouts and spec.rollouts_per_shard):
        return reports
    if not is_exact and reports.may_be_uneven and reports.most_rollouts >= spec.rollouts_per_shard:
        return reports  # the plan is that of the largest shard
    sizes, shards = reports.sizes, reports.rows["shard"].astype(np.int64) + first_shard
    if plan.get("total") == sizes.sum():
        return reports
    by_shard: Floats = np.full(spec.shards + 1, float(spec.rollouts_per_shard))
    by_shard[-1] = 1  # for any past the end, which the service refuses
    for size, ranges in plan["fewer"].items() if is_exact else ():
        by_shard[ids_in(ranges, spec.shards, f"params.{_PLAN}")] = int(size)
    planned = by_shard[np.minimum(shards, spec.shards)]
    lacking = np.maximum(planned - sizes, 0)
    if not lacking.any():
        return reports
    at = int(lacking.argmax())
    cause = (
        f"the shard of {reports.place_of_row(at)} has {sizes[at]:,.0f} of the {planned[at]:,.0f} rollouts "
        f"that the job plans for it; shards that lack some: {np.count_nonzero(lacking):,}"
    )
    if plan or (lacking / planned).sum() > (1 - DEFAULT_MIN_COVERAGE) * spec.shards:
        raise Invalid(
            f"{cause}. A shard is reported once, so give all the files that have its rollouts in one "
            "command. If there are no more, pass --whole-shards"
        )
    reports.notes.append(f"{cause}. They are sent as unscored, unless you pass --whole-shards")
    rows = reports.rows.copy()
    rows["unscored"] += np.minimum(lacking, limits.MAX_UNSCORED).astype(rows["unscored"].dtype)
    return replace(reports, rows=rows)
