"""Plants the bug that PLANTED_BUG names in every reducer that has this folder on its PYTHONPATH.

Each bug replaces something that must already exist, so a rename in the service stops the reducers from
starting, and cannot leave a test passing with no bug planted.
"""

import asyncio
import os
import random
import sys
import time

LATE_S = 1.0


def replace(owner, name, make):
    setattr(owner, name, make(getattr(owner, name)))


def no_dedup():
    """A shard that was reported twice is pooled twice."""
    import msgspec
    import numpy as np

    from clippool.reducer import outcome

    def make(pool_counted):
        def twice(*args, **spec):
            *columns, name_of = args
            copies = 1 + np.isin(columns[0], list(spec["conflicting"]))
            doubled = [np.arange(copies.sum()), *(column.repeat(copies) for column in columns[1:])]
            wrong = pool_counted(*doubled, name_of, **spec | {"total_shards": int(copies.sum())})
            return msgspec.structs.replace(pool_counted(*args, **spec), estimate=wrong.estimate)

        return twice

    replace(outcome, "pool_counted", make)


def result_before_commit():
    """A result is served while its write to the ledger is still to come."""
    import msgspec
    from clippool.ledger.jobs import JobLedger

    def make(close):
        async def early(self, key, entry, closed):
            def write():
                writes.append(asyncio.ensure_future(close(self, key, entry, closed)))

            asyncio.get_running_loop().call_later(LATE_S, write)
            return msgspec.structs.replace(closed, revision=entry.revision + 1)

        return early

    writes = []
    replace(JobLedger, "close", make)


def saved_before_write():
    """A record counts as durable while it is still in memory."""
    from clippool.reducer.log import FileLog

    def make(append):
        return lambda self, *record: asyncio.get_running_loop().call_later(LATE_S, append, self, *record)

    replace(FileLog, "append", make)


def no_catch_up():
    """A replica that comes back votes without merging what the others hold."""
    from clippool.reducer.replica import Replica

    replace(Replica, "take_copy", lambda _: lambda *_: None)


def wrong_clock():
    """A fault, not a bug: each start of a reducer finds the machine's clock off by up to ten minutes."""
    off_s = random.uniform(-600, 600)
    replace(time, "time", lambda now: lambda: now() + off_s)
    replace(time, "time_ns", lambda now: lambda: now() + int(off_s * 1e9))


if "clippool.server" in sys.orig_argv:
    try:
        globals()[os.environ["PLANTED_BUG"]]()
    except Exception as error:  # `site` would print it and carry on
        print(f"cannot plant the bug: {error!r}", file=sys.stderr, flush=True)
        os._exit(1)
