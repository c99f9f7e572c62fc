"""Hashes of what makes a run this run, so that only the same run carries a job on."""

import hashlib
import json
import os
import re
from contextlib import suppress
from dataclasses import fields as fields_of
from dataclasses import is_dataclass
from datetime import date
from decimal import Decimal
from enum import Enum
from fractions import Fraction
from inspect import getclosurevars, isfunction
from pathlib import Path
from typing import Any

import numpy as np
from inspect_ai._util.answer import answer_character
from inspect_ai._util.registry import has_registry_params, registry_params
from inspect_ai.dataset import Sample
from pydantic import BaseModel

from clippool.formats.readers import inspect_tasks
from clippool.formats.readers.inspect_metrics import Log
from clippool.formats.readers.settings import telling
from clippool.model import checkpoint

MEDIA_BYTES = 2**16  # of each file, with its size, tell it from the others

_SIGNED_QUERY = re.compile(r"\?.*(sig|signature|token|expires)=.*", re.IGNORECASE)
_MAX_WRAPPERS = 4
_LIMITS = "_limit", "max_messages"
_IN_OTHER_HASHES = "id", "input", "choices", "target"


def digest(value: Any) -> str:
    """Settings may hold secrets, so a job keeps only this."""
    text = json.dumps(value, sort_keys=True, default=lambda other: type(other).__name__)
    return hashlib.blake2b(text.encode(), digest_size=8).hexdigest()


def of_samples(samples: dict[str, Sample]) -> str:
    """Of each id's question. Metadata counts only if questions repeat."""

    def question(sample: Sample) -> str:
        text = sample.input if isinstance(sample.input, str) else [one.text for one in sample.input]
        return digest([text, sorted(sample.choices) if sample.choices else sample.target])

    contents = {id: question(sample) for id, sample in samples.items()}
    if len(set(contents.values())) < len(contents):
        for id, sample in samples.items():
            contents[id] += digest(
                sample.model_dump(mode="json", include={"metadata", "files"}, fallback=lambda _: None)
            )
    return digest(contents)


def of_answers(samples: dict[str, Sample]) -> str:
    """Of each id's right choices. Media count only if the questions' texts repeat."""
    texts = {inspect_tasks.input_text(one.model_dump(include={"input"})["input"]) for one in samples.values()}

    def answer(sample: Sample) -> list[Any]:
        return [right_choices(sample), media_of(sample) if len(texts) < len(samples) else []]

    return digest({id: digest(answer(sample)) for id, sample in samples.items()})


def right_choices(sample: Sample) -> list[str]:
    targets = [sample.target] if isinstance(sample.target, str) else sample.target
    by_letter = {answer_character(at): choice for at, choice in enumerate(sample.choices or ())}
    return sorted(by_letter.get(letter.upper(), letter) for letter in targets)


def of_inputs(samples: dict[str, Sample], in_prompts: set[str], templates: list[str]) -> str:
    """Of what else a model is shown: each id's media, the metadata that a template names, and `templates`."""

    def shown(sample: Sample) -> list[Any]:
        metadata = sample.metadata or {}
        return [media_of(sample), {key: arguments(metadata[key]) for key in in_prompts & metadata.keys()}]

    by_id = {id: digest(shown(sample)) for id, sample in samples.items()}
    return digest([by_id, templates] if templates else by_id)


def of_contents(samples: dict[str, Sample], *, reads_files: bool = True) -> str:
    """Of every field of each id's sample that the hashes above leave out."""
    return digest({id: contents_of(sample, reads_files) for id, sample in samples.items()})


def contents_of(sample: Sample, reads_files: bool = True) -> str:
    fields = {name: value for name, value in sample if value and name not in _IN_OTHER_HASHES}
    roles = [] if isinstance(sample.input, str) else [one.role for one in sample.input]
    paths = [*(sample.files or {}).values(), sample.setup or ""] if reads_files else []
    return digest([_plain(fields), roles, [content for path in paths for content in _contents_under(path)]])


def _plain(value: Any) -> Any:
    """The same in every process, and on every machine. So a path counts for nothing."""
    if isinstance(value, BaseModel):
        value = without_message_ids(dict(value))
    if isinstance(value, str):
        return None if _is_path(value) else value
    if isinstance(value, dict):
        return {str(key): _plain(one) for key, one in value.items()}
    if isinstance(value, set | frozenset):
        return sorted(map(digest, map(_plain, value)))
    if isinstance(value, list | tuple):
        return list(map(_plain, value))
    if isinstance(value, bytes | date | Decimal | Enum | Fraction | re.Pattern):
        return repr(value)
    if is_dataclass(value) and not isinstance(value, type):
        return _plain({one.name: getattr(value, one.name) for one in fields_of(value)})
    return _plain(value.tolist()) if isinstance(value, np.ndarray | np.generic) else value


def _contents_under(path: str) -> list[Any]:
    """None, if it is a text or a URL."""
    found = sorted(map(str, Path(path).rglob("*"))) if os.path.isdir(path) else [path]
    return [_content_of(one) for one in found if _is_readable(one) and "__pycache__" not in one]


def addresses(header: Log) -> list[Any]:
    """Of its models, as far as `settings` lacks them. A provider may read any from the environment."""
    own = header["eval"]
    roles = {
        role: one if type(one) is list else [one] for role, one in (own.get("model_roles") or {}).items()
    }
    models = [one for role in sorted(roles) for one in roles[role] if type(one) is dict]
    return [
        (own.get("model_args") or {}).get("port"),
        [[one.get("base_url"), (one.get("args") or {}).get("port")] for one in models],
        {key: url for key, url in os.environ.items() if key.endswith("_BASE_URL") and url},
    ]


def of_checkpoint(model: str, model_args: dict[str, Any] | None) -> str:
    """Of the local files that a model loads, or ""."""
    return checkpoint.digest_of(model.partition("/")[2], (model_args or {}).get("model_path"))


def templates_in_files(value: Any) -> list[str]:
    """The texts of the local ones that these arguments name. A URL may be a pattern, and is not fetched."""
    if isinstance(value, dict):
        named = [one for key, one in value.items() if key.endswith("template") and isinstance(one, str)]
        texts = [Path(one).read_text("utf-8", "replace") for one in named if _is_readable(one)]
        return texts + templates_in_files([*value.values()])
    return [text for one in value for text in templates_in_files(one)] if isinstance(value, list) else []


def _is_readable(path: str) -> bool:
    return os.path.isfile(path) and os.access(path, os.R_OK)


def media_of(sample: Sample) -> list[Any]:
    messages = [] if isinstance(sample.input, str) else sample.input
    parts = [part for one in messages if not isinstance(one.content, str) for part in one.content]
    return [_content_of(str(getattr(part, part.type, ""))) for part in parts if part.type != "text"]


def _content_of(media: str) -> Any:
    """A temporary file's name varies from run to run, and so does a URL's signature."""
    if media.startswith("data:"):
        return media
    with suppress(OSError, ValueError), Path(media).open("rb") as file:
        return [hashlib.blake2b(file.read(MEDIA_BYTES)).hexdigest(), Path(media).stat().st_size]
    return Path(_SIGNED_QUERY.sub("", media)).name


def settings(header: Log, plan: Log, reducer_options: dict[str, Any]) -> list[Any]:
    """All but the `limits`."""
    config = {key: value for key, value in plan["config"].items() if value is not None}
    setup = inspect_tasks.setup_of(header | {"plan": plan | {"config": config}})
    return [
        telling(inspect_tasks.model_of(header)[1]),
        telling(header["eval"].get("task_args") or {}),
        {key: value for key, value in setup.items() if not key.endswith("_limit")},
        [[one["name"], one.get("options")] for one in header["eval"].get("scorers") or []],
        *filter(None, [inspect_tasks.role_settings(header), reducer_options]),
    ]


def arguments(value: Any) -> Any:
    """A solver's, but for limits. Of a chain, such as `basic_agent`, a log has only the steps'."""
    if has_registry_params(value):
        value = without_message_ids(registry_params(value))
    if isinstance(value, dict):
        return telling({str(k): arguments(v) for k, v in value.items() if not str(k).endswith(_LIMITS)})
    if isinstance(value, str) and _is_path(value):  # it may be a temporary one
        return None
    return list(map(arguments, value)) if isinstance(value, list) else value


def _is_path(text: str) -> bool:
    """Code may begin with a slash too."""
    return text.startswith("/") and (not re.search(r"[\s*]", text) or os.path.exists(text))


def limits(value: Any, endings: tuple[str, ...] = (*_LIMITS, "_limit_type")) -> list[tuple[str, Any]]:
    """All that it holds. A sample that reaches one is scored as it stands, so they change scores."""
    if has_registry_params(value):
        value = registry_params(value)
    if isinstance(value, dict):
        given = sorted(((str(k), v) for k, v in value.items() if v is not None), key=lambda pair: pair[0])
        own = [(key, one) for key, one in given if key.endswith(endings)]
        return own + limits([one for _, one in given], endings)
    return [limit for one in value for limit in limits(one, endings)] if isinstance(value, list) else []


def without_message_ids(value: Any) -> Any:
    """Inspect draws them at random."""
    if isinstance(value, dict):
        return {k: without_message_ids(v) for k, v in value.items() if k != "id" or "role" not in value}
    return list(map(without_message_ids, value)) if isinstance(value, list) else value


def captured(function: Any, depth: int = _MAX_WRAPPERS) -> dict[str, Any]:
    """The plain values that a function was made with. Inspect records only its name."""
    values = getclosurevars(function).nonlocals if isfunction(function) and depth else {}
    return {
        name: value if isinstance(value, str | int | float) else captured(value, depth - 1)
        for name, value in values.items()
    }
