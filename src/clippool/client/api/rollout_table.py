"""A job's rollouts, held as columns so that millions of them are cheap. Loads numpy."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.optional import library
from clippool.model.provenance import LostDraw
from clippool.model.rollouts import CountedRollout, Layout
from clippool.model.rows import rounded_seconds
from clippool.model.spec import Spec
from clippool.wire.rollouts import PackedPage, counted_layout

ROLLOUTS_AT_ONCE = 10_000

Column = NDArray[Any]


def _with_nones(column: Column) -> list[Any]:
    if column.dtype.kind == "f":
        column = np.where(column == column, column.astype(object), np.array(None))
    return list(column.tolist())


class RolloutTable(Sequence[CountedRollout]):
    """A job's rollouts, by shard and then by index."""

    def __init__(self, spec: Spec, pages: list[PackedPage]) -> None:
        self._spec, self._per_shard = spec, Layout.of(spec).per_shard
        self._lost = {number: draws for page in pages for number, draws in page.lost.items()}
        parts, layout = [], np.dtype(counted_layout(len(spec.metric_names) or 1))
        senders, uris = list[tuple[str, str]](), list[str | None]()
        for page in pages:
            parts.append(rows := np.frombuffer(page.rows, layout).copy())
            rows["sender"] += len(senders)
            rows["uri"] += len(uris)
            senders += page.senders
            uris += page.uris
        self._rows, self._uris = np.concatenate(parts), np.array(uris, object)
        self._workers, self._tokens = np.array(senders, object).reshape(-1, 2).T

    @property
    def lost(self) -> dict[tuple[int, int], tuple[LostDraw, ...]]:
        """The lost draws by (shard, rollout), also of the rollouts that have no outcome yet."""
        return {divmod(number, self._per_shard): draws for number, draws in self._lost.items()}

    def __repr__(self) -> str:
        return f"<{len(self):,} rollouts>"

    def __len__(self) -> int:
        return len(self._rows)

    def __getitem__(self, index: Any) -> Any:
        return (
            self._counted(self._rows[index])
            if isinstance(index, slice)
            else self._counted(self._rows[[index]])[0]
        )

    def __iter__(self) -> Iterator[CountedRollout]:
        for start in range(0, len(self), ROLLOUTS_AT_ONCE):
            yield from self[start : start + ROLLOUTS_AT_ONCE]

    def _counted(self, rows: Column) -> list[CountedRollout]:
        names, numbers = self._spec.metrics, rows["number"]
        columns = (
            *(part.tolist() for part in np.divmod(numbers, self._per_shard)),
            [dict(zip(names, own, strict=True)) if names else own[0] for own in _with_nones(rows["scores"])],
            self._workers[rows["sender"]],
            rows["attempt"].tolist(),
            rows["generation"].tolist(),
            _with_nones(rounded_seconds(rows["seconds"])),
            [uri or "" for uri in self._uris[rows["uri"]]],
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
            "uri": (self._uris, rows["uri"]),
            "redrawn": np.isin(rows["number"], [number for number, draws in self._lost.items() if draws]),
            **{name: rows[name].astype(np.int64) for name in ("attempt", "generation")},
            **{name: rows[name] for name in ("conflicting", "averaged")},
        }
        metrics = list(spec.metrics or ["score"])
        prefix = "" if (before | after).keys().isdisjoint(metrics) else "scores."
        return before | {prefix + name: rows["scores"][:, at] for at, name in enumerate(metrics)} | after

    def own_scores(self) -> tuple[Column, Column, Column, Column]:
        """The shard, scores by metric, seconds and uri of each rollout that is not `averaged`."""
        rows = self._rows[~self._rows["averaged"]]
        return (
            rows["number"].astype(np.int64) // self._per_shard,
            rows["scores"],
            rows["seconds"],
            self._uris[rows["uri"]],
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
