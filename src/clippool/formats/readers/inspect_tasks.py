"""Which of several Inspect AI logs are of one task, and which of those is the latest."""

import re
from collections import defaultdict
from datetime import datetime
from itertools import combinations, compress, count, islice, pairwise
from pathlib import PurePath
from typing import Any

from clippool.formats.cells.numbering import group_name
from clippool.formats.readers.inspect_metrics import Log, reducers_of, scorer_name
from clippool.formats.readers.inspect_scores import run_of, scores_of
from clippool.formats.readers.settings import differing, telling
from clippool.formats.rules import Rules
from clippool.formats.table import shown
from clippool.model.errors import Invalid
from clippool.model.samples import BEFORE_MEDIA, BEFORE_METADATA, short_name
from clippool.model.spec import key_of

WHOLE_INPUTS = "whole_inputs"  # in an archive's log, a function that reads each sample's whole text
DATASET_SIZE = "clippool_dataset_size"  # in the metadata of a job's log, whose dataset has only what it ran
STAMP = "clippool"  # the key of the metadata in which a job marks its logs and their samples
_LIMITS = ("message_limit", "token_limit", "turn_limit", "time_limit", "working_limit", "cost_limit")
_MAX_TRIED_NAMES = 4096
_HELD_MEDIUM = re.compile(r"(?<=')(?:data:|attachment://)[^']*")
_MEDIUM = re.compile(r"\([A-Z][a-z_]+\)")  # as in "(Image)", which a summary has in place of one
_OPTIONS = "Pass --repeats last if the later is a rerun, or --repeats apart if they are two tasks"


def model_of(log: Log) -> tuple[str, dict[str, Any]]:
    own = log["eval"]
    return str(own.get("model")), {"base_url": own.get("model_base_url"), **(own.get("model_args") or {})}


def setup_of(log: Log) -> dict[str, str]:
    """What tells apart two tasks of one name and arguments, as in Inspect's eval sets."""
    own, plan = log["eval"], log.get("plan") or {}
    steps = [step.get("solver") or "" for step in plan.get("steps") or []]
    roles = own.get("model_roles") or {}
    return telling(
        {
            **(own.get("model_generate_config") or {}),
            **(plan.get("config") or {}),
            **{name: (own.get("config") or {}).get(name) for name in _LIMITS},
            **{
                f"{role} model": one.get("model") if type(one) is dict else one for role, one in roles.items()
            },
            "solver": "+".join(steps),
            "solver_args": [step["params"] for step in plan.get("steps") or [] if step.get("params")],
            "dataset": (own.get("dataset") or {}).get("name"),
            "version": own.get("task_version"),
        }
    )


def role_settings(log: Log) -> dict[str, str]:
    """Those of each role's model, such as a grader's."""
    return {
        f"{role} {key}": value
        for role, one in (log["eval"].get("model_roles") or {}).items()
        for model in (one if type(one) is list else [one])
        if type(model) is dict
        for key, value in telling((model.get("config") or {}) | (model.get("args") or {})).items()
    }


def _scorers(log: Log) -> dict[str, dict[str, str]]:
    """Each one's options, by the name of its scores. Inspect numbers a name that is taken."""
    scorers: dict[str, dict[str, str]] = {}
    for one in log["eval"].get("scorers") or []:
        base = name = scorer_name(one)
        numbers = count(1)
        while name in scorers:
            name = f"{base}{next(numbers)}"
        scorers[name] = _telling_within(one.get("options") or {})
    return scorers


def _telling_within(options: dict[str, Any]) -> dict[str, str]:
    """An option may be a model, with settings of its own."""
    return telling({key: _telling_within(one) if type(one) is dict else one for key, one in options.items()})


def _unlike_scoring(old: Log, new: Log, rules: Rules) -> list[str]:
    """A scorer that only one log has mixes no scores, nor does one that was not asked for."""
    before, after = _scorers(old), _scorers(new)
    names, asked = before.keys() & after.keys(), {metric.partition("/")[0] for metric in rules.metrics}
    if asked and asked <= before.keys() | after.keys():
        names &= asked
    options = [
        f"{key} for {name}" for name in sorted(names) for key in differing([before[name], after[name]])
    ]
    return options + differing([role_settings(old), role_settings(new)])


def _arguments(log: Log) -> dict[str, str]:
    return {key: str(value) for key, value in (log["eval"].get("task_args") or {}).items()}


def _facets(log: Log) -> dict[str, str]:
    """All that a task's name may have after it, in that order."""
    arguments = _arguments(log)
    others = setup_of(log) | {"task_id": str(log["eval"].get("task_id"))}
    return arguments | {key: value for key, value in others.items() if key not in arguments}


def name_tasks(logs: dict[str, Log], rules: Rules) -> dict[str, str]:
    """Each log's task: its name, with what tells it from others of that name, here or in the job."""
    by_name: dict[str, dict[str, Log]] = defaultdict(dict)
    for file, log in logs.items():
        by_name[log["eval"].get("task", "")][file] = log
    tasks = {}
    for name, namesakes in by_name.items():
        keys = _telling_keys(list(namesakes.values()), rules)
        for file, log in namesakes.items():
            words = {key: f"{key}={value}" for key, value in _facets(log).items()}
            own = " ".join([name, *(word for key, word in words.items() if key in keys)])
            tasks[file] = _name_in_job(name, words, keys, log, rules) or own
    return tasks


def _telling_keys(logs: list[Log], rules: Rules) -> set[str]:
    keys = set(differing(list(map(_arguments, logs))))
    setups = list(map(setup_of, logs))
    for (one, own), (other, theirs) in combinations(zip(logs, setups, strict=True), 2):
        same = {key for key in ("task_id", "run_id", "eval_set_id") if _share(one, other, key)}
        if "task_id" in same or _arguments(one) != _arguments(other):
            continue
        if ("run_id" in same and not _is_part(one)) or rules.repeats == "apart":
            keys.update(differing([own, theirs]) or ["task_id"])
        elif same:
            keys.update(differing([own, theirs]))
    return keys


def _is_part(log: Log) -> bool:
    """A worker may write several logs of one task at once, and Inspect then gives them one `run_id`."""
    stamp = (log["eval"].get("metadata") or {}).get(STAMP)
    return type(stamp) is dict and "part" in stamp


def _share(one: Log, other: Log, key: str) -> bool:
    """Two logs with no `task_id` are taken to have the same."""
    value = one["eval"].get(key)
    return (bool(value) or key == "task_id") and value == other["eval"].get(key)


def _name_in_job(name: str, words: dict[str, str], keys: set[str], log: Log, rules: Rules) -> str | None:
    """The job may have been made from more logs than these, and so have told this task from more."""
    groups = rules.spec.groups or {} if rules.spec else {}
    if not (rules.numbers or groups):
        return None
    ids = list(map(str, (log["eval"].get("dataset") or {}).get("sample_ids") or []))[:1]
    free = [key for key in words if key not in keys]
    choices = (more for size in range(len(free) + 1) for more in combinations(free, size))
    found = None
    for more in islice(choices, _MAX_TRIED_NAMES):
        task = " ".join([name, *(word for key, word in words.items() if key in keys or key in more)])
        if group_name(task) in groups or any(short_name(f"{task}/{id}") in rules.numbers for id in ids):
            found = task
    return found


def in_order(logs: dict[str, Log], notes: list[str]) -> dict[str, Log]:
    """The earliest first, and of a run that was scored twice, only the later scoring."""
    copies: dict[Any, list[str]] = defaultdict(list)
    for file, log in logs.items():
        copies[_time_of(log), log["eval"].get("task_id") or file, log.get("status")].append(file)
    kept = {}
    for files in sorted(copies.values(), key=lambda files: _time_of(logs[files[0]])):
        scores = {file: _all_scores(logs[file]) for file in files} if len(files) > 1 else {}
        files.sort(key=lambda file: (_scorings(file), len(scores.get(file, ()))))
        for earlier, later in pairwise(files):
            if _scorings(earlier) == _scorings(later) and not scores[earlier] <= scores[later]:
                raise Invalid(f"{earlier} and {later} are two scorings of one run; give only one of them")
            notes.append(f"left out {earlier}, because {files[-1]} has the same run, as last scored")
        kept[files[-1]] = logs[files[-1]]
    return kept


def _scorings(file: str) -> list[int]:
    """A copy keeps the run's times, so only its name shows that `inspect score` wrote it."""
    return [int(number or 0) for number in re.findall(r"-scored(?:-(\d+))?", PurePath(file).stem)]


def _all_scores(log: Log) -> set[tuple[Any, ...]]:
    return {
        (run_of(entry), metric, repr(value), bool(entry.get("invalidation")))
        for entry in log.get("samples") or []
        for metric, value in scores_of(entry.get("scores") or {}).items()
    }


def _time_of(log: Log) -> tuple[float, str]:
    """`created` is only to the second."""
    try:
        created = datetime.fromisoformat(log["eval"].get("created", "")).timestamp()
    except ValueError:
        created = 0
    return created, max((sample.get("started_at") or "" for sample in log.get("samples") or []), default="")


class Run:
    """A log, with what it is held against the others of its task by."""

    def __init__(self, file: str, log: Log) -> None:
        self.file, self.log = file, log
        self.ids = {str(entry["id"]) for entry in log.get("samples") or []}
        self.setup = setup_of(log)

    def replaces(self, old: "Run") -> bool:
        """Whether it finished, with every sample of the old one."""
        return self.log.get("status") == "success" and old.ids <= self.ids


def jobs_of(log: Log) -> list[str]:
    """The job that this log's job carries on, and then its own. It has only the epochs that they lacked."""
    stamp = (log["eval"].get("metadata") or {}).get(STAMP)
    return [str(stamp[key]) for key in ("from_job", "job") if type(stamp) is dict and stamp.get(key)]


def dataset_size(log: Log) -> int:
    """Of all its task's samples, or 0 if it does not say."""
    header = log["eval"]
    size = (header.get("metadata") or {}).get(DATASET_SIZE) or (header.get("dataset") or {}).get("samples")
    return size if isinstance(size, int) else 0


def _carries_on(run: Run, earlier: list[Run]) -> bool:
    return any(job in jobs_of(old.log) for job in jobs_of(run.log) for old in earlier)


def reruns_among(runs: list[Run], rules: Rules) -> list[bool]:
    """For each of one task's runs, in order: whether it takes the place of the scores that came before.

    A retry does not. Raises if scores of unlike runs would be mixed.
    """
    ids = [run.log["eval"].get("task_id") for run in runs]
    are_fresh = [
        run.log.get("status") == "success"
        and ids[at] not in ids[at - 1 : at]
        and not _carries_on(run, runs[:at])
        for at, run in enumerate(runs)
    ]
    can_replace, counting, found = rules.repeats != "rollouts", list[Run](), []
    for at, run in enumerate(runs):
        later = compress(runs[at + 1 :], are_fresh[at + 1 :])
        is_moot = can_replace and any(other.replaces(run) for other in later)
        unlike = [_is_unlike(old, run, rules) for old in counting if not is_moot or old.ids & run.ids]
        found.append(are_fresh[at] or any(unlike))
        counting = [*(old for old in counting if not (found[-1] and can_replace and run.replaces(old))), run]
    return found


def _is_unlike(old: Run, new: Run, rules: Rules) -> bool:
    """Whether the later log of a task ran something else under the same ids. Raises unless it is a rerun."""
    if not (old.ids and new.ids):
        return False
    shared = old.ids & new.ids
    before, after = (_inputs(old.log), _inputs(new.log)) if shared else ({}, {})
    changed = [id for id in before if id in shared and before[id] != after[id]]
    is_whole = new.replaces(old)  # so nothing is mixed
    is_reshuffled = is_whole and not rules.repeats and set(before.values()) <= set(after.values())
    if changed and rules.repeats != "last" and not is_reshuffled:
        raise Invalid(
            f"sample {shown(changed[0])} has another input in {new.file} than in {old.file}, as after a "
            f"shuffle of samples with no ids. {_OPTIONS}"
        )
    reducers = [_reduction_of(run.log, rules) for run in (old, new)]
    if reducers[0] != reducers[1] and (not is_whole or rules.repeats == "rollouts"):
        raise Invalid(
            f"{old.file} reduces a sample's epochs by {reducers[0]}, and {new.file} by {reducers[1]}. "
            "Pass --reducer mean to pool the epochs, or --repeats apart if they are two tasks"
        )
    is_alike = old.setup == new.setup or _share(old.log, new.log, "task_id")
    # Parts that share no sample may come from a file each.
    keys = (
        [] if is_alike else [key for key in differing([old.setup, new.setup]) if shared or key != "dataset"]
    )
    solvers = [key for key in keys if key in ("solver", "dataset") or not (is_whole or key in _LIMITS)]
    if not (is_whole or _share(old.log, new.log, "task_id")):
        solvers += _unlike_scoring(old.log, new.log, rules)
    if solvers and not rules.repeats:
        raise Invalid(f"{old.file} and {new.file} have one task's name, but another {solvers[0]}. {_OPTIONS}")
    return bool(changed)


def _reduction_of(log: Log, rules: Rules) -> str:
    config = log["eval"].get("config") or {}
    reducer = rules.filter_name or (reducers_of(log) or ["mean"])[0]
    return "their mean" if reducer == "mean" else f"{shown(reducer)} of {config.get('epochs') or 1}"


def _inputs(log: Log) -> dict[str, str]:
    """Each sample's text. An archive's summaries cut a long one, which may leave only what all share."""
    inputs = _listed_inputs(log)
    if callable(whole := log.get(WHOLE_INPUTS)) and any(map(_may_be_cut, inputs.values())):
        inputs |= whole()
    return inputs


def telling_inputs(log: Log) -> dict[str, str]:
    """Enough of each sample's text to tell it from the others. Whole texts are slow to read."""
    inputs = _listed_inputs(log)
    if len(set(inputs.values())) < len(inputs) and need_more_than_inputs(inputs := _inputs(log)):
        whole = log.get(WHOLE_INPUTS)
        for text_of in question_text, with_metadata:
            inputs = {str(entry["id"]): text_of(entry) for entry in log["samples"]}
            inputs |= whole(text_of) if callable(whole) else {}
            if not need_more_than_inputs(inputs):
                break
    return inputs


def with_metadata(sample: dict[str, Any], media: object = None) -> str:
    """A template may make the whole prompt from it."""
    given = {key: value for key, value in (sample.get("metadata") or {}).items() if key != "clippool"}
    text, _, held = question_text(sample, media).partition(BEFORE_MEDIA)
    return f"{text}{BEFORE_MEDIA}{held}{BEFORE_METADATA}{key_of(ascii(sorted(given.items())))}"


def need_more_than_inputs(inputs: dict[str, str]) -> bool:
    """Whether most of these samples have neither a text nor an id that is their own."""
    return 2 * len(set(inputs.values())) <= len(inputs) and all(map(str.isdecimal, inputs))


def question_text(sample: dict[str, Any], media: object = None) -> str:
    """With its choices, in any order, and a hash of its `media`, which by default a log's record has."""
    text = "\n".join([input_text(given := sample.get("input")), *sorted(sample.get("choices") or ())])
    media = _HELD_MEDIUM.findall(ascii(given)) if media is None else media
    return f"{text}{BEFORE_MEDIA}{key_of(ascii(media))}" if media else text


def _listed_inputs(log: Log) -> dict[str, str]:
    return {str(entry["id"]): input_text(entry.get("input")) for entry in log.get("samples") or []}


def _may_be_cut(text: str) -> bool:
    return "..." in text or bool(_MEDIUM.search(text))


def input_text(value: Any) -> str:
    """Of a string, a message, or a list of messages or of their parts."""
    if type(value) is list:
        return "".join(map(input_text, value))
    if type(value) is dict:
        return input_text(value.get("content") or value.get("text"))
    return value.strip() if type(value) is str else ""
