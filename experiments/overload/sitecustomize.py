"""Turns parts of the overload design off, and traces the reducers. See journal/2190.

Put this folder on PYTHONPATH. OVERLOAD_SET changes constants, as in `protocol.admission.pacing.LED_PART=0`,
with commas between. In that list, `unmarked` makes the SDK mark no try, and a name in `PARTS` turns that off.
With OVERLOAD_TRACE, each reducer
appends a line to that file each second, and lists its copies beside it. OVERLOAD_STALLS adds its long turns.
"""

import importlib
import math
import os
import signal
import sys
import time
import traceback
from collections import Counter


def trace(path):
    from clippool.reducer.process import Reducer
    from clippool.storage.repair import Repair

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
                f"window {self.ingest._window_bytes} ingest {self.ingest.delay_s:.2f}",
                f"pooler {self.driver.pooler.delay_s:.2f} map {self.maps.current.version}",
                f"lost {capacity._lost / 1e3:.0f} jobs {len(self.state.jobs)}",
                f"cpu {time.process_time():.2f} own {time.thread_time():.2f}",
                f"waited {self.ports.processor.waited_s():.2f}",
                f"tokens {admission._peak_tokens / 1e3:.0f} senders {len(self.senders)}",
                f"door {self.jobs.door.jobs_refused}",
                file=file,
            )

    async def copy(self, donor, kind, keys, **options):
        began = time.time()
        try:
            return await real_copy(self, donor, kind, keys, **options)
        finally:
            with open(f"{path}.copies", "a") as file:
                asker = [sys._getframe(up).f_code.co_name for up in (1, 2)] if len(keys) > 3 else ()
                print(
                    f"{began:.1f} {time.time() - began:.2f}",
                    os.getpid(),
                    donor,
                    kind,
                    len(keys),
                    *asker,
                    file=file,
                )

    async def tick(self):
        if len(stalled) > 3:
            with open(f"{path}.stalls", "a") as file:
                took_s, most = time.monotonic() - ticked_at[0], Counter(stalled).most_common(4)
                print(
                    f"{time.time():.1f} {self.name} {took_s:.2f}", *(f"{a}:{b}" for a, b in most), file=file
                )
        stalled.clear()
        ticked_at[0] = time.monotonic()
        await real_tick(self)

    def sample(_, frame):
        """Notes what the event loop does while a tick is late."""
        if time.monotonic() - ticked_at[0] > 0.06:
            stalled.append(
                ">".join([one.f_code.co_name for one, _ in traceback.walk_stack(frame)][::-1][6:9])
            )

    stalled, ticked_at, real_tick, Reducer._tick = [], [math.inf], Reducer._tick, tick
    if "OVERLOAD_STALLS" in os.environ:
        signal.signal(signal.SIGALRM, sample)
        signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    real_copy, Repair._copy = Repair._copy, copy
    real, last, Reducer._pace = Reducer._pace, [0], pace


def trace_jobs(path):
    """A line for each job: when it was submitted and accepted, when its map phase ended, and how it fared."""
    from clippool.simulate import capacity, run

    def watch(*args):
        started.append(time.time() + run.START_DELAY_S)
        return real_watch(*args)

    def judge(done, *args, **options):
        with open(path, "w") as file:
            print(started[0], file=file)
            for one in done.outcomes:
                times = done.load.submit_s(one.job), one.accepted_s, one.map_end_s, one.latency_s
                print(one.job, one.status, *times, file=file)
        return real(done, *args, **options)

    real, capacity.judge_surge = capacity.judge_surge, judge
    started, real_watch, run._Watch = [], run._Watch, watch


async def _nothing(*_):
    pass


# Each part of journal/2630 and 2851, as the attributes to replace in order to turn it off.
PARTS = {
    "at_once": [("reducer.driver", "Driver", "_flush_and_write", lambda driver: driver.flush())],
    "threads": [("server.processor", "SystemProcessor", "threads_s", lambda _: 0)],
    "held_over": [("protocol.admission", "door", "LONG_LAG_S", math.inf)],
    "top_up": [("reducer.rejoin", "Rejoin", "_top_up", _nothing)],
    "idle": [("reducer", "process", "idle", lambda usage: usage)],
    "grants": [
        ("storage.grants", "Grant", "of", lambda _, most: most),
        ("storage", "archive", "_timed", lambda work, _: work()),
    ],
    "once": [
        ("storage.repair", "Repair", "_is_behind", False),
        ("reducer.catchup", "CatchUp", "_is_sound", lambda *_: False),
    ],
}

for setting in filter(None, os.environ.get("OVERLOAD_SET", "").split(",")):
    if setting == "unmarked":
        importlib.import_module("clippool.client.transport.tries").OpenTries.begin = lambda _, call: call
    elif "clippool.server" in sys.orig_argv:
        importlib.import_module("clippool.server._arenas")
        if setting in PARTS:
            importlib.import_module("clippool.reducer.process")
            for module, holder, attribute, stand_in in PARTS[setting]:
                setattr(getattr(importlib.import_module(f"clippool.{module}"), holder), attribute, stand_in)
            continue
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
if "surge" in sys.orig_argv and "OVERLOAD_TRACE" in os.environ:
    trace_jobs(os.environ["OVERLOAD_TRACE"] + ".jobs")
