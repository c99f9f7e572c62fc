"""What a job's reports say of their rollouts and lost draws, as columns. The estimator reads only these."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain, count
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.causes import SUSPICIONS, Cause
from clippool.model.provenance import EVERY_ROLLOUT, Provenance, source_key
from clippool.model.spans import Ints, take_spans
from clippool.pooling.passes import marked

NOBODY = -1  # in place of a worker
LOST = np.dtype(  # a `LostDraw`
    [
        ("rollout", "<i8"),
        ("age_s", "<f8"),
        ("lost_by", "<i4"),  # a place in `Provenances.names`
        ("cause", "u1"),  # a `Cause`
        ("cut_short", "?"),
        ("suspect", "u1"),  # a place in `SUSPICIONS`
    ],
    align=True,
)

_CAUSES = {cause.name.lower(): cause.value for cause in Cause}
_SUSPICIONS: dict[object, int] = {kind: at for at, kind in enumerate(SUSPICIONS)}
_SILENT = Provenance("")


class Ragged(NamedTuple):
    """Each report's values in turn."""

    sizes: Ints
    values: NDArray[Any]

    def take(self, places: Ints) -> "Ragged":
        return Ragged(self.sizes.take(places), take_spans(self.values, self.sizes, places))


class Provenances(NamedTuple):
    """The fields of each report's `Provenance`. A worker is given by its place in `names`."""

    names: Sequence[str]  # some may be there twice, or be of no report
    keys: NDArray[np.uint64]  # of those
    scores: Ragged
    seconds: Ragged
    ran_by: Ragged  # NOBODY stands for the report's own worker
    others: Ragged  # in any order, with any repeats and NOBODY among them
    lost: Ragged  # as LOST

    @property
    def columns(self) -> tuple[Ragged, ...]:
        return self[2:]

    def only(self, chosen: Any) -> "Provenances":
        """Of the reports that this index picks."""
        places = np.arange(len(self.lost.sizes))[chosen]
        if np.array_equal(places, np.arange(len(self.lost.sizes))):
            return self
        return Provenances(self.names, self.keys, *(own.take(places) for own in self.columns))

    def helpers(self) -> set[str]:
        """The `others` of any report."""
        return set(map(self.names.__getitem__, self.used(self.others.values).tolist()))

    def used(self, workers: NDArray[Any]) -> Ints:
        """The distinct places among these, in order, and without NOBODY."""
        return marked(workers, len(self.names) + 1)[:-1].nonzero()[0]

    def fingerprint(self) -> int:
        """It changes with anything that they say, and not with the order of `names`."""
        keys, lost = np.append(self.keys, np.uint64(1)), self.lost.values
        workers = keys.take(np.concatenate([self.ran_by.values, self.others.values, lost["lost_by"]]))
        of_lost = (lost[field] for field in LOST.names or () if field != "lost_by")
        parts = *(own.sizes for own in self.columns), self.scores.values, self.seconds.values, *of_lost
        return hash(tuple(part.tobytes() for part in (workers, *parts)))

    @classmethod
    def joined(cls, parts: Sequence["Provenances"]) -> "Provenances":
        firsts = np.cumsum([0, *(len(part.names) for part in parts)]).tolist()
        columns = zip(*map(_renumbered, parts, firsts), strict=True)
        return cls(
            list(chain.from_iterable(part.names for part in parts)),
            np.concatenate([part.keys for part in parts]),
            *(Ragged._make(map(np.concatenate, zip(*own, strict=True))) for own in columns),
        )

    @classmethod
    def of(cls, provenance: Sequence[Provenance | None]) -> "Provenances":
        """A field whose bytes are no whole number of values is read as not given."""
        at = np.fromiter(provenance, object, len(provenance)).nonzero()[0]
        told, place = (
            [provenance[one] or _SILENT for one in at.tolist()],
            defaultdict[str, int](count().__next__),
        )
        named = map(place.__getitem__, chain.from_iterable([one.others for one in told]))
        others = Ragged(_sizes([one.others for one in told]), np.fromiter(named, np.intp))
        columns = (
            _unpacked([one.scores for one in told], "<f8"),
            _unpacked([one.seconds for one in told], "<f4"),
            _among(others, _unpacked([one.ran_by for one in told], "<u4")),
            others,
            _lost(told, place),
        )
        sizes = np.zeros((len(columns), len(provenance)), np.intp)
        sizes[:, at] = [own.sizes for own in columns]
        keys = np.fromiter(map(source_key, place), np.uint64, len(place))
        return cls(list(place), keys, *map(Ragged, sizes, (own.values for own in columns)))


def column_of(provenance: Sequence[Provenance | None]) -> Provenances | None:
    """These as the estimator takes them, or None if none tells of its draws or its helpers."""
    if not any(one and (one.lost or one.seconds or one.others or one.ran_by) for one in provenance):
        return None
    return Provenances.of(provenance)


def _sizes(rows: Iterable[Any]) -> Ints:
    return np.fromiter(map(len, rows), np.intp)


def _unpacked(packed: list[bytes], kind: str) -> Ragged:
    sizes, odd_bytes = np.divmod(_sizes(packed), np.dtype(kind).itemsize)
    for at in odd_bytes.nonzero()[0].tolist():
        packed[at], sizes[at] = b"", 0
    return Ragged(sizes, np.frombuffer(b"".join(packed), kind))


def _among(others: Ragged, ran_by: Ragged) -> Ragged:
    """The workers that these indexes stand for. One past its report's list says nothing."""
    index, firsts = ran_by.values.astype(np.intp), others.sizes.cumsum() - others.sizes
    is_other = (index > 0) & (index <= others.sizes.repeat(ran_by.sizes))
    places = (index + firsts.repeat(ran_by.sizes)) * is_other
    return Ragged(ran_by.sizes, np.append(NOBODY, others.values).take(places))


def _lost(told: list[Provenance], place: defaultdict[str, int]) -> Ragged:
    lists = [one.lost or () for one in told]
    lost = np.zeros(len(listed := list(chain.from_iterable(lists))), LOST)
    lost["rollout"] = np.array([one.rollout for one in listed], float).clip(EVERY_ROLLOUT, 2**31)
    lost["age_s"] = [one.age_s for one in listed]
    lost["lost_by"] = [place[one.lost_by[0]] if one.lost_by else NOBODY for one in listed]
    lost["cause"] = [_CAUSES[one.cause] for one in listed]
    lost["cut_short"] = [bool(one.cut_short or one.suspect) for one in listed]
    lost["suspect"] = [_SUSPICIONS.get(one.suspect, 0) for one in listed]
    return Ragged(_sizes(lists), lost)


def _renumbered(part: Provenances, first: int) -> tuple[Ragged, ...]:
    """Its columns, if its names came after so many others."""
    places, lost = np.append(np.arange(first, first + len(part.names)), NOBODY), part.lost.values.copy()
    lost["lost_by"] = places.take(lost["lost_by"])
    workers = (Ragged(own.sizes, places.take(own.values)) for own in (part.ran_by, part.others))
    return part.scores, part.seconds, *workers, Ragged(part.lost.sizes, lost)
