"""The CPU that the record takes at 450 closed jobs a second, with every reducer's part in one process.

python -m benchmarks.record_cost [SECONDS]  # of each case, by default 10
"""

import asyncio
import sys
import time
from types import SimpleNamespace as Stub

import numpy as np

from clippool.dispatch.record import Record
from clippool.model.cluster import Tuning
from clippool.model.note import Note
from clippool.model.provenance import source_key, stamped
from clippool.model.spec import FORMAT, Spec, StoredSpec, key_of
from clippool.protocol.consensus.burst import Burst
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.job.verdicts import Rulings
from clippool.protocol.reports.values import Entry, Reports, row_dtype
from clippool.record.doubts import Doubts
from clippool.reducer.tasks import Tasks
from clippool.server.main import SystemClock
from tests.record.fleets import Lab

SECONDS = float(sys.argv[1]) if len(sys.argv) > 1 else 10
RATE, SHARDS = 450, 2000
JOBS = min(round(40 * SECONDS) + 1, 400)  # different ones, which close in turn


def closed_job(lab, owner):
    run, rows = lab.job(), np.zeros(SHARDS, row_dtype(1))
    sources = [stamped(f"w{one}", owner or "") for one in run.worker.tolist()]
    rows["worker"], rows["shard"] = (keys := list(map(source_key, sources))), np.arange(SHARDS)
    rows["values"][:, 0] = np.stack([run.x, run.precision, run.n], axis=1)
    reports = Reports(rows.tobytes(), dict(zip(keys, sources, strict=True)))
    entry = Entry("j", StoredSpec.of(Spec(SHARDS, 60)), 0, 0, owner)
    return conclude(Sealed(entry, reports, b"", [], Note(), "all_shards", True), 0), reports


async def measure(workers, count, teams):
    """The network and the ledger cost nothing here."""
    lab, names, handlers, reducers = Lab(0, workers), [str(at) for at in range(count)], {}, []
    lab.keeps[: workers // 10] = 0.7
    jobs = [closed_job(lab, f"team-{at % teams}" if teams else None) for at in range(JOBS)]
    store = Stub(read=lambda _: asyncio.sleep(0, [None]), size_bytes=lambda: asyncio.sleep(0, 0))
    store.commit = store.read
    for name in names:
        peers = Stub(name=name, everyone=names, is_live=bool, clock=Stub(ms=int))
        peers.handle_extension = lambda kind, handler, name=name: handlers.update({(name, kind): handler})
        peers.call_extension = lambda to, kind, body: handlers[to, kind](body)
        reducer = Stub(
            peers=peers, tasks=Tasks(), tuning=Tuning(), before_voting=[], driver=Stub(on_decided=[])
        )
        reducer.state, reducer.replica = (
            Stub(doubts=Doubts(), unarchived={}, burst=Burst()),
            Stub(rulings=Rulings()),
        )
        placement = Stub(reducers=[name])
        reducer.maps = Stub(current=Stub(known_format=FORMAT, placement_of=lambda _, own=placement: own))
        reducer.ports = Stub(clock=SystemClock(), store=store)
        Record(reducer, lambda fleet: names[key_of(fleet) % count], bool)
        reducers.append(reducer)
    began_at, used_s = time.monotonic(), time.process_time()
    for at in range(round(RATE * SECONDS)):
        await asyncio.sleep(began_at + at / RATE - time.monotonic())
        (closed, reports), reducer = jobs[at % JOBS], reducers[at % count]
        reducer.state.unarchived[0] = Stub(reports=reports)
        reducer.driver.on_decided[0](0, closed)
    cores = (time.process_time() - used_s) / SECONDS
    print(f"{workers} workers, {count} reducers, {teams} teams: {cores:.2f} cores")
    for reducer in reducers:
        assert not reducer.tasks.failed.done()
        reducer.tasks.cancel()


if __name__ == "__main__":
    for case in (1000, 12, 0), (1000, 12, 1), (5000, 36, 1), (5000, 36, 10):
        asyncio.run(measure(*case))
