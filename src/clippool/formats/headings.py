"""From a file's headings to standard column names. Letter case, spaces and punctuation do not matter."""

import re
from collections.abc import Collection, Iterable, Sequence
from dataclasses import replace
from typing import NamedTuple

from clippool.formats.rules import Rules
from clippool.formats.table import VALUES, column_of, listed, shown
from clippool.model.errors import Invalid

_SPELLINGS = {
    "job": ["jobid"],
    "shard": ["shards", "shardid", "shardindex"],
    "sample": ["sampleid", "taskid", "docid"],
    "attempt": [],
    "worker": ["workers", "workerid"],
    "estimate": ["estimates"],
    "precision": ["precisions"],
    "stderr": ["stderror", "standarderror", "se", "sem"],
    "variance": ["var"],
    "n": ["ns"],
    "unscored": [],
    "score": ["scores"],
    "rollout": ["rolloutid", "epoch"],
}
_STANDARD = {spelling: name for name, others in _SPELLINGS.items() for spelling in (name, *others)}
_TASK_WORDS = ("instance", "problem", "question", "example", "item", "prompt", "case", "task")
_TASK_IDS = ("taskid", "docid", *(f"{word}id" for word in _TASK_WORDS), "taskname", "testidx")
# A file may have several of these. The first that it has counts, unless it has a column from above.
_FALLBACKS = {
    "sample": [*(f"{word}id" for word in _TASK_WORDS), "taskname", "testidx", "id", *_TASK_WORDS],
    "rollout": ["trial", "trialid", "trialindex", "repeat", "repetition"],
    "group": ["suite", "suites", "group", "groups"],
}
_PUNCTUATION = re.compile(r"[\W_]+")
# Headings of columns that say what was evaluated.
SUBJECT = re.compile(
    r"(model|agent|llm|provider|checkpoint|policy|scaffold)(name|id|version|alias)?|promptidx"
)


class Named(NamedTuple):
    names: list[str | None]  # for each heading; None for one that is not read
    metrics: list[str]
    notes: list[str]

    @property
    def has_values(self) -> bool:
        return "estimate" in self.names or "score" in self.names


def plain(heading: str) -> str:
    return _PUNCTUATION.sub("", heading).casefold()


def is_plain_value(heading: str) -> bool:
    return _STANDARD.get(plain(heading)) in ("estimate", "score")


def name_columns(headings: Sequence[str], rules: Rules) -> Named:
    words = [plain(heading) for heading in headings]
    if rules.shard_by is None and rules.job_shard_by and plain(rules.job_shard_by) in words:
        rules = replace(rules, shard_by=rules.job_shard_by)
    names = [_STANDARD.get(word) for word in words]
    metrics = _name_metrics(headings, names, rules)
    notes, chosen = [], [plain(asked) for asked in (rules.shard_by, rules.group_by) if asked is not None]
    if names.count("rollout") == 2 and words.count("epoch") == 1:
        names = [
            "draw" if old == "rollout" and word != "epoch" else old
            for word, old in zip(words, names, strict=True)
        ]
    if rules.shard_by is not None:
        names = [None if old in ("shard", "sample") else old for old in names]
        names = [
            "sample" if word == plain(rules.shard_by) else old for word, old in zip(words, names, strict=True)
        ]

    def first_free(spellings: Iterable[str], taken: Collection[str] = ()) -> int | None:
        free = (at for word in spellings for at, old in enumerate(names) if old is None and words[at] == word)
        return next((at for at in free if words[at] not in taken), None)

    for name, spellings in _FALLBACKS.items():
        if name in names or (name == "sample" and ("shard" in names or rules.shard_by is not None)):
            continue
        if (at := first_free(spellings, chosen if name == "sample" else ())) is not None:
            names[at] = name
            if name == "sample":
                notes.append(f"column {shown(headings[at])} names the shards; --shard-by chooses another")
    # A shard that is no task may hold several.
    is_task = "sample" in names and (rules.shard_by is None or names_tasks(rules.shard_by, surely=True))
    at = first_free([*_TASK_IDS, "id", "sampleid", "sample", *_TASK_WORDS], chosen)
    if at is not None and not is_task:
        names[at] = "item" if words[at] in _TASK_IDS else "id"
    if rules.group_by is not None:  # the file's own suites still keep their tasks apart
        other = "suite" if names.count("group") == 1 else None
        names = [other if old == "group" else old for old in names]
        names = [
            "group" if word == plain(rules.group_by) else old for word, old in zip(words, names, strict=True)
        ]
    return Named(names, metrics, notes)


def _name_metrics(headings: Sequence[str], names: list[str | None], rules: Rules) -> list[str]:
    """Rename the columns of named metrics: scores under "cost", reports under "cost.estimate" and so on."""
    dotted = [
        (owner, _STANDARD.get(plain(value))) for owner, _, value in (h.rpartition(".") for h in headings)
    ]
    has_plain = "estimate" in names or "score" in names
    offered = [owner for owner, value in dotted if owner and value in ("estimate", "score")]
    found: dict[str, dict[int, str]] = {}
    for metric in rules.metrics or ([] if has_plain else dict.fromkeys(offered)):
        word = plain(metric)
        if word in map(plain, offered):
            found[metric] = {
                at: value
                for at, (owner, value) in enumerate(dotted)
                if value in VALUES and plain(owner) == word
            }
        elif scores := {at: "score" for at, heading in enumerate(headings) if plain(heading) == word}:
            found[metric] = scores
    needs_no_name = rules.metrics_of_job and not rules.job_skips_plain  # the headline
    if needs_no_name and has_plain and rules.metrics[0] not in found:
        found = {rules.metrics[0]: {at: name for at, name in enumerate(names) if name in VALUES}} | found
    if found or rules.metrics:
        names[:] = [None if name in VALUES else name for name in names]
    headline = rules.metrics[0] if rules.metrics else next(iter(found), None)
    for metric, columns in found.items():
        for at, value in columns.items():
            names[at] = value if metric == headline else column_of(value, metric)
    return list(found)


def check_found(named: Named, headings: Collection[str], rules: Rules) -> None:
    """Raise unless the file has values, and every column that the caller asked for."""
    wanted = rules.metrics[:1] if rules.metrics_of_job else rules.metrics
    absent = [metric for metric in wanted if metric not in named.metrics]
    for name, asked in (("sample", rules.shard_by), ("group", rules.group_by)):
        absent += [asked] if asked is not None and name not in named.names else []
    if absent:
        raise Invalid(f"no column is named {shown(absent[0])}; found {listed(headings)}")
    if not named.has_values:
        raise _no_values(headings)


def two_for_one(name: str, first: str, second: str) -> str:
    option = {"sample": "--shard-by", "shard": "--shard-by", "score": "--metric"}.get(name)
    choice = f", or choose with {option}" if option and plain(first) != plain(second) else ""
    return f"two columns give the {name}, {shown(first)} and {shown(second)}; remove or rename one{choice}"


def names_tasks(heading: str, surely: bool = False) -> bool:
    """`id`, `sample_id` and `prompt` may also name a run, a row or a text."""
    return plain(heading) in (_TASK_IDS if surely else (*_TASK_IDS, *_FALLBACKS["sample"]))


def _no_values(headings: Iterable[str]) -> Invalid:
    return Invalid(
        f"no column is named estimate or score; found {listed(headings)}. Reports need estimate, n and "
        "precision (or stderr or variance). To read another column as scores, pass --metric NAME"
    )
