"""What a job's tasks asked. Where a harness only counts its tasks, nothing else shows which are the same.

A log has each task's text. A job's `params` have a few hashes of its first tasks' texts, and a *mark* of
one byte for each task, or for evenly spaced ones.
"""

import math
import os
import re
import struct
import zlib
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cache
from itertools import pairwise
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.samples import BEFORE_MEDIA, BEFORE_METADATA, param_of
from clippool.model.spec import Spec, key_of

Ints = NDArray[np.int64]
Words = frozenset[int]  # by their hashes
T = TypeVar("T")

PARAM = "questions"
KEY_SHIFT = 16  # a key has 48 bits
MAX_DESCRIBED = 128  # shards. Each rollout's assignment carries its job's `params`
MAX_MARKS = 2048
ROW, UNLIKE_TEXTS, UNLIKE_MARKS = 10, 3, 8  # so many in a row show other questions, whatever the rest show
MAX_READ = 200  # of a job's texts, that are compared word by word
_SHORTEST_CUT = 900  # characters. An archive's summary of a sample has at least so many of a long text
_KEPT_WORDS, _TELLING_WORDS = 4, 5
_HALF = 16  # a mark's halves are from the whole text, and from its least word
_TASK = np.dtype("<u2")
_DESCRIPTION = struct.Struct(f"<6s{_KEPT_WORDS}H")


class _Param(msgspec.Struct, omit_defaults=True):
    suites: tuple[str, ...]
    first: bytes  # a `_DESCRIPTION` for each shard
    digest: int  # of all keys. 0 if they rest on the ids, since most texts repeat
    has_own_ids: bool
    marks: bytes = b""  # of every `stride`th shard, if `first` does not have all
    stride: int = 1  # a power of 2, so that jobs of any two sizes have marks in common
    may_vary: bool = False  # another job may have other keys for the same samples, as by their metadata
    is_of_log: bool = False  # the spec was printed from one, and has no `samples`
    tasks: bytes = b""  # of a log of several: each shard's, as compressed `_TASK`s
    pictures: bytes = b""  # of a log: a hash of those of each shard that `stride` picks, or 0


class Asked(NamedTuple):
    """The first two fields are by shard."""

    keys: Ints  # of the whole text, or 0
    texts: Sequence[str | Words]  # "" if it is not known
    fingerprint: str = ""  # of all of a job's samples, as "SHARDS:HASH"
    suites: tuple[str, ...] = ()  # within which a job's harness counted them
    digest: int = 0  # as in `_Param`, like the next
    has_own_ids: bool = False  # they are numbers, but not the harness's count
    marks: Mapping[int, int] = {}  # a job's, by shard
    may_vary: bool = False  # a job's, as in `_Param`, like the next
    is_of_log: bool = False
    counted_to: float = 0  # no default id is higher. A run may have only some of them
    tasks: Sequence[int] = ()  # by shard, if there are several. Each has its own prompt, and its own count
    pictures: Mapping[int, int] = {}  # of a job that stores a log, by shard

    def is_surely(self, other: "Asked") -> bool:
        """Whether two jobs show that each of their shards asked the same."""
        if self.digest and other.digest:
            return self.digest == other.digest
        return bool(self.fingerprint) and self.fingerprint == other.fingerprint

    @property
    def rests_on_metadata(self) -> bool:
        """That may differ from run to run, so unlike keys show nothing."""
        texts = _some(self.texts)
        return self.may_vary or any(isinstance(text, str) and BEFORE_METADATA in text for text in texts)

    @property
    def known(self) -> int:
        """How many shards' keys are of what they asked."""
        return sum(text != "" for text in self.texts)

    def described(self, suites: tuple[str, ...], has_own_ids: bool, *, is_log: bool = False) -> object:
        """For a job's `params`. The least hashes of two texts' words agree as often as their words do."""
        words, keys = _OwnWords(self), self.keys.tolist() if len(set(self.texts)) > 1 else []
        parts = [
            _DESCRIPTION.pack(key.to_bytes(6), *words.least(at))
            for at, key in enumerate(keys[:MAX_DESCRIBED])
        ]
        digest = key_of(str(keys)) >> KEY_SHIFT if 2 * len(set(self.texts)) > len(self.texts) else 0
        may_vary = self.rests_on_metadata or (is_log and any(map(_has_other_key_in_job, self.texts)))
        param = _Param(suites, b"".join(parts), digest, has_own_ids, may_vary=may_vary, is_of_log=is_log)
        if self.tasks:
            param.tasks = zlib.compress(np.array(self.tasks).astype(_TASK).tobytes())
        if keys and not has_own_ids:
            param.stride = 2 ** ((len(keys) - 1) // MAX_MARKS).bit_length()
            marked = _marked(len(keys), self.tasks, param.stride)
            if len(keys) > MAX_DESCRIBED:
                param.marks = bytes(self.marks_at(marked).values())
            if is_log and any(pictures := bytes(map(self.picture_at, marked))):
                param.pictures = pictures
        return msgspec.json.decode(msgspec.json.encode(param))

    def marks_at(self, shards: Iterable[int]) -> Mapping[int, int]:
        """By shard. A job has only those that it was submitted with."""
        if self.fingerprint:
            return self.marks
        words = _OwnWords(self)
        return {at: self.keys.item(at) % _HALF * _HALF + words.least(at)[0] % _HALF for at in shards}

    def picture_at(self, shard: int) -> int:
        """One byte for a shard's pictures, as a log hashes them. 0 is none, or not known."""
        media = _media_of(self.texts[shard])
        return key_of(media) % 255 + 1 if media else self.pictures.get(shard, 0)

    @classmethod
    def of_job(cls, spec: Spec) -> "Asked | None":
        """A shard that is not described has a key that only a job of the same samples shares."""
        described, param = [], _Param((), b"", 0, False)
        with suppress(ValueError, struct.error):  # 0.13 has none, and `params` are the user's
            param = msgspec.convert(param_of(spec, PARAM), _Param)
            described = list(_DESCRIPTION.iter_unpack(param.first))
        if param.is_of_log:
            samples: object = f"{spec.shards} in a log:{key_of(ascii((param, spec.shard_names)))}"
        elif not re.fullmatch(r"\d+:\w{16}", str(samples := param_of(spec, "samples"))):
            return None
        keys = (key_of(str(samples)) >> KEY_SHIFT) + np.arange(spec.shards)
        texts: list[str | Words] = [""] * spec.shards
        for shard, (key, *words) in enumerate(described[: spec.shards]):
            keys[shard], texts[shard] = int.from_bytes(key), Words(words) - {0}
        tasks = _tasks_in(param, spec.shards)
        marked = _marked(spec.shards, tasks, max(param.stride, 1))
        marks, pictures = (dict(zip(marked, one, strict=False)) for one in (param.marks, param.pictures))
        found = cls(keys, texts, str(samples), param.suites, param.digest, param.has_own_ids, marks)
        counted_to = math.inf if described and not param.has_own_ids else 0
        found = found._replace(may_vary=param.may_vary, is_of_log=param.is_of_log, counted_to=counted_to)
        return found._replace(tasks=tasks, pictures=pictures)


def _tasks_in(param: _Param, shards: int) -> Sequence[int]:
    with suppress(zlib.error):
        if len(data := zlib.decompressobj().decompress(param.tasks, size := shards * _TASK.itemsize)) == size:
            return tuple(np.frombuffer(data, _TASK).tolist())
    return ()


def _marked(shards: int, tasks: Sequence[int], stride: int) -> Sequence[int]:
    """Several tasks' shards alternate, so a stride through them as they are could miss a whole task."""
    return (sorted(range(shards), key=tasks.__getitem__) if tasks else range(shards))[::stride]


def are_other_questions(a: Asked, b: Asked, at: tuple[Ints, Ints]) -> bool:
    """Whether those of these pairs of shards that differ do so by more than a reworded prompt."""
    if a.has_own_ids or b.has_own_ids:
        return False
    at = at[0][order := at[0].argsort()], at[1][order]
    task = np.array(a.tasks)[at[0]] if a.tasks else np.array(b.tasks)[at[1]] if b.tasks else 0 * at[0]
    words = _OwnWords(a), _OwnWords(b)
    found = [_words_differ(a, b, (at[0][task == one], at[1][task == one]), words) for one in np.unique(task)]
    if any(one is not None for one in found):
        return any(found)
    unlike = _with_unlike_keys(a, b, at)
    changed = _some_rows([(x, y) for x, y in unlike if a.texts[x] and b.texts[y]])
    if a.fingerprint and b.fingerprint and not any(one.is_of_log and one.may_vary for one in (a, b)):
        sizes = {one.fingerprint.partition(":")[0] for one in (a, b)}
        return bool(changed) or (bool(unlike) and len(sizes) == 1 and a.fingerprint != b.fingerprint)
    if not (a.fingerprint or b.fingerprint):
        return any(_media_of(a.texts[x]) != _media_of(b.texts[y]) for x, y in changed)
    # A connector's job hashes pictures in another way than a log, so it has none here.
    pictures = ((a.picture_at(x), b.picture_at(y)) for x, y in unlike)
    return any(first and second and first != second for first, second in pictures)


def _with_unlike_keys(a: Asked, b: Asked, at: tuple[Ints, Ints]) -> list[tuple[int, int]]:
    i, j = (one[a.keys[at[0]] != b.keys[at[1]]].tolist() for one in at)
    return list(zip(i, j, strict=True))


def _words_differ(
    a: Asked, b: Asked, at: tuple[Ints, Ints], own_words: tuple["_OwnWords", "_OwnWords"]
) -> bool | None:
    """For pairs of shards of one task. None if their words and marks do not tell."""
    differing = [(x, y) for x, y in _with_unlike_keys(a, b, at) if "" not in (a.texts[x], b.texts[y])]
    changed = _some_rows([(x, y) for x, y in differing if a.texts[x] and b.texts[y]])
    if _marks_differ(a, b, at, is_reworded=bool(changed)):
        return True
    (first, second), read = own_words, _some_rows(differing)
    wordless = [_may_ask_the_same(a, b, x, y) for x, y in read if not (first.of(x) and second.of(y))]
    if 2 * len(wordless) > len(read) and _most_unlike_in_a_row(wordless) >= UNLIKE_TEXTS:
        return True
    words = [pair for x, y in changed if all(pair := (first.of(x), second.of(y)))]
    return _are_unlike(words) if words else None


def _may_ask_the_same(a: Asked, b: Asked, x: int, y: int) -> bool:
    """Of two shards with unlike keys, whose words show nothing, as where all come from a small set."""
    texts = [text for text in (a.texts[x], b.texts[y]) if isinstance(text, str) and text]
    if len(texts) == 2:
        return _core(a.texts, x) in _bare(texts[1]) or _core(b.texts, y) in _bare(texts[0])
    on_metadata = a.may_vary or b.may_vary or any(BEFORE_METADATA in text for text in texts)
    return on_metadata or any(map(_has_other_key_in_job, texts))


def _has_other_key_in_job(text: str | Words) -> bool:
    """A log may cut a long text, and hashes pictures in its own way."""
    return isinstance(text, str) and (len(text) >= _SHORTEST_CUT or bool(_media_of(text)))


def _core(texts: Sequence[str | Words], at: int) -> str:
    """A text, less the prompt at either end that it shares with a neighbour."""
    own, others = _bare(texts[at]), [_bare(texts[one]) for one in (at - 1, at + 1) if 0 <= one < len(texts)]
    start = max((_shared_start(own, one) for one in others), default=0)
    end = max((_shared_start(own[::-1], one[::-1]) for one in others), default=0)
    return own[start : len(own) - end]


def _shared_start(a: str, b: str) -> int:
    return len(os.path.commonprefix([a, b]))  # noqa: RUF071 - these are no paths


def _bare(text: str | Words) -> str:
    return "".join(text.partition(BEFORE_MEDIA)[0].casefold().split()) if isinstance(text, str) else ""


def _are_unlike(words: list[tuple[Words, Words]]) -> bool:
    """A reworded question keeps half of its own words or more.

    Beside other documents it keeps fewer, but clearly more than it shares with another task.
    """
    are_alike, may_be_alike = [], []
    for at, (x, y) in enumerate(words):
        by_chance = 2 * len(x & words[(at - 3) % len(words)][1])
        are_alike.append(len(x & y) >= min(len(x) / 2, len(y) / 2, _TELLING_WORDS + by_chance))
        may_be_alike.append(are_alike[-1] or len(x & y) > by_chance)
    return 2 * sum(are_alike) < len(words) or _most_unlike_in_a_row(may_be_alike) >= UNLIKE_TEXTS


def _marks_differ(a: Asked, b: Asked, at: tuple[Ints, Ints], *, is_reworded: bool) -> bool:
    """A question that was dropped or added moves all later ids, which the first tasks do not show."""
    pairs = [
        (x, y)
        for x, y in zip(at[0].tolist(), at[1].tolist(), strict=True)
        if (x in a.marks or y in b.marks) and a.keys[x] and b.keys[y]
    ]
    first, second = a.marks_at(x for x, _ in pairs), b.marks_at(y for _, y in pairs)
    pairs = [(x, y) for x, y in pairs if x in first and y in second]
    apart = [divmod(first[x] ^ second[y], _HALF) for x, y in pairs]
    if is_reworded:
        words = [(first[x] % _HALF, second[y] % _HALF) for x, y in pairs]
        is_shifted = _is_shifted(words) or _is_shifted([pair[::-1] for pair in words])
        return is_shifted or _most_unlike_in_a_row([x == y for x, y in words]) >= UNLIKE_MARKS
    if any(map(all, apart)):  # a log may have only the start of a long text
        return True
    # With no word of their own, later keys still show it. Metadata does only if the first ones agree.
    if any(a.keys[x] != b.keys[y] for x, y in pairs[:ROW]):
        return False
    are_alike = [
        first[x] == second[y]
        or bool((first[x] | second[y]) % _HALF)
        or any(map(_has_other_key_in_job, (a.texts[x], b.texts[y])))
        for x, y in pairs
    ]
    return _most_unlike_in_a_row(are_alike) >= UNLIKE_MARKS


def _is_shifted(marks: list[tuple[int, int]]) -> bool:
    """Where questions come in twins, only every other mark differs after a drop, and is the next one's."""
    stay = [x == y or y != later for (x, y), (later, _) in pairwise(marks)]
    return _most_unlike_in_a_row(stay, 2 * ROW) >= UNLIKE_MARKS


def _most_unlike_in_a_row(are_alike: list[bool], row: int = ROW) -> int:
    return max((are_alike[at : at + row].count(False) for at in range(len(are_alike))), default=0)


class _OwnWords:
    """A sample's words, less its prompt's. Those are in most of its task's samples, or in three in a row."""

    def __init__(self, asked: Asked) -> None:
        self._texts, self._tasks = asked.texts, asked.tasks
        self._words, self._usual = cache(self._words_at), cache(self._usual_words)
        self._shards_of = cache(self._shards_of_task)

    def of(self, at: int, cut: int | None = None) -> Words:
        task = self._tasks[at] if self._tasks else 0
        place = bisect_left(shards := self._shards_of(task), at)
        words, prompts = self._words(at, cut), [self._usual(task, cut)]
        for first in range(max(place - 2, 0), min(place + 1, len(shards) - 2)):
            prompts.append(Words.intersection(*(self._words(one, cut) for one in shards[first : first + 3])))
        return words.difference(*prompts)

    def _shards_of_task(self, task: int) -> Sequence[int]:
        if not self._tasks:
            return range(len(self._texts))
        return [shard for shard, own in enumerate(self._tasks) if own == task]

    def least(self, at: int) -> list[int]:
        """If it can, from only as much of the text as any log has."""
        return [*sorted(self.of(at, _SHORTEST_CUT) or self.of(at)), *[0] * _KEPT_WORDS][:_KEPT_WORDS]

    def _words_at(self, at: int, cut: int | None) -> Words:
        if not isinstance(text := self._texts[at], str):
            return text
        text = text.partition(BEFORE_MEDIA)[0]
        words = re.findall(r"\w+", text[:cut].casefold())[: -1 if cut and len(text) > cut else None]
        return Words(zlib.crc32(word.encode()) % 65535 + 1 for word in words)

    def _usual_words(self, task: int, cut: int | None) -> Words:
        read = _some(self._shards_of(task))
        counts = Counter(word for at in read for word in self._words(at, cut))
        return Words(word for word, count in counts.items() if 2 * count > len(read))


def _media_of(text: str | Words) -> str:
    return text.partition(BEFORE_METADATA)[0].partition(BEFORE_MEDIA)[2] if isinstance(text, str) else ""


def _some(items: Sequence[T]) -> Sequence[T]:
    return items[:: len(items) // MAX_READ + 1]


def _some_rows(items: Sequence[T]) -> list[T]:
    """As many, in runs, since a stride may fall in step with twins."""
    starts = range(0, len(items), ROW)[:: len(items) // MAX_READ + 1]
    return [one for start in starts for one in items[start : start + ROW]]
