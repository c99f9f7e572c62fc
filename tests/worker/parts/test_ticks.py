"""The checks of long time limits, on a clock of the test's own."""

from contextvars import Context
from types import SimpleNamespace

import clippool
from clippool.wire.fleet import Brief, Happened
from clippool.worker.child import cores
from clippool.worker.child.limits import TICK_S, Limits
from clippool.worker.child.run import Job, Run
from clippool.worker.messages import Grant


class Runs(list):
    reads = 0

    def __iter__(self):
        self.reads += 1
        return super().__iter__()


def ticking(limits_s, seconds):
    """Returns the runs, and when each was found overdue."""
    loop = SimpleNamespace(board=[0.0] * 8, busy_s=0.0, held_s=lambda _: 0.0)
    limits, runs, found = Limits(loop, SimpleNamespace(unfinished=set())), Runs(), {}
    job = Job(Brief("job", 0, 1, b"null"), clippool.rollout(lambda _: 1))
    limits.tick((), 1000)
    for id, limit_s in enumerate(limits_s, 1):
        runs.append(run := Run(Grant(id, 1, id, 0, limit_s, 0, None), job, None, Context()))
        run.started_at = 1000
        limits.note_start(run)
    for tick in range(1, round(seconds / TICK_S)):
        limits.tick(runs, now := 1000 + tick * TICK_S)
        for run, end in list(limits.overdue(runs, now)):
            assert end.kind is Happened.FAILED
            found[run.id] = now - 1000
            runs.remove(run)
    return runs, found


def test_each_is_stopped_at_its_limit_and_few_ticks_read_the_runs(monkeypatch):
    monkeypatch.setattr(cores, "_times_of", lambda _: (1.0, 1.0))
    runs, found = ticking([600, 100, 600, 600, 2], 120)
    assert found.keys() == {2, 5} and 100 <= found[2] < 100.2 and 2 <= found[5] < 2.2
    assert runs.reads < 120 / TICK_S / 6


def test_a_wait_for_cores_before_its_first_sample_is_excused(monkeypatch):
    readings = iter([(1.0, 1.0)])
    monkeypatch.setattr(cores, "_times_of", lambda _: next(readings, (1.0, 4.0)))
    _, found = ticking([64], 70)
    assert 67 <= found[1] < 67.2
