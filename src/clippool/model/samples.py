"""How `compare` finds the same sample in two jobs, whatever shard it was in each, and what its score is."""

import re
from typing import Any

from clippool.model.spec import Spec, key_of

SCOPE_BITS = 20
MEAN = "mean"
LM_EVAL_FORMAT = "lm-eval samples"
NO_FILTER = "none"  # its name for the filter of a task that declares none
FIRST_FILTER = "first_filter"  # in `params`: the name of the filter that each task takes by default
ADDED = "with_added_shards"  # in `params`: those about the shards that a `from_job` may change, to add some
BEFORE_MEDIA = "\0"  # in a question's text. What follows stands for its pictures, and has no words
BEFORE_METADATA = "\1"  # after those. A solver may have changed what follows
_UNLISTED = "(unlisted) "
_MAX_NAME_CHARS = 100
_LONG_HASH = re.compile(r"(?<=:)([0-9a-f]{8})[0-9a-f]{56}$")
_REDUCER = re.compile(r"(pass_\w+_\d+)(?: of \d+)?|.+ of (\d+)")


def sample_key(name: str, scope: str = "") -> int:
    """`key_of` the name, with the scope (a task or a suite) mixed into its lowest bits.

    Suites often count their samples from 1, and the scope tells those apart. Without those bits, the key
    still matches the same sample under a task of another name.
    """
    return key_of(name) ^ (key_of(scope) % 2**SCOPE_BITS if scope else 0)


def unlisted_name(number: int) -> str:
    """Stands for a task that a list of only the passed ones leaves out. Such names count from 0."""
    return f"{_UNLISTED}{number}"


def name_of_pair(a: Spec, in_a: int, b: Spec, in_b: int) -> str:
    """What two jobs call a task that is these shards of theirs."""
    names = filter(None, [a.name_of(in_a), b.name_of(in_b)])
    return min(names, key=lambda name: name.startswith(_UNLISTED), default=f"shard {in_a}")


def short_name(name: str) -> str:
    """A task may be named by its whole text, or by a long hash."""
    return cut_name(_LONG_HASH.sub(r"\1", name) if ":" in name else name, _MAX_NAME_CHARS)


def cut_name(name: str, most: int) -> str:
    """Names that differ stay different."""
    name = name if name.isascii() else name.encode(errors="backslashreplace").decode()
    return name if len(name) <= most else f"{name[: most - 20]}... {key_of(name):016x}"


def reducer_name(text: object) -> str:
    """What becomes of a task's epochs, given a reducer and their number. Equal figures have equal names.

    >>> [reducer_name(one) for one in ("max of 4", "max of 1", "pass_at_2 of 8", "mean of 4", None)]
    ['max of 4', 'mean', 'pass_at_2', 'mean', 'mean']
    """
    found = _REDUCER.fullmatch(text) if isinstance(text, str) else None
    if not found or found[2] == "1" or found[0].startswith(f"{MEAN} of "):
        return MEAN
    return found[1] or found[0]


def param_of(spec: Spec, key: str) -> object:
    return with_added(spec.params).get(key) if isinstance(spec.params, dict) else None


def with_added(params: dict[str, Any]) -> dict[str, Any]:
    return params | added if isinstance(added := params.get(ADDED), dict) else params


def reducer_of(spec: Spec) -> str | None:
    """None if the job does not say, and has one score for each task, which may be a reduced one."""
    if (given := param_of(spec, "reducer")) or (spec.most_rollouts or 1) > 1:
        return reducer_name(given)
    return None


def filters_of(spec: Spec) -> frozenset[str]:
    """The names of the filter of lm-eval that a job's scores are of, if any. "" is each task's first."""
    if param_of(spec, "documents_per_shard"):
        name = str(param_of(spec, "filter_name") or "")
    elif isinstance(plan := param_of(spec, "read_plan"), dict) and plan.get("format") == LM_EVAL_FORMAT:
        name = str(plan.get("filter") or "")
    else:
        return frozenset()
    first = str(param_of(spec, FIRST_FILTER) or (name if name == NO_FILTER else ""))
    return frozenset([first, ""] if name in (first, "") else [name])


def are_other_filters(first: frozenset[str], second: frozenset[str]) -> bool:
    return bool(first and second and first.isdisjoint(second))


def filter_shown(filters: frozenset[str]) -> str:
    return repr(max(filters) or "its default")
