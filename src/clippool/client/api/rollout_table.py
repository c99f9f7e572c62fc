"""A job's rollouts, held as columns so that millions of them are cheap. Loads numpy."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import chain
from typing import Any

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from clippool.model.causes import SUSPICIONS, Cause
from clippool.model.optional import library
from clippool.model.provenance import LostDraw
from clippool.model.rollouts import CountedRollout, Layout
from clippool.model.rows import rounded_seconds
from clippool.model.spec import Spec
from clippool.wire.rollouts import LOST_LAYOUT, NOBODY, RolloutColumns, counted_layout

ROLLOUTS_AT_ONCE = 10_000

Column = NDArray[Any]

_CAUSES: list[Any] = [cause.name.lower() for cause in Cause]


def _joined(parts: list[bytes], layout: list[Any]) -> Column:
    return np.concatenate([np.frombuffer(part, np.uint8) for part in parts]).view(layout)


def _with_nones(column: Column) -> list[Any]:
    if column.dtype.kind == "f":
        column = np.where(column == column, column.astype(object), np.array(None))
    return list(column.tolist())


class RolloutTable(Sequence[CountedRollout]):
    """A job's rollouts, by shard and then by index."""

    def __init__(self, spec: Spec, pages: list[RolloutColumns]) -> None:
        self._spec, self._per_shard = spec, Layout.of(spec).per_shard
        self._rows = _joined([page.rows for page in pages], counted_layout(len(spec.metric_names) or 1))
        self._losses = _joined([page.lost for page in pages], LOST_LAYOUT)
        self._text = b"".join([page.uris for page in pages])
        self._text_ends = self._rows["uri"].cumsum(dtype=np.int64)
        firsts = np.cumsum([0, *(len(page.names) for page in pages)], dtype=np.uint32)[:-1]
        self._rows["sender"] += firsts.repeat([len(page.rows) // self._rows.itemsize for page in pages])
        firsts = firsts.repeat([len(page.lost) // self._losses.itemsize for page in pages])
        self._losses["lost_by"] += firsts * (self._losses["lost_by"] != NOBODY)
        self._workers, self._tokens, self._teams = (
            np.fromiter(chain.from_iterable(getattr(page, field) for page in pages), object)
            for field in ("names", "tokens", "teams")
        )

    @cached_property
    def _lost(self) -> dict[int, tuple[LostDraw, ...]]:
        lists = defaultdict[int, list[LostDraw]](list)
        for number, rollout, age_s, by, cause, cut_short, suspect in self._losses.tolist():
            lost_by = UNSET if by == NOBODY else (self._workers[by], self._teams[by])
            marks = cut_short or UNSET, SUSPICIONS[suspect] or UNSET
            lists[number].append(LostDraw(rollout, _CAUSES[cause], age_s, lost_by, *marks))
        return {number: tuple(draws) for number, draws in lists.items()}

    def _uris(self, chosen: Any = slice(None)) -> list[str]:
        text, ends = self._text, self._text_ends[chosen]
        spans = zip((ends - self._rows["uri"][chosen]).tolist(), ends.tolist(), strict=True)
        return [text[start:end].decode() for start, end in spans]

    def _uri_column(self, chosen: Any = slice(None)) -> Column:
        """With None for a gap."""
        found = np.fromiter(self._uris(chosen), object)
        found[self._rows["uri"][chosen] == 0] = None
        return found

    @property
    def lost(self) -> dict[tuple[int, int], tuple[LostDraw, ...]]:
        """The lost draws by (shard, rollout), also of the rollouts that have no outcome yet."""
        return {divmod(number, self._per_shard): draws for number, draws in self._lost.items()}

    def __repr__(self) -> str:
        return f"<{len(self):,} rollouts>"

    def __len__(self) -> int:
        return len(self._rows)

    def __getitem__(self, index: Any) -> Any:
        return self._counted(index) if isinstance(index, slice) else self._counted([index])[0]

    def __iter__(self) -> Iterator[CountedRollout]:
        for start in range(0, len(self), ROLLOUTS_AT_ONCE):
            yield from self[start : start + ROLLOUTS_AT_ONCE]

    def _counted(self, chosen: Any) -> list[CountedRollout]:
        rows = self._rows[chosen]
        names, numbers = self._spec.metrics, rows["number"]
        columns = (
            *(part.tolist() for part in np.divmod(numbers, self._per_shard)),
            [dict(zip(names, own, strict=True)) if names else own[0] for own in _with_nones(rows["scores"])],
            self._workers[rows["sender"]],
            rows["attempt"].tolist(),
            rows["generation"].tolist(),
            _with_nones(rounded_seconds(rows["seconds"])),
            self._uris(chosen),
            [self._lost.get(number, ()) for number in numbers.tolist()],
            rows["conflicting"].tolist(),
            rows["averaged"].tolist(),
            self._tokens[rows["sender"]],
        )
        return list(map(CountedRollout, *columns))

    def _columns(self) -> dict[str, Column | tuple[Column, Column]]:
        """A column of text is its distinct values, and each row's index into those."""
        spec, rows = self._spec, self._rows
        shards, rollouts = np.divmod(rows["number"].astype(np.int64), self._per_shard)
        tasks = np.array([*(spec.shard_names or ()), None], object)
        before: dict[str, Any] = {
            "shard": shards,
            "rollout": rollouts,
            "task": (tasks, np.minimum(shards, len(tasks) - 1)),
            "group": (np.array([*(spec.groups or [None])], object), spec.group_index()[shards]),
            "worker": (self._workers, rows["sender"]),
        }
        after: dict[str, Any] = {
            "seconds": rounded_seconds(rows["seconds"]),
            "uri": (self._uri_column(), np.arange(len(rows))),
            "redrawn": np.isin(rows["number"], self._losses["number"]),
            **{name: rows[name].astype(np.int64) for name in ("attempt", "generation")},
            **{name: rows[name] for name in ("conflicting", "averaged")},
        }
        metrics = list(spec.metrics or ["score"])
        prefix = "" if (before | after).keys().isdisjoint(metrics) else "scores."
        return before | {prefix + name: rows["scores"][:, at] for at, name in enumerate(metrics)} | after

    def own_scores(self) -> tuple[Column, Column, Column, Column]:
        """The shard, scores by metric, seconds and uri of each rollout that is not `averaged`."""
        rows = self._rows[are_own := ~self._rows["averaged"]]
        return (
            rows["number"].astype(np.int64) // self._per_shard,
            rows["scores"],
            rows["seconds"],
            self._uri_column(are_own),
        )

    def to_dict(self) -> dict[str, list[Any]]:
        """A list for each column, with None for a gap. The scores are under `score`, or each metric's name.

        If a metric has the name of another column, such as `seconds`, the metrics are under `scores.NAME`.
        """
        return {
            name: _with_nones(one[0].take(one[1]) if isinstance(one, tuple) else one)
            for name, one in self._columns().items()
        }

    def to_pandas(self) -> Any:
        """A data frame with the columns of `to_dict`."""
        pandas = library("pandas", "to_pandas")
        columns = {
            name: pandas.Series(one[0]).array.take(one[1].astype(np.intp)) if isinstance(one, tuple) else one
            for name, one in self._columns().items()
        }
        return pandas.DataFrame(columns)

    def to_arrow(self) -> Any:
        """A pyarrow table with the columns of `to_dict`."""
        pyarrow = library("pyarrow", "an Arrow table or a Parquet file")

        def array(one: Any) -> Any:
            if isinstance(one, tuple):
                return pyarrow.array(one[0], "string").take(one[1])
            return pyarrow.array(one, from_pandas=True)  # which makes NaN a gap

        return pyarrow.table({name: array(one) for name, one in self._columns().items()})
