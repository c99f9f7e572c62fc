"""JSON for the model's values."""

from collections.abc import Iterator
from typing import Any, TypeVar

import msgspec

from clippool.model.errors import Invalid, Malformed
from clippool.model.shardset import ShardSet

RANGES_AT_ONCE = 3_000

T = TypeVar("T")


def encode_extra(value: Any) -> Any:
    if isinstance(value, ShardSet):
        if value.range_count <= RANGES_AT_ONCE:
            return value.ranges
        return msgspec.Raw(b"".join([b"[", *json_ranges(value), b"]"]))
    if hasattr(value, "tolist"):  # numpy's scalars and arrays
        return value.tolist()
    raise Invalid(f"a {type(value).__name__} cannot be written as JSON")


def json_ranges(shards: ShardSet) -> Iterator[bytes]:
    """A JSON list's items, in parts, because encoding a large set at once would hold the GIL for long."""
    for at in range(0, shards.range_count, RANGES_AT_ONCE):
        yield b"," * bool(at) + to_json(shards.some_ranges(at, at + RANGES_AT_ONCE))[1:-1]


def decode_extra(kind: type, value: Any) -> Any:
    if kind is ShardSet:
        return value if isinstance(value, ShardSet) else ShardSet.compact(value)
    raise NotImplementedError


def _encode_no_shards(value: Any) -> Any:
    return () if isinstance(value, ShardSet) else encode_extra(value)


to_json = msgspec.json.Encoder(enc_hook=encode_extra).encode
to_json_with_no_shards = msgspec.json.Encoder(enc_hook=_encode_no_shards).encode  # each set is left empty


_RULES: dict[str, str] = {}  # by msgspec's words for them


def text_like(pattern: str, rule: str) -> msgspec.Meta:
    """`explained` gives the rule in place of the pattern."""
    _RULES[f"`str` matching regex {pattern!r}"] = rule
    return msgspec.Meta(pattern=pattern)


def name_of(most: int) -> msgspec.Meta:
    rule = f"a name of up to {most} letters, digits or `._:/@-` that starts with a letter or a digit"
    return text_like(rf"^[A-Za-z0-9][A-Za-z0-9._:/@-]{{0,{most - 1}}}(?![\s\S])", rule)


def explained(error: msgspec.ValidationError) -> str:
    text = str(error)
    for words, rule in _RULES.items():
        text = text.replace(words, rule)
    return text


def from_json(body: bytes | msgspec.Raw, kind: type[T]) -> T:
    """Raises `Invalid` naming the field, or `Malformed` naming the byte."""
    try:
        return msgspec.json.decode(body, type=kind, dec_hook=decode_extra)
    except msgspec.ValidationError as error:
        raise Invalid(explained(error)) from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Malformed(f"the body is not valid JSON: {error}") from None
