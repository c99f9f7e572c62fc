"""A client's meters, for the jobs whose rollouts its program runs itself. See `model.spending`."""

import os
import secrets
from collections import OrderedDict

from clippool.model.spending import Amounts, MeterReading, added

MAX_JOBS = 4096  # a job that is forgotten only gets a new meter


class Meters:
    def __init__(self) -> None:
        self._meters = OrderedDict[tuple[int, str], MeterReading]()  # a fork must not go on with its parent's

    def add(self, job: str, amounts: Amounts) -> MeterReading:
        meter = self._meters.get(key := (os.getpid(), job)) or MeterReading(secrets.token_hex(8), {})
        self._meters[key] = meter = MeterReading(meter.meter, added(meter.spent, amounts))
        self._meters.move_to_end(key)
        if len(self._meters) > MAX_JOBS:
            self._meters.popitem(last=False)
        return meter
