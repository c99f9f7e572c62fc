"""What selects a model besides its name, and what only says how fast or where it runs."""

import json
import re
from collections.abc import Iterable
from typing import Any

from clippool.formats.rules import Rules
from clippool.formats.table import listed, shown
from clippool.model.errors import Invalid

_OPERATIONAL = re.compile(
    r"(max_)?batch(_size)?|device(_map)?|parallelize|gpus?|.*_parallel_size|gpu_memory_utilization|port"
    r"|trust_remote_code|(.*_)?(api_key|token|timeout|retries|connections)|num_concurrent|cache(_dir|_prompt)?"
)
# A token is a secret, unless it is one of a vocabulary.
_OF_VOCABULARY = re.compile(
    r"(.*_)?([be]os|eot|pad|unk|sep|mask|stop|start|end|prefix|think|answer|max)_token"
)
_CHECKPOINT = re.compile(r"(?<![a-z])(?:check_?point|ckpt|(?:global_?)?step)[-_=]?\d+", re.IGNORECASE)


def telling(settings: dict[str, Any]) -> dict[str, str]:
    """Those that may change a model's answers, as text."""
    return {
        key: value if type(value) is str else json.dumps(value, sort_keys=True, default=str)
        for key, value in sorted(settings.items())
        if value not in (None, "", {}, [])
        and (_OF_VOCABULARY.fullmatch(key) or not _OPERATIONAL.fullmatch(key))
    }


def differing(all_settings: list[dict[str, str]]) -> list[str]:
    keys = dict.fromkeys(key for one in all_settings for key in one)
    return [key for key in keys if len({one.get(key) for one in all_settings}) > 1]


def check_one_model(what: str, models: list[tuple[str, dict[str, Any]]], rules: Rules) -> None:
    """Each is a name and its settings. Checkpoints often share a name, and differ in a path or a revision."""
    advice = f"Give one model's {what} at a time"
    if len(names := dict.fromkeys(name for name, _ in models)) > 1:
        raise Invalid(f"the {what} are of several models: {listed(names)}. {advice}")
    settings = [telling(own) for _, own in models]
    if not rules.one_model and (keys := differing(settings)):
        values = dict.fromkeys(one.get(keys[0]) for one in settings)
        raise Invalid(
            f"the {what} may be of several models: their {shown(keys[0])} is {listed(values)}. "
            f"{advice}, or pass --one-model if that changes no answer"
        )


def checkpoint_in(path: str) -> str:
    """The checkpoint of a training run that a file or its folder is named for, or "".

    >>> checkpoint_in("run/global_step_50/scores.csv"), checkpoint_in("twostep1.csv")
    ('global_step_50', '')
    """
    return "/".join(_CHECKPOINT.findall(path))


def check_one_checkpoint(paths: Iterable[str]) -> None:
    """A server often gives every checkpoint one name, so only the files' own names may tell them apart."""
    if len(found := dict.fromkeys(filter(None, map(checkpoint_in, paths)))) > 1:
        raise Invalid(
            f"the files are named for several checkpoints: {listed(found)}. Give one's files at a time, "
            "or pass --one-model if they are of one model"
        )
