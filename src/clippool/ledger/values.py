"""Each stored value starts with a byte that gives its format's version."""

from typing import TypeVar

import msgspec

FORMAT = b"\x01"

T = TypeVar("T")


def dump(value: object) -> bytes:
    return FORMAT + msgspec.msgpack.encode(value)


def load(stored: bytes, kind: type[T]) -> T:
    if stored[:1] != FORMAT:
        raise RuntimeError(f"stored data is in format {stored[0]}, which needs a later release of clippool")
    return msgspec.msgpack.decode(memoryview(stored)[1:], type=kind)
