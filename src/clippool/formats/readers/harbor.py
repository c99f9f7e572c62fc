"""Harbor's job folders. Each trial is a rollout, and has a folder with its `config.json` and `result.json`.

The job's own `result.json` lists every finished trial's reward, so it stands in for folders that are absent.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace
from itertools import chain, islice
from pathlib import PurePath
from typing import Any

from clippool.formats.plan import Plan
from clippool.formats.readers.json_text import Documents
from clippool.formats.readers.records import harness_table
from clippool.formats.readers.settings import differing, telling
from clippool.formats.rules import Rules
from clippool.formats.table import Table, dig, listed, shown
from clippool.model import limits
from clippool.model.errors import Invalid

FORMAT = "a Harbor job"
_REWARDS = "verifier_result.rewards"
_ADDRESSES = "api_base", "base_url"  # one model may have several servers
_MIN_CUT_CHARS = 30  # a trial's name has 32 characters of its task's, less any closing "-" or "_"

Record = dict[str, Any]


def recognizes(record: Record) -> bool:
    is_config = "trial_name" in record and ("trials_dir" in record or type(record.get("task")) is dict)
    return is_config or _is_result(record) or {"n_total_trials", "stats"} <= record.keys()


def _is_result(record: Record) -> bool:
    return {"trial_name", "task_name"} <= record.keys() and (
        "verifier_result" in record or "agent_info" in record
    )


def read(files: dict[str, Documents], rules: Rules) -> Table:
    if rules.repeats == "last":
        raise Invalid(
            "--repeats last does not apply to Harbor: give only the folders of the trials that count"
        )
    records = [(name, one) for name, documents in files.items() for one in documents.items()]
    jobs = {
        str(one.get("id", name)): (name, one) for name, one in records if "n_total_trials" in one
    }.values()
    records += [(name, one) for name, job in jobs for one in job.get("trial_results") or ()]
    trials = [(name, _finished(one)) for name, one in records if _is_result(one)]
    # The other sources know a task only by the start of its trials' names.
    tasks = {
        _start_of(one["trial_name"]): {key: one.get(key) for key in ("task_name", "source", "agent", "model")}
        for _, one in trials
    }
    seen = {one["trial_name"] for _, one in trials}
    others = [(name, one) for name, job in jobs for one in _listed_in(job)]
    arms = {_arm_of(one.get("config")): {key: one[key] for key in ("agent", "model")} for _, one in trials}
    others += [(name, _started(one, arms)) for name, one in records if "trial_name" in one]
    guessed: list[str] = []
    for name, one in others:
        if one["trial_name"] not in seen:
            seen.add(one["trial_name"])
            task = tasks.setdefault(_start_of(one["trial_name"]), {"task_name": _start_of(one["trial_name"])})
            own = {key: value for key, value in one.items() if value is not None}
            if str(task["task_name"]).endswith(f"/{own.get('task_name')}"):  # a config may lack the owner
                del own["task_name"]
            trials.append((name, task | own))
            guessed += [_start_of(one["trial_name"])] * ("verifier_result" in one)
    if not (rules.repeats or rules.named.keys() & {"task", "shard"} or rules.stored.format):
        _check_names_are_whole(guessed, Counter(map(_start_of, seen)))

    configs = {
        one["trial_name"]: config
        for _, one in records
        if "trial_name" in one and "agent" in (config := one.get("config") or one)
    }
    _name_arms([one for _, one in trials], configs)

    keys = defaultdict[Any, dict[str, Any]](dict)  # by dataset, since each has rewards of its own
    for _, one in trials:
        keys[one.get("source")] |= dict.fromkeys(dig(one, _REWARDS) or ())
    names = list(dict.fromkeys(chain.from_iterable(keys.values()))) or ["reward"]
    names = sorted(names, key=lambda key: key != "reward")[: limits.MAX_METRICS]
    rows: dict[str, list[Record]] = {name: [] for name, _ in trials or records[:1]}
    for name, one in trials:
        if "verifier_result" in one:  # else it has not ended
            rewards, own_keys = dig(one, _REWARDS) or {}, keys[one.get("source")] or names
            one["verifier_result"] = {
                "rewards": dict.fromkeys(own_keys, rules.error_score) | rewards,
                "error": None if rewards else dig(one, "exception_info.exception_type") or "no reward",
            }
        rows[name].append(one)
    notes = []
    shortfalls = _shortfalls([one for _, one in trials], [job for _, job in jobs])
    if (unseen := sum(count for _, count in shortfalls)) and trials:
        notes.append(f"{unseen:,} of the job's trials have not started, or their folders are not here")
        lacking = _not_started(shortfalls, rules)
        rows[trials[-1][0]] += [
            one | {"trial_name": f"(not started {at + 1})"} for at, one in enumerate(lacking)
        ]
    columns = {"task": ("task_name",), "rollout": ("trial_name",), "uri": ("trial_uri",)}
    groups = {"group": ("source",)} if len({one.get("source") for _, one in trials} - {None}) > 1 else {}
    runs = {"run": ("run",)} if len({one.get("run") for _, one in trials} - {None}) > 1 else {}
    plan = Plan(
        format=FORMAT,
        columns={**columns, **groups, **runs},
        metrics={name: {"score": (f"{_REWARDS}.{name}",)} for name in names},
    )
    table = harness_table(rows, plan, rules, "trial {trial_name}")
    table.notes_on_rows = None if rules.errors_missing else _notes_on_errors
    return replace(table, notes=notes, is_whole=bool(jobs))


def _notes_on_errors(table: Table) -> list[str]:
    if not (errors := Counter(filter(None, table.cells("verifier_result.error")))):
        return []
    return [
        f"{errors.total():,} of the trials gave no valid reward ({listed(errors)}). They score 0, as in "
        "Harbor's own mean; --errors-missing leaves them unscored"
    ]


def _name_arms(trials: list[Record], configs: dict[str, Record]) -> None:
    """Where one agent and model ran with several settings, add those that differ to the model's name."""
    namesakes = defaultdict[Any, list[tuple[Record, dict[str, str]]]](list)
    for one in trials:
        if type(agent := configs.get(one["trial_name"], {}).get("agent")) is dict:
            provider, slash, _ = str(agent.get("model_name")).partition("/")
            settings = telling({"provider": slash and provider} | (agent.get("kwargs") or {}))
            namesakes[one.get("agent"), one.get("model")].append((one, settings))
    for (_, model), own in namesakes.items():
        keys = [key for key in differing([settings for _, settings in own]) if key not in _ADDRESSES]
        for one, settings in own if keys else ():
            one["model"] = " ".join(
                [model or "", *(f"{key}={settings.get(key, '')}" for key in keys)]
            ).strip()


def _start_of(trial: str) -> str:
    return trial.rpartition("__")[0] or trial


def _check_names_are_whole(starts: list[str], trials: Counter[str]) -> None:
    """Tasks whose long names start alike would count as one, and together weigh as one."""
    fewest = min(trials.values(), default=0)
    for start in starts:
        if len(start) >= _MIN_CUT_CHARS and trials[start] > fewest:
            raise Invalid(
                f"{trials[start]:,} trials' names start with {shown(start)}, and may be of several tasks: "
                "Harbor cuts long names. Give the trials' folders too, or pass --column task=trial_name if "
                "each task ran once, or --repeats rollouts if they are of one task"
            )


def _finished(result: Record) -> Record:
    who = {"agent": dig(result, "agent_info.name"), "model": dig(result, "agent_info.model_info.name")}
    who["run"] = dig(result, "config.job_id")
    is_valid = result.get("reward_valid") is not False
    return result | who | {"verifier_result": result.get("verifier_result") if is_valid else None}


def _arm_of(config: Record | None) -> str:
    return repr([dig(config, f"agent.{key}") for key in ("name", "import_path", "model_name")])


def _started(config: Record, arms: dict[str, Record]) -> Record:
    """`arms` has the names that finished trials give to each config's agent and model."""
    model = (dig(config, "agent.model_name") or "").split("/", 1)[-1]
    who = {"agent": dig(config, "agent.name"), "model": model or None}
    return (arms.get(_arm_of(config), who) if config.get("agent") else {}) | {
        "trial_name": config["trial_name"],
        "task_name": dig(config, "task.name") or PurePath(dig(config, "task.path") or "").name or None,
        "source": dig(config, "task.source"),
        "run": config.get("job_id"),
    }


def _listed_in(job: Record) -> Iterator[Record]:
    for key, stats in (dig(job, "stats.evals") or {}).items():
        agent, *model, source = key.split("__") if "__" in key else (key, "adhoc")
        who = {
            "run": job.get("id"),
            "agent": agent,
            "model": "__".join(model) or None,
            "source": None if source == "adhoc" else source,
        }
        errors = {
            trial: error for error, own in (stats.get("exception_stats") or {}).items() for trial in own
        }
        rewards: dict[str, Record] = {trial: {} for trial in errors}
        for metric, by_value in (stats.get("reward_stats") or {}).items():
            for value, own in by_value.items():
                for trial in own:
                    rewards.setdefault(trial, {})[metric] = value
        for trial, own in rewards.items():
            error = {"exception_type": errors.get(trial)}
            yield who | {"trial_name": trial, "verifier_result": {"rewards": own}, "exception_info": error}


def _shortfalls(trials: list[Record], jobs: list[Record]) -> list[tuple[list[Record], int]]:
    """Each job's trials, and how many more it planned. Jobs whose trials do not name them count as one."""
    ids = [job.get("id") for job in jobs]
    if all(ids):  # so trials that name another job are of one whose summary is not here
        trials = [one for one in trials if one.get("run") in (None, *ids)] or trials
    parts = [
        ([one for one in trials if one.get("run") == job.get("id")], job["n_total_trials"]) for job in jobs
    ]
    if sum(len(own) for own, _ in parts) != len(trials) or not all(own for own, _ in parts):
        parts = [(trials, sum(planned for _, planned in parts))]
    return [(own, max(planned - len(own), 0)) for own, planned in parts]


def _not_started(shortfalls: list[tuple[list[Record], int]], rules: Rules) -> list[Record]:
    """Unscored trials for those that the jobs lack. Jobs with no task in common lack other tasks, too."""
    lacking: list[Record] = []
    first_new: dict[str, int] = {}  # by task: the number from which its job's unknown tasks count
    for trials, count in filter(all, shortfalls):
        tasks = [one["task_name"] for one in trials]
        first = next((first_new[task] for task in tasks if task in first_new), len(lacking))
        first_new |= dict.fromkeys(tasks, first)
        lacking += _lacking(trials, count, first, rules)
    return lacking


def _lacking(trials: list[Record], count: int, first_new: int, rules: Rules) -> list[Record]:
    """Each agent and model runs each task equally often, so the rest of the `count` are of new tasks."""
    ran = Counter(
        ((one["task_name"], one.get("source")), (one.get("agent"), one.get("model"))) for one in trials
    )
    tasks, arms = (list(dict.fromkeys(own)) for own in zip(*ran, strict=True))
    new = () if rules.planned_shards else range(first_new, first_new + count)
    each, source = max(ran.values()), tasks[-1][1]
    lacking = (
        dict(zip(("task_name", "source", "agent", "model"), (*task, *arm), strict=True))
        for task in chain(tasks, ((f"(not started {at + 1})", source) for at in new))
        for arm in arms
        for _ in range(each - ran[task, arm])
    )
    return list(islice(lacking, min(count, limits.MAX_SHARDS)))
