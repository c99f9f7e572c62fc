"""A label as a listing's `label` parameter has it: NAME=VALUE, or a JSON object if the name has "="."""

import msgspec

from clippool.model.errors import Invalid


def text(name: str, value: str) -> str:
    plain = f"{name}={value}"
    return msgspec.json.encode({name: value}).decode() if "=" in f"{name}" or _in_json(plain) else plain


def _in_json(label: str) -> tuple[str, str] | None:
    try:
        (pair,) = msgspec.json.decode(label, type=dict[str, str]).items()
    except ValueError:
        return None
    return pair


def parse(label: str) -> tuple[str, str]:
    name, sign, value = label.partition("=")
    if not sign:
        raise Invalid("label must be NAME=VALUE")
    return _in_json(label) or (name, value)
