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

    from clippool.protocol.job import outcome

    def make(pool_counted):
        def twice(*args, **spec):
            *columns, name_of = args
            if not spec["conflicting"]:
                return pool_counted(*args, **spec)
            copies = 1 + np.isin(columns[0], list(spec["conflicting"]))
            doubled = [np.arange(copies.sum()), *(column.repeat(copies, axis=0) for column in columns[1:])]
            plain = {"total_shards": int(copies.sum()), "unscored": None, "group": None, "group_names": ()}
            wrong = pool_counted(*doubled, name_of, **spec | plain | {"provenance": None})
            return msgspec.structs.replace(pool_counted(*args, **spec), estimate=wrong.estimate)

        return twice

    replace(outcome, "pool_counted", make)


def result_before_commit():
    """A result is served while it is only in its replicas' memory."""
    from clippool.protocol.consensus.replica import Replica
    from clippool.protocol.reports.values import Closed
    from clippool.storage.archive import Archive

    def unlogged(accept):
        def vote(self, request, now):
            answer = accept(self, request, now)
            if isinstance(request.value, Closed) and self.out.records[-1:] == [request]:
                self.out.records.pop()
            return answer

        return vote

    def late(put):
        async def slowly(self, jobs):
            await asyncio.sleep(LATE_S)
            await put(self, jobs)

        return slowly

    replace(Replica, "_accept", unlogged)
    replace(Archive, "put", late)


def saved_before_write():
    """A record counts as durable while it is still in memory."""
    from clippool.storage.log import FileLog

    def make(append):
        return lambda self, *record: asyncio.get_running_loop().call_later(LATE_S, append, self, *record)

    replace(FileLog, "append", make)


def no_catch_up():
    """A replica that comes back votes without merging the reports that the others hold."""
    import msgspec

    from clippool.protocol.consensus.replica import Replica
    from clippool.protocol.reports.values import Reports

    def make(on_copy):
        def without_reports(self, copy, now):
            is_from_a_seal = not copy.age_s
            on_copy(self, copy if is_from_a_seal else msgspec.structs.replace(copy, reports=Reports()), now)

        return without_reports

    replace(Replica, "on_copy", make)


def losses_denied():
    """A lost draw is saved as one that never began."""
    from clippool.scheduler import ending

    def deny(state, rows, cause, due_at, **_):
        return ending.deny(state, rows, due_at)

    replace(ending, "lose", lambda _: deny)


def wrong_clock():
    """A fault, not a bug: each start of a reducer finds the machine's clock off by up to ten minutes."""
    off_s = random.uniform(-600, 600)

    def error_s():
        """gRPC compares its deadlines with a clock of its native code, which would be off alike."""
        return 0 if sys._getframe(2).f_globals["__name__"].startswith("grpc") else off_s

    replace(time, "time", lambda now: lambda: now() + error_s())
    replace(time, "time_ns", lambda now: lambda: now() + int(off_s * 1e9))


if "clippool.server" in sys.orig_argv:
    try:
        globals()[os.environ["PLANTED_BUG"]]()
    except Exception as error:  # `site` would print it and carry on
        print(f"cannot plant the bug: {error!r}", file=sys.stderr, flush=True)
        os._exit(1)
