"""SWE-bench's reports: a run's lists of ids by outcome, each instance's report, and the leaderboard's list.

SWE-bench Pro's report, which maps each id to true or false, is read too.
"""

import hashlib
import json
from dataclasses import replace
from itertools import chain
from pathlib import Path
from typing import Any

from clippool.formats.plan import Plan
from clippool.formats.readers.json_text import Documents
from clippool.formats.readers.records import harness_table
from clippool.formats.rules import Rules
from clippool.formats.table import FILE, Table, listed, shown
from clippool.model.errors import Invalid
from clippool.model.samples import unlisted_name

FORMAT = "SWE-bench reports"

Record = dict[str, Any]


def recognizes(report: Record) -> bool:
    if type(report.get("resolved_ids")) is list:
        return "results" not in report  # Terminal-Bench has these lists too, beside a record for each trial
    return _is_leaderboards(report) or _is_instances(report) or _is_verdicts(report)


def _is_leaderboards(report: Record) -> bool:
    return type(report.get("resolved")) is list and not report.keys().isdisjoint(
        {"no_generation", "generated"}
    )


def _is_instances(report: Record) -> bool:
    return bool(report) and all(
        type(one) is dict and type(one.get("resolved")) is bool for one in report.values()
    )


def _may_lack_failures(instances: Record) -> bool:
    """Whether these are the harness's own reports, perhaps merged, and not a table of a whole run."""
    fields = set(chain.from_iterable(instances.values())) - {"resolved"}
    return len(instances) == 1 or not fields or not fields.isdisjoint({"patch_exists", "tests_status"})


def _model_of(file: str) -> str | None:
    """The harness writes run_evaluation/RUN/MODEL/INSTANCE/report.json."""
    parts = Path(file).absolute().parts
    return parts[-3] if parts[-5:-4] == ("run_evaluation",) else None


def _is_verdicts(report: Record) -> bool:
    """An instance's id is like "owner__repo-12", unlike the name of a setting."""
    return set(map(type, report.values())) == {bool} and all("__" in id for id in report)


def read(files: dict[str, Documents], rules: Rules) -> Table:
    notes: list[str] = []
    reports = [(name, one) for name, documents in files.items() for one in documents.items()]
    reports.sort(key=lambda pair: _is_instances(pair[1]))
    rows: dict[str, list[Record]] = {name: [] for name in files}
    runs, first_file, in_runs = dict[str, str](), dict[str, str](), Record()
    unpredicted: list[tuple[str, str]] = []  # a file, and an id
    may_repeat = rules.repeats or FILE in (*rules.named.values(), *dict(rules.where)) or rules.stored.files
    if len(models := dict.fromkeys(filter(None, map(_model_of, files)))) > 1 and not (
        may_repeat or rules.one_model
    ):
        raise Invalid(f"the reports are of several models: {listed(models)}. Give one model's at a time")
    passed = [str(id) for _, one in reports if _lists_only_passes(one) for id in _lists_in(one)["resolved"]]
    for name, report in reports:
        digest, is_run = (
            hashlib.sha256(json.dumps(report).encode()).hexdigest()[:8],
            not _is_instances(report),
        )
        if len(report) > 1 and runs.setdefault(digest, name) != name:
            notes.append(f"left out {name}, which is a copy of {runs[digest]}")
            continue
        outcomes = _outcomes(report, passed, rules, notes)
        is_list = _lists_only_passes(report)  # which cannot say how many of a repo's instances failed
        for id, score in outcomes.items():
            # A run's report sums up those of its instances, so one that disagrees is of another run.
            if is_run or id not in in_runs or bool(in_runs[id]) != score:
                if first_file.setdefault(id, name) != name and not may_repeat:
                    raise Invalid(
                        f"{first_file[id]} and {name} both have {shown(id)}, and name no model. "
                        f"Pass --repeats rollouts if they are runs of one model, or --group-by {shown(FILE)}"
                    )
                repo = "all" if is_list else id.rpartition("-")[0]
                rows[name].append({"instance_id": id, "repo": repo, "resolved": score})
        in_runs.update(outcomes if is_run else ())
        unpredicted += [(name, id) for id in (is_run and report.get("incomplete_ids")) or ()]
    if all(_is_instances(one) and _may_lack_failures(one) for _, one in reports) and not rules.planned_shards:
        raise Invalid(
            f"only {len(first_file):,} instances' reports are here, and SWE-bench writes none for an empty "
            "patch, a patch that does not apply, or a time-out. Add the run's report, or give the number of "
            "instances with --shards"
        )
    if absent := _absent(unpredicted, rows, rules):
        resolved = sum(one["resolved"] == 1 for one in chain.from_iterable(rows.values()))
        notes.append(
            f"{len(absent):,} of the instances have no prediction. The leaderboard would count them as "
            f"unresolved, which gives {resolved / (sum(map(len, rows.values())) + len(absent)):.4g}"
        )
    for name, id in absent:
        rows[name].append({"instance_id": id, "repo": id.rpartition("-")[0], "resolved": None})
    plan = Plan(
        format=FORMAT, columns={"task": ("instance_id",)}, metrics={"resolved": {"score": ("resolved",)}}
    )
    return replace(harness_table(rows, plan, rules, "instance {instance_id}"), notes=notes, is_whole=True)


def _absent(
    unpredicted: list[tuple[str, str]], rows: dict[str, list[Record]], rules: Rules
) -> list[tuple[str, str]]:
    """Reports that share no instance are parts of one run, and fill each other's gaps. Runs do not."""
    ids = {name: {one["instance_id"] for one in own} for name, own in rows.items()}
    every = set[str]().union(*ids.values())
    are_runs = rules.repeats == "rollouts" and sum(map(len, ids.values())) > len(every)
    if are_runs or rules.repeats == "apart" or FILE in (*rules.named.values(), *dict(rules.where)):
        return [(name, id) for name, id in unpredicted if id not in ids[name]]
    return list({id: (name, id) for name, id in unpredicted if id not in every}.values())


def _lists_in(report: Record) -> dict[str, list[str]]:
    return {key.removesuffix("_ids"): list(map(str, ids)) for key, ids in report.items() if type(ids) is list}


def _lists_only_passes(report: Record) -> bool:
    keys = {key.removesuffix("_ids") for key, ids in report.items() if type(ids) is list}
    return "resolved" in keys and keys.isdisjoint({"unresolved", "submitted", "generated"})


def _with_unlisted(resolved: Record, passed: list[str], rules: Rules) -> Record:
    """The outcome of every instance. `passed` has the ids of all the lists that are read together."""
    ids = dict.fromkeys([*rules.numbers, *passed], 0)
    if (planned := rules.planned_shards or 0) < max(len(set(passed)), 1):
        raise Invalid(
            f"it lists {len(set(passed)):,} resolved instances, and not the others. Give the size of the "
            "benchmark with --shards, such as 500 for Verified"
        )
    return ids | resolved | dict.fromkeys(map(unlisted_name, range(planned - len(ids))), 0)


def _outcomes(report: Record, passed: list[str], rules: Rules, notes: list[str]) -> Record:
    if _is_instances(report):
        return {id: one["resolved"] for id, one in report.items()}
    if _is_verdicts(report):
        return report
    lists = _lists_in(report)
    resolved = dict.fromkeys(lists["resolved"], 1)
    if _lists_only_passes(report):
        return _with_unlisted(resolved, passed, rules)
    tried = (
        lists.get(key, ()) for key in ("submitted", "unresolved", "empty_patch", "generated", "no_generation")
    )
    outcomes: Record = dict.fromkeys(chain.from_iterable(tried), 0)
    if (
        type(total := report.get("total_instances")) is int
        and len({*outcomes, *lists.get("incomplete", ())}) > total
    ):
        # The run was of some of the predictions, and `submitted_ids` has them all.
        outcomes = dict.fromkeys([*lists.get("unresolved", ()), *lists.get("empty_patch", ())], 0)
    errors = dict.fromkeys(lists.get("error", ()), rules.error_score)
    if errors and not rules.errors_missing:
        notes.append(
            f"{len(errors):,} of the instances ended in an error. They are unresolved, as published; "
            "--errors-missing leaves them unscored"
        )
    return outcomes | errors | resolved
