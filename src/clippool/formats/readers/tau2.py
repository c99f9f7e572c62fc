"""The results of tau2-bench: one file for a domain, or `results.json` beside a folder of simulations."""

from dataclasses import replace
from pathlib import Path
from typing import Any

from clippool.formats.plan import Plan
from clippool.formats.readers.json_text import Documents
from clippool.formats.readers.records import harness_table
from clippool.formats.rules import Rules
from clippool.formats.table import Table, dig
from clippool.model.errors import Invalid

FORMAT = "tau2-bench results"
_MAX_PLANNED_ROLLOUTS = 10**7
_DISCARDED = "hallucination_discarded"  # a folder of the simulations whose user made things up
_WHO = {
    "domain": "info.environment_info.domain_name",
    "model": "info.agent_info.llm",
    "agent": "info.agent_info.implementation",
    "run": "timestamp",
}

Record = dict[str, Any]


def recognizes(record: Record) -> bool:
    return _is_run(record) or {"task_id", "reward_info", "termination_reason"} <= record.keys()


def _is_run(record: Record) -> bool:
    return type(record.get("info")) is dict and not record.keys().isdisjoint(
        {"simulations", "simulation_index"}
    )


def read(files: dict[str, Documents], rules: Rules) -> Table:
    kept = {name: own for name, own in files.items() if _DISCARDED not in Path(name).parts} or files
    notes = [f"left out the simulations under {_DISCARDED}, which the run did again"] * (
        len(kept) < len(files)
    )
    records = [(name, one) for name, documents in kept.items() for one in documents.items()]
    loose: dict[Path, list[tuple[str, Record]]] = {}
    for name, one in records:
        if not _is_run(one):
            loose.setdefault(Path(name).absolute().parent.parent, []).append((name, one))
    rows: dict[str, list[Record]] = {}
    runs = [(name, one) for name, one in records if _is_run(one)]
    # Of several runs in one folder, the loose simulations are of the one that holds none itself.
    owners: dict[Path, Record] = {}
    for name, run in sorted(runs, key=lambda pair: bool(pair[1].get("simulations"))):
        owners.setdefault(Path(name).absolute().parent, run)
    for name, run in runs:
        folder = Path(name).absolute().parent
        beside = [one for _, one in loose.pop(folder, ())] if owners[folder] is run else []
        rows.setdefault(name, []).extend(_rows_of(run, beside))
    for name, one in (pair for own in loose.values() for pair in own):
        rows.setdefault(name, []).append(_scored(one))
    domains = {one.get("domain") for own in rows.values() for one in own}
    columns = {"task": ("task_id",), "rollout": ("trial",), "run": ("run",)}
    columns["group" if len(domains) > 1 else "suite"] = ("domain",)
    plan = Plan(format=FORMAT, columns={**columns}, metrics={"reward": {"score": ("reward_info.reward",)}})
    return replace(
        harness_table(rows, plan, rules, "task {task_id}, trial {trial}"), is_whole=not loose, notes=notes
    )


def _scored(simulation: Record) -> Record:
    """The benchmark's own figures leave out a simulation that its infrastructure failed."""
    is_void = simulation.get("termination_reason") == "infrastructure_error"
    return simulation | {"reward_info": None} if is_void else simulation


def _rows_of(run: Record, beside: list[Record]) -> list[Record]:
    """A row for each simulation, and an unscored one for each that was planned and is not there."""
    rows = [*(run.get("simulations") or ()), *beside]
    ids = {one.get("id") for one in rows}
    index = (one for one in run.get("simulation_index") or () if one.get("id") not in ids)
    rows += [one | {"reward_info": {"reward": one.get("reward")}} for one in index]
    done = {(str(one.get("task_id")), one.get("trial")) for one in rows}
    tasks = dict.fromkeys([*(str(one["id"]) for one in run.get("tasks") or ()), *(task for task, _ in done)])
    trials = range(dig(run, "info.num_trials") or 0)
    if len(tasks) * len(trials) > _MAX_PLANNED_ROLLOUTS:
        raise Invalid(f"it plans more than {_MAX_PLANNED_ROLLOUTS:,} rollouts")
    if all(trial in trials for _, trial in done):
        rows += [{"task_id": task, "trial": at} for task in tasks for at in trials if (task, at) not in done]
    who = {name: dig(run, path) for name, path in _WHO.items()}
    return [_scored(one) | who for one in rows]
