"""Turns parts of the overload design off, and traces the reducers. See journal/2190.

Put this folder on PYTHONPATH. OVERLOAD_SET changes constants, as in `protocol.admission.pacing.LED_PART=0`,
with commas between. In that list, `unmarked` makes the SDK mark no try. With OVERLOAD_TRACE, each reducer
appends a line to that file each second.
"""

import importlib
import os
import sys
import time


def trace(path):
    from clippool.reducer.process import Reducer

    async def pace(self):
        await real(self)
        if (second := int(time.time())) == last[0]:
            return
        last[0], admission, capacity = second, self.admission, self.admission.capacity
        with open(path, "a") as file:
            print(
                f"{second} {self.name} speed {capacity.speed / 1e3:.0f} done {capacity.done / 1e3:.0f}",
                f"pace {admission.pace.rate / 1e3:.0f} busy {capacity.busy:.2f} lag {self._meter.lag_s:.3f}",
                f"closes {self.driver.delay_s:.2f} surge {admission.is_surge:d} in {admission.jobs_admitted}",
                f"votes {not self.replica.abstains:d} copying {self._catch_up.is_copying:d}",
                f"window {self.ingest._window_bytes}",
                file=file,
            )

    real, last, Reducer._pace = Reducer._pace, [0], pace


for setting in filter(None, os.environ.get("OVERLOAD_SET", "").split(",")):
    if setting == "unmarked":
        importlib.import_module("clippool.client.transport.tries").OpenTries.begin = lambda _, call: call
    elif "clippool.server" in sys.orig_argv:
        importlib.import_module("clippool.server._arenas")
        name, _, value = setting.partition("=")
        module, _, constant = name.rpartition(".")
        setattr(
            importlib.import_module(f"clippool.{module}"),
            constant,
            float(value) if "." in value else int(value),
        )
if "clippool.server" in sys.orig_argv and "OVERLOAD_TRACE" in os.environ:
    importlib.import_module("clippool.server._arenas")
    trace(os.environ["OVERLOAD_TRACE"])
