"""A worker's meters for one task's jobs, as `model.spending` has them."""

import logging
from collections.abc import Callable, Iterable

import msgspec

from clippool.model.errors import Invalid
from clippool.model.spending import Amounts, added
from clippool.wire.fleet import METER_SERIALS

MAX_IDLE = 16_384  # of jobs in which it has no seat. Any of those that it runs again then gets a new meter

log = logging.getLogger(__name__)


class Meters:
    def __init__(self, seated: Callable[[], Iterable[int]]) -> None:
        """`seated` gives the tokens of the jobs in its seats."""
        self._seated, self._serial, self._most = seated, 0, MAX_IDLE
        self._readings: dict[int, tuple[int, Amounts]] = {}  # by job, each with its serial
        self.untold: set[int] = set()

    def add(self, job: int, amounts: Amounts) -> None:
        if len(self._readings) >= self._most:
            kept = self.untold.union(self._seated())
            self._readings = {token: one for token, one in self._readings.items() if token in kept}
            self._serial, self._most = (self._serial + 1) % METER_SERIALS, len(self._readings) + MAX_IDLE
        serial, reading = self._readings.get(job) or (self._serial, {})
        try:
            self._readings[job] = serial, added(reading, amounts)
            self.untold.add(job)
        except Invalid as error:
            log.warning("%s is not counted: %s", amounts, error)

    def retell(self) -> None:
        """In a new session. A seat is freed only once all that was told before its end is saved."""
        if self._readings:
            self.untold.update(self._readings.keys() & self._seated())

    def take(self) -> bytes:
        told, self.untold = {job: self._readings[job] for job in self.untold}, set()
        return msgspec.msgpack.encode(told)
