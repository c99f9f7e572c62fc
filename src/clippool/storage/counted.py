"""The counted reports of closed jobs, and which jobs lack theirs."""

import logging
from collections.abc import Callable
from contextlib import suppress

import numpy as np

from clippool.protocol.reports.values import NO_REPORTS, Unreadable
from clippool.storage.encoding import unpack_closed
from clippool.storage.index import Index
from clippool.storage.results import Results
from clippool.storage.segment import Record
from clippool.storage.store import SegmentStore, places

logger = logging.getLogger(__name__)


class Counted:
    def __init__(self, store: SegmentStore, results: Results, on_corrupt: Callable[[], None]) -> None:
        self.store, self._results, self._on_corrupt = store, results, on_corrupt
        self.unchecked: set[int] = set()  # segments of results whose jobs may lack their reports
        self.gone = Index()  # jobs whose reports every holder lacked, so that none is worth waiting for

    def record(self, key: int) -> Record | None:
        if (place := self.store.index.get(key)) is None:
            return None
        if not (record := self.store.read(key, place)):
            self.note_corrupt(key, place)
        return record

    def note_corrupt(self, key: int, place: int) -> None:
        if self.store.index.discard(key, place) and (at := self._results.store.index.get(key)):
            logger.error("the reports of job %016x are damaged, and will be copied from another replica", key)
            self.unchecked.add(at >> 32)
            self.gone.discard(key, 1)  # a restore had brought them back
            self._on_corrupt()

    def survey(self) -> None:
        """Fills `unchecked` from the indexes alone, so that a start does not go through every job."""
        for partition in self._results.store.index.partitions():
            keys, at = self._results.store.index.entries(partition)
            lacking = ~np.isin(keys, self.store.index.entries(partition)[0], assume_unique=True)
            self.unchecked.update(np.flatnonzero(np.bincount((at[lacking] >> 32).astype(np.intp))).tolist())

    def lacking_in(self, number: int, expired_before_ms: int) -> list[int]:
        """The jobs in this segment of results that lack their counted reports."""
        self.unchecked.discard(number)  # first, so that a put beside this call is not missed
        span = self._results.store.spans.get(number)
        if not span or span.newest_ms < expired_before_ms:
            return []
        try:
            table = self._results.store.table(number)
            table = table[table["closed_ms"] >= expired_before_ms]
            places_by_key = self._results.store.index
            entries = zip(table["key"].tolist(), places(number, table).tolist(), strict=True)
            keys = [key for key, place in entries if self.lacks(key) and places_by_key.get(key) == place]
        except OSError:
            self.unchecked.add(number)
            raise
        if keys:
            self.unchecked.add(number)
        return keys

    def remove(self, number: int) -> None:
        """Remove a segment that has expired."""
        self._results.store.raise_counted_from(self.store.spans[number].newest_ms + 1)
        self.store.remove(number)

    def may_have_expired(self, key: int) -> bool:
        """Even if `keep_reports_s` has grown since."""
        with suppress(Unreadable):
            record = self._results.record(key)
            return record is not None and record.closed_ms < self._results.store.counted_from_ms
        return False

    def lacks(self, key: int) -> bool:
        if self.store.index.get(key) is None:
            with suppress(Unreadable):
                record = self._results.record(key)
                return record is not None and unpack_closed(record.payload).digest != NO_REPORTS
        return False
