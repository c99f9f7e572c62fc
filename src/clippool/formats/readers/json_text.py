"""From text to JSON documents. A writer that was killed leaves a last record that is cut short."""

import json
import re
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from clippool.formats.readers.sources import Torn
from clippool.model.errors import Invalid

# What may stand between documents: space, commas, comment lines and code fences.
_GAP = re.compile(r"(?:[\s,\ufeff]+|(?://|#|```)[^\r\n]*)*+")
# A title such as "[draft] results" starts a table.
_OPENING = re.compile(r"\{|\[\s*(?:[\[\]{\"\d-]|$)")
_PUNCTUATION = re.compile(r"[\s,:]*")
_LAST_TOKEN = re.compile(r"[\w.+\\-]*\Z")
_MAX_NAMED_LINES = 5
_decode = json.JSONDecoder().raw_decode  # it takes the NaN and Infinity that Python programs write


class Documents(NamedTuple):
    values: list[Any]
    place: Callable[[int], str]
    is_cut: bool = False  # the only one is the start of a larger one

    def items(self) -> Iterator[Any]:
        """The documents, with each array's items in its place."""
        return (one for value in self.values for one in (value if type(value) is list else [value]))


def _skip(pattern: re.Pattern[str], text: str, at: int) -> int:
    found = pattern.match(text, at)
    return found.end() if found else at


def is_json(text: str) -> bool:
    return bool(_OPENING.match(text, _skip(_GAP, text, 0)))


def parse(text: str, skip_invalid: bool, notes: list[str]) -> Documents:
    values, starts, at, text = list[Any](), list[int](), 0, text.rstrip()
    skipped: list[int] = []

    def line_at(offset: int) -> str:
        breaks = text.count("\n", 0, offset) or text.count("\r", 0, offset)
        return f"line {breaks + 1}"

    while (at := _skip(_GAP, text, at)) < len(text):
        try:
            value, end = _decode(text, at)
        except json.JSONDecodeError as error:
            following = text.find("\n", at) + 1
            is_a_line = text[at] == "{" and text.startswith("{", following) and following
            is_at_end = error.msg.startswith("Unterminated") or _LAST_TOKEN.match(text, error.pos)
            if is_at_end and not is_a_line:
                notes.append(f"left out the last record, which is cut short on {line_at(len(text))}")
                if values:
                    break
                if whole := _before_the_cut(text, at):
                    return Documents([whole], lambda _: line_at(at), is_cut=True)  # noqa: B023
                raise Torn("its only record is cut short") from None
            if not (skip_invalid and (is_a_line or (values and not following))):
                raise Invalid(
                    _why_not_json(error, line_at(at), line_at(error.pos), bool(is_a_line))
                ) from None
            skipped.append(at)
            at = following or len(text)
        except (RecursionError, ValueError):
            raise Invalid(f"{line_at(at)}: the JSON is nested too deeply or has too long a number") from None
        else:
            values.append(value)
            starts.append(at)
            at = end
    if skipped:
        some = ", ".join(map(line_at, skipped[:_MAX_NAMED_LINES]))
        notes.append(f"left out {len(skipped):,} of the lines, which are not valid JSON ({some})")
    return Documents(values, lambda index: line_at(starts[index]))


def _why_not_json(error: json.JSONDecodeError, start: str, line: str, can_skip: bool) -> str:
    comma = error.doc[: error.pos].rstrip().endswith(",") and error.doc.startswith(("]", "}"), error.pos)
    cause = (
        "a comma follows the last item" if comma else error.msg.removesuffix(" at").removesuffix(" starting")
    )
    within = "" if start == line else f", in the value that starts on {start}"
    return f"{line}: not valid JSON: {cause}{within}{'. --skip-invalid leaves such lines out' * can_skip}"


def _before_the_cut(text: str, at: int) -> Any:
    """The whole records in the array or object that starts here and never ends.

    An array's last item is left out. So is an object's last field, unless it holds an array of records.

    >>> _before_the_cut('{"model": "m", "results": [{"score": 1}, {"score": 0', 0)
    {'model': 'm', 'results': [{'score': 1}]}
    """
    items, is_object, at = list[Any](), text[at] == "{", at + 1
    while (at := _skip(_PUNCTUATION, text, at)) < len(text):
        try:
            value, end = _decode(text, at)
        except ValueError:
            break
        if (end == len(text) and type(value) in (int, float)) or text.startswith((".", "e", "E"), end):
            break
        items.append(value)
        at = end
    if not is_object:
        return items
    if len(items) % 2 and text.startswith(("[", "{"), at):
        inner = rest = _before_the_cut(text, at)
        while type(inner) is dict and inner:
            inner = next(reversed(inner.values()))
        items += [rest] if type(inner) is list and inner and type(inner[0]) is dict else []
    return dict(zip(items[::2], items[1::2], strict=False))
