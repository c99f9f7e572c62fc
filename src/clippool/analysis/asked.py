"""What a job's tasks asked. Where a harness only counts its tasks, nothing else shows which are the same.

A log has each task's text. A job has a few hashes of its first tasks' texts in its `params`.
"""

import re
import struct
import zlib
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.samples import BEFORE_MEDIA, param_of
from clippool.model.spec import Spec, key_of

Ints = NDArray[np.int64]
Words = frozenset[int]  # by their hashes
T = TypeVar("T")

PARAM = "questions"
KEY_SHIFT = 16  # a key has 48 bits
MAX_DESCRIBED = 128  # shards. Each rollout's assignment carries its job's `params`
MAX_READ = 200  # of a job's texts, that are compared word by word
_SHORTEST_CUT = 900  # characters. An archive's summary of a sample has at least so many of a long text
_KEPT_WORDS, _TELLING_WORDS = 4, 5
_DESCRIPTION = struct.Struct(f"<6s{_KEPT_WORDS}H")


class _Param(msgspec.Struct):
    suites: tuple[str, ...]
    first: bytes  # a `_DESCRIPTION` for each shard
    digest: int  # of all keys. 0 if they rest on the ids, since most texts repeat
    has_own_ids: bool


class Asked(NamedTuple):
    """The first two fields are by shard."""

    keys: Ints  # of the whole text, or 0
    texts: Sequence[str | Words]
    fingerprint: str = ""  # of all of a job's samples, as "SHARDS:HASH"
    suites: tuple[str, ...] = ()  # within which a job's harness counted them
    digest: int = 0  # as in `_Param`, like the next
    has_own_ids: bool = False  # they are numbers, but not the harness's count

    def is_surely(self, other: "Asked") -> bool:
        """Whether two jobs show that each of their shards asked the same."""
        if self.digest and other.digest:
            return self.digest == other.digest
        return bool(self.fingerprint) and self.fingerprint == other.fingerprint

    def described(self, suites: tuple[str, ...], has_own_ids: bool) -> object:
        """For a job's `params`. The least hashes of two texts' words agree as often as their words do."""
        usual, parts = _usual_words(self.texts), []
        keys = self.keys.tolist() if 2 * len(set(self.texts)) > len(self.texts) else []
        for key, text in zip(keys[:MAX_DESCRIBED], self.texts, strict=False):
            assert isinstance(text, str)
            words = sorted(_words_in(text[:_SHORTEST_CUT]) - usual or _words_in(text) - usual)
            parts.append(_DESCRIPTION.pack(key.to_bytes(6), *(words + [0] * _KEPT_WORDS)[:_KEPT_WORDS]))
        param = _Param(suites, b"".join(parts), key_of(str(keys)) >> KEY_SHIFT if keys else 0, has_own_ids)
        return msgspec.json.decode(msgspec.json.encode(param))

    @classmethod
    def of_job(cls, spec: Spec) -> "Asked | None":
        """A shard that is not described has a key that only a job of the same samples shares."""
        if not (
            isinstance(samples := param_of(spec, "samples"), str) and re.fullmatch(r"\d+:\w{16}", samples)
        ):
            return None
        described, param = [], _Param((), b"", 0, False)
        with suppress(ValueError, struct.error):  # 0.13 has none, and `params` are the user's
            param = msgspec.convert(param_of(spec, PARAM), _Param)
            described = list(_DESCRIPTION.iter_unpack(param.first))
        keys = (key_of(samples) >> KEY_SHIFT) + np.arange(spec.shards)
        texts: list[Words] = [Words()] * spec.shards
        for shard, (key, *words) in enumerate(described[: spec.shards]):
            keys[shard], texts[shard] = int.from_bytes(key), Words(words) - {0}
        return cls(keys, texts, samples, param.suites, param.digest, param.has_own_ids)


def are_other_questions(a: Asked, b: Asked, at: tuple[Ints, Ints]) -> bool:
    """Whether those of these pairs of shards that differ do so by more than a reworded prompt.

    A prompt's words are in most of a job's tasks. Without those, a question keeps half of its words or more.
    Beside other documents it keeps fewer, but clearly more than it shares with the task before.
    """
    if a.has_own_ids or b.has_own_ids:
        return False
    i, j = (one[a.keys[at[0]] != b.keys[at[1]]].tolist() for one in at)
    changed = [(a.texts[x], b.texts[y]) for x, y in zip(i, j, strict=True) if a.texts[x] and b.texts[y]]
    usual = _usual_words(a.texts) | _usual_words(b.texts) if changed else Words()
    words = [[_words_in(text) - usual for text in pair] for pair in _some(changed)]
    are_alike = [
        len(x & y) >= min(len(x) / 2, len(y) / 2, _TELLING_WORDS + 2 * len(x & words[at - 1][1]))
        for at, (x, y) in enumerate(words)
        if x and y
    ]
    if are_alike:
        return 2 * sum(are_alike) < len(are_alike)
    sizes = {one.fingerprint.partition(":")[0] for one in (a, b)}
    return bool(i) and len(sizes) == 1 and a.fingerprint != b.fingerprint


def _some(items: Sequence[T]) -> Sequence[T]:
    return items[:: len(items) // MAX_READ + 1]


def _words_in(text: str | Words) -> Words:
    if not isinstance(text, str):
        return text
    words = text.partition(BEFORE_MEDIA)[0]
    return Words(zlib.crc32(word.encode()) % 65535 + 1 for word in re.findall(r"\w+", words.casefold()))


def _usual_words(texts: Sequence[str | Words]) -> Words:
    read = _some(texts)
    counts = Counter(word for text in read for word in _words_in(text))
    return Words(word for word, count in counts.items() if 2 * count > len(read))
