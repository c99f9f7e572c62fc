"""Gives a reporter's callback each settled report. Runs on the event loop.

A report that was taken over from a live child is settled in both processes. So its receipt is held here for
a while, and dropped if the child says that it has had its own.
"""

import asyncio
import logging
import math
from collections import Counter, deque
from collections.abc import Callable

from clippool.client.background import as_the_program
from clippool.client.records import Metrics, Source, each_record, take_one
from clippool.model.report import Refusal

HOLD_S = 2

OnRecords = Callable[[bytes, Metrics, list[Refusal]], object]

log = logging.getLogger("clippool.reporter")


class Receipts:
    def __init__(self, on_records: OnRecords) -> None:
        self._on_records = on_records
        self._childrens: Counter[tuple[Source, bytes]] = Counter()  # that are not yet settled here
        self._given: Counter[tuple[Source, bytes]] = Counter()  # to the callback in a child
        self._held: deque[tuple[Source, list[bytes]]] = deque()
        self._holds = 0  # so far

    def note_taken_over(self, source: Source, records: bytes) -> None:
        self._childrens.update((source, one) for one in each_record(records, source.metrics))

    def note_given_in_child(self, source: Source, records: bytes) -> None:
        if self._childrens or self._held:
            self._given.update((source, one) for one in each_record(records, source.metrics))

    def note_withdrawn(self, source: Source, records: bytes) -> None:
        for one in each_record(records, source.metrics):
            take_one(self._childrens, (source, one))
            take_one(self._given, (source, one))

    def give(self, source: Source, records: bytes, refused: list[Refusal]) -> None:
        if self._childrens:
            records, refused = self._hold_childrens(source, records, refused)
        self._call(source, records, refused)

    def _hold_childrens(
        self, source: Source, records: bytes, refused: list[Refusal]
    ) -> tuple[bytes, list[Refusal]]:
        """Returns the others. A refusal is never held, since a child may not pass it on."""
        by_index, held = {one.index: one for one in refused}, []
        others, refused = list[bytes](), []
        for index, record in enumerate(each_record(records, source.metrics)):
            is_childs = take_one(self._childrens, (source, record))
            if refusal := by_index.get(index):
                refused.append(Refusal(len(others), refusal.code, refusal.detail))
            if is_childs and not refusal:
                held.append(record)
            else:
                others.append(record)
        if held:
            self._held.append((source, held))
            self._holds += 1
            asyncio.get_running_loop().call_later(HOLD_S, self.release, self._holds)
        return b"".join(others), refused

    def release(self, holds: float = math.inf) -> None:
        """End that many of the holds so far."""
        while self._held and self._holds - len(self._held) < holds:
            source, records = self._held.popleft()
            self._call(
                source, b"".join(one for one in records if not take_one(self._given, (source, one))), []
            )
        if not (self._childrens or self._held):
            self._given.clear()

    def _call(self, source: Source, records: bytes, refused: list[Refusal]) -> None:
        try:
            if records:
                with as_the_program():
                    self._on_records(records, source.metrics, refused)
        except Exception:
            log.exception("on_receipt raised")
