"""An attempt that was never heard of is a lost draw, unless its worker denies that it arrived."""

import math

import pytest
from msgspec import Raw
from msgspec.structs import replace

from clippool.scheduler.letters import Pokes, Told
from clippool.wire.work import Assignment, AttemptRef, Order, Take, Tell, WorkerInfo
from clippool.worker.commands import Freed, Start
from clippool.worker.machine import Call, WorkerMachine
from clippool.worker.uplink import Uplink
from tests.scheduler.agents import losses_of
from tests.scheduler.spread import SpreadFleet


class Undelivered(SpreadFleet):
    """The first assignment of its one job never arrives. Nor does any letter that `is_lost`."""

    def __init__(self, monkeypatch, takeover_s=None, is_lost=lambda _letter, _now: False):
        def begin(machine, uplink, given, now, begin=WorkerMachine._begin):
            if given.attempt:
                begin(machine, uplink, given, now)
            elif takeover_s is not None:
                self.at(now + takeover_s, lambda: self.kill_reducers(self.scheduler.host_of(given.job)))

        monkeypatch.setattr(WorkerMachine, "_begin", begin)
        self.is_lost = is_lost
        super().__init__([2], lambda *_: (1.0, 20))
        self.job = self.submit(shards=1, rollouts_per_shard=1)

    def delay_s(self, sender, to, letter):
        return [] if self.is_lost(letter, self.now) else super().delay_s(sender, to, letter)

    def losses(self):
        assert self.run() and self.job.closed_at
        return losses_of(self.job)


def is_denial(letter):
    return isinstance(letter, Told) and letter.lacks


@pytest.mark.parametrize("takeover_s", [None, 0.1, 4])
def test_an_assignment_that_never_arrived_is_no_loss(monkeypatch, takeover_s):
    assert not Undelivered(monkeypatch, takeover_s).losses()


@pytest.mark.parametrize("takeover_s", [None, 0.1])
@pytest.mark.parametrize("is_kind", [is_denial, lambda letter: isinstance(letter, Pokes)])
@pytest.mark.parametrize(("until", "losses"), [(8, {}), (math.inf, {"unaccounted": 1})])
def test_the_question_is_repeated_and_silence_means_unknown(monkeypatch, takeover_s, is_kind, until, losses):
    fleet = Undelivered(monkeypatch, takeover_s, lambda letter, now: now < until and is_kind(letter))
    assert fleet.losses() == losses


def test_an_older_workers_silence_means_unknown(monkeypatch):
    monkeypatch.setattr(Uplink, "deny_if_lacking", lambda *_: None)
    assert Undelivered(monkeypatch, 0.1).losses() == {"unaccounted": 1}


@pytest.mark.parametrize("takeover_s", [None, 0.1])
@pytest.mark.parametrize(("run_id", "losses"), [("run", 0), ("restarted", 1)])
def test_a_late_denial_counts_only_from_the_process_that_was_dealt_to(
    monkeypatch, takeover_s, run_id, losses
):
    def hold(letter, _now):
        return is_denial(letter) and letter.clock_s and not held.append(letter)

    def deliver():
        tell = Tell(replace(held[0].worker, run_id=run_id), wants=0, lacks=held[0].lacks)
        fleet.scheduler.call(tell, lambda _: None, fleet.now)

    held, fleet = [], Undelivered(monkeypatch, takeover_s, hold)
    fleet.at(20, deliver)
    assert fleet.losses().total() == losses


GIVEN = Assignment("job", 0, 0, "ticket", 0, 1, Raw(b"null"), 1.0)
ASKED = AttemptRef("job", 0, 0, "ticket")
QUESTION = Order.retell("job", (ASKED,))


def next_call(machine, kind, now):
    return next(
        each for each in machine.poll(now) if isinstance(each, Call) and isinstance(each.message, kind)
    )


@pytest.fixture
def machine():
    machine = WorkerMachine([WorkerInfo("w", "t", "z", 2, run_id="run", form="rollout")])
    machine.hear(Freed(2), 0)
    return machine


def test_a_worker_never_starts_an_attempt_that_it_has_denied(machine):
    machine.answered(next_call(machine, Tell, 0), [], 0)
    take = next_call(machine, Take, 0)
    machine.answered(next_call(machine, Tell, 3), [QUESTION], 3)
    assert next_call(machine, Tell, 3).message.lacks == [ASKED]
    machine.answered(take, GIVEN, 3)
    assert not any(isinstance(each, Start) for each in machine.poll(3))


def test_a_worker_denies_no_attempt_that_it_runs_or_has_stopped(machine):
    machine.answered(next_call(machine, Tell, 0), [QUESTION, Order("job", 0, 0, 1.0, GIVEN)], 0)
    call = next_call(machine, Tell, 1)
    assert not call.message.lacks
    machine.refused(call, 1)
    machine.answered(next_call(machine, Tell, 4), [QUESTION], 4)
    assert not next_call(machine, Tell, 7).message.lacks
