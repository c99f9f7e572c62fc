"""Splits a batch of many jobs into one `Write` for each reducer that holds any of them."""

from collections import defaultdict
from collections.abc import Mapping
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import DRAW, Ages, DrawRows, text_sizes
from clippool.model.spans import Ints
from clippool.protocol.draws.backlog import Backlog
from clippool.protocol.messages import Write
from clippool.protocol.placement.partitions import PARTITION_SHIFT, PartitionMap
from clippool.protocol.reports.names import distinct


def _edges(sizes: NDArray[np.integer]) -> Ints:
    edges = np.zeros(len(sizes) + 1, np.intp)
    np.cumsum(sizes, out=edges[1:])
    return edges


class Routes:
    """Jobs with the same replicas lie together in a batch, so a write is a few slices of each column."""

    def __init__(self, partition_map: PartitionMap) -> None:
        self.map = partition_map
        self._placements = np.array(partition_map.index, np.intp)
        self._sizes = np.array([len(one.slots) for one in partition_map.placements], np.intp)

    def _placements_of(self, keys: NDArray[np.uint64]) -> Ints:
        return self._placements.take((keys >> np.uint64(PARTITION_SHIFT)).astype(np.intp))

    def order(self, keys: NDArray[np.uint64]) -> Ints:
        return self._placements_of(keys).argsort(kind="stable")

    def split(
        self, heads: NDArray[np.void], rows: Backlog, ages: Ages, runners: Mapping[int, bytes]
    ) -> tuple[dict[str, Write], dict[str, Ints], Ints]:
        """The writes, the places of each one's jobs, and each job's number of replicas.

        `heads` are in `order`, and the rest in theirs. It fills in their `text_bytes`.
        """
        placements, row_edges = self._placements_of(heads["key"]), _edges(heads["rows"])
        text_edges = _edges(text_sizes(rows.rows)).take(row_edges)
        heads["text_bytes"] = np.diff(text_edges)
        cuts = np.concatenate([[0], (placements[1:] != placements[:-1]).nonzero()[0] + 1, [len(heads)]])
        places = np.arange(len(heads) + 1)
        columns = (
            (places, places),
            (heads, places),
            (rows.rows, row_edges),
            (rows.scores, _edges(rows.metrics).take(row_edges)),
            (rows.text, text_edges),
            (ages, _edges(heads["ages"])),
        )
        pieces = [_pieces(column, edges.take(cuts)) for column, edges in columns]
        own = defaultdict[str, list[int]](list)
        for piece, placement in enumerate(placements.take(cuts[:-1]).tolist()):
            for reducer in self.map.placements[placement].reducers:
                own[reducer].append(piece)
        writes, parts, everyone = {}, {}, _named(rows.rows, runners)
        for reducer, some in own.items():
            jobs, its_heads, its_rows, scores, text, its_ages = (
                b"".join(map(column.__getitem__, some)) for column in pieces
            )
            own_runners = everyone  # a busy fleet's workers each have rows for most reducers
            if len(its_rows) < len(everyone) * DRAW.itemsize:
                own_runners = _named(np.frombuffer(its_rows, DRAW), everyone)
            writes[reducer] = Write(
                self.map.version, its_heads, its_rows, scores, text, its_ages, own_runners
            )
            parts[reducer] = np.frombuffer(jobs, np.intp)
        return writes, parts, self._sizes.take(placements)


def _named(rows: DrawRows, runners: Mapping[int, bytes]) -> dict[int, bytes]:
    keys = distinct(rows["runner"]).tolist()
    return dict(zip(keys, map(runners.__getitem__, keys), strict=True))


def _pieces(column: NDArray[np.generic], edges: Ints) -> list[memoryview]:
    raw = column.view(np.uint8).data
    return [raw[start:end] for start, end in pairwise((edges * column.itemsize).tolist())]
