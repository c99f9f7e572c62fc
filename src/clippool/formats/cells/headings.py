"""The headings that have a meaning of their own, and those that only suggest one. All are in `plain` form."""

import re
from functools import lru_cache

from clippool.formats.plan import Plan
from clippool.formats.rules import Rules
from clippool.formats.table import Table, plain

SPREADS = ("precision", "stderr", "variance")
VALUES = ("estimate", *SPREADS, "n", "score")  # each metric has its own

_SPELLINGS = {
    "job": ["job", "jobid"],
    "shard": ["shard", "shards", "shardid", "shardindex"],
    "task": ["sample", "sampleid", "taskid", "docid"],
    "rollout": ["rollout", "rolloutid", "epoch"],
    "attempt": ["attempt"],
    "worker": ["worker", "workers", "workerid"],
    "uri": ["uri"],
    "unscored": ["unscored"],
    "estimate": ["estimate", "estimates"],
    "precision": ["precision", "precisions"],
    "stderr": ["stderr", "stderror", "standarderror", "se", "sem"],
    "variance": ["variance", "var"],
    "n": ["n", "ns"],
    "score": ["score", "scores"],
}
STANDARD = {spelling: role for role, spellings in _SPELLINGS.items() for spelling in spellings}

TASK_WORDS = ("instance", "problem", "question", "example", "item", "prompt", "case", "task")
TASK_IDS = ("docid", *(f"{word}id" for word in TASK_WORDS), "taskname", "testidx", "taskindex", "taskidx")
LOOSE_IDS = ("id", "sampleid", "sample", *TASK_WORDS)  # these may also name a row, a draw, a suite or a text
# With no standard column for a role, the first of these that the file has is tried.
FALLBACKS = {
    "task": (*TASK_IDS, *LOOSE_IDS),
    "rollout": ("trial", "trialid", "trialindex", "repeat", "repetition", "rolloutindex", "rolloutidx"),
    "run": ("run", "runid", "runname"),
    "group": ("suite", "suites", "group", "groups"),
}
OUTCOMES = ("reward", "resolved", "isresolved", "passed", "success", "correct", "iscorrect")
# Columns that say what was evaluated.
SUBJECT = re.compile(
    r"(model|agent|llm|provider|checkpoint|policy|scaffold)(name|id|version|alias|nameorpath)?|promptidx"
)
_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")


def has_batches(plan: Plan) -> bool:
    """Whether shards come from a `shard` column, and so are batches that one worker runs whole."""
    return any(STANDARD.get(plain(heading)) == "shard" for heading in plan.of("shard"))


def words_in(heading: str) -> list[str]:
    """
    >>> words_in("_ng_taskIndex")
    ['ng', 'task', 'index']
    """
    return [word.lower() for word in _WORD.findall(heading)]


@lru_cache(maxsize=4096)
def likely_role(heading: str, rules: Rules) -> str | None:
    """What a heading alone suggests. Readers find a file's header and its records by this.

    It is "outcome" for a column that holds the scores only if no other does.
    """
    word, stored = plain(heading), rules.stored
    if "." in heading and (value := STANDARD.get(plain(heading.rpartition(".")[2]))) in VALUES:
        return value
    scores = [*rules.metrics, *(one for own in stored.metrics.values() for one in own.get("score", ()))]
    named = [*(("score", one) for one in scores), *rules.named.items()]
    named += [(role, one) for role, own in stored.columns.items() for one in own]
    for role, path in named:
        if word and word in (plain(path), plain(path.partition(".")[0])):
            return role
    if word in OUTCOMES:
        return "outcome"
    return STANDARD.get(word) or next((role for role, words in FALLBACKS.items() if word in words), None)


def headings_of(table: Table, rules: Rules, *roles: str) -> list[str]:
    return [heading for heading in table.columns if likely_role(heading, rules) in roles]
