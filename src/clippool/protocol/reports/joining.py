"""Puts a set of reports together again, from the pieces or slices in which it was sent or stored."""

import io

from clippool.model.draws import Draws, Runner
from clippool.model.provenance import Source
from clippool.protocol.reports.values import Reports


class Joiner:
    """It copies each part as it comes, and nothing at the end. It has room for `length` bytes of rows."""

    def __init__(self, length: int = 0) -> None:
        self.length = 0  # of the parts so far
        self._columns = [io.BytesIO() for _ in Reports().columns]
        self._columns[0] = io.BytesIO(bytes(length))  # pages that are never written take no memory
        self._stamps, self._metrics = io.BytesIO(), 1
        self._names: dict[int, Source] = {}
        self._runners: dict[int, Runner] = {}

    def add(self, part: Reports) -> None:
        for column, data in zip(self._columns, part.columns, strict=True):
            column.write(data)
        self._stamps.write(part.stamps)
        self._names.update(part.names)
        self._runners.update(part.draws.runners)
        self.length, self._metrics = self.length + part.length, part.metrics

    def whole(self) -> Reports:
        self._columns[0].truncate()
        rest = Reports(b"", self._names, self._metrics, self._stamps.getvalue(), Draws(runners=self._runners))
        return rest.with_columns([column.getvalue() for column in self._columns])
