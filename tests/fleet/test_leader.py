"""How a leader drives its scheduler, which here only echoes."""

import asyncio
import math
import time
from collections import defaultdict
from random import Random
from unittest.mock import MagicMock, Mock, PropertyMock

import pytest

from clippool.dispatch import leader, relayed, scheduling, turns
from clippool.dispatch.places import Places
from clippool.dispatch.relayed import MAX_HELLOS, Frames
from clippool.dispatch.scheduling import Scheduling
from clippool.reducer.contained import STOP_ON_ERROR
from clippool.reducer.tasks import Tasks
from clippool.scheduler.interface import GATE_SHIFT, TURN_S, Messages
from clippool.wire.fleet import Hello
from clippool.wire.work import WorkerInfo
from tests.fleet.scenarios import scenario, until


class Echo:
    closes_at, take_awaited, ending_jobs, idle_s, sleep_s = math.inf, list, list, 1.0, 0.0

    def __init__(self, leader_id, now):
        self.turns, self._unanswered, self.judge = [], None, MagicMock(found=[], probations={}, units=0)
        self.set_verdicts, self.turn, self.unknown_jobs = Mock(), Mock(return_value=None), dict

    def limit_uses(self, now):
        return {}

    def hear(self, frames, hellos, now):
        if frames.data == b"bug":
            raise ZeroDivisionError
        self.turns.append({frames.links.item(at): hello.worker.name for at, hello in hellos.items()})
        self._unanswered = frames

    def answers(self, now):
        frames, self._unanswered = self._unanswered, None
        return frames or Messages(*[Mock(tolist=list)] * 2, b"")


class Rig:
    def __init__(self, monkeypatch):
        monkeypatch.setattr(leader, "Scheduler", Echo)
        self.answers = defaultdict(list)
        self.port = Mock(now=time.monotonic, wall_s=time.time, send=self._send, places=Places(["a"], 0))
        self.port.name, self.port.soon = "a", asyncio.get_running_loop().call_soon
        self.port.spawn = lambda work: work.close()
        reducer = Mock(tasks=Tasks(), **{"ports.random": Random(0), "ports.clock.busy_s": time.thread_time})
        self.scheduling = Scheduling(reducer, self.port)

    def _send(self, gate, data):
        self.answers[gate] += relayed.decode(data).answers

    def hear(self, gate, numbers, data=b"frame", with_hellos=False):
        links = [gate << GATE_SHIFT | number for number in numbers]
        hellos = {at: Hello(WorkerInfo(str(link), "t", "z")) for at, link in enumerate(links) if with_hellos}
        frames = Frames("t", links, [data] * len(links), hellos, len(data) * len(links))
        self.scheduling.on_letters(f"gate{gate}", relayed.encode(frames))
        return [(link, data) for link in links]


@scenario
async def test_a_crowd_is_greeted_over_several_turns_and_each_answer_goes_to_its_own_gate(monkeypatch):
    rig, sent = Rig(monkeypatch), defaultdict(list)
    for start in range(0, 1000, 100):
        for gate in 1, 2, 3:
            sent[f"gate{gate}"] += rig.hear(gate, range(start, start + 100), bytes(gate), with_hellos=True)
    await until(lambda: rig.answers == sent)
    greeted = rig.scheduling.leaders["t"].scheduler.turns
    assert {len(turn) for turn in greeted} == {MAX_HELLOS}
    assert all(name == str(link) for turn in greeted for link, name in turn.items())


@scenario
async def test_frames_past_the_limit_are_dropped_until_the_leader_catches_up(monkeypatch):
    monkeypatch.setattr(leader, "MAX_INBOX_BYTES", 10)
    rig = Rig(monkeypatch)
    kept, _ = rig.hear(1, [0, 1]), rig.hear(1, [2])
    await until(lambda: rig.answers["gate1"] == kept)
    kept += rig.hear(1, [3])
    await until(lambda: rig.answers["gate1"] == kept)


@scenario
async def test_a_leader_hears_nothing_while_its_store_is_clogged(monkeypatch):
    monkeypatch.setattr(leader.DrawStore, "is_clogged", is_clogged := Mock(return_value=True))
    rig = Rig(monkeypatch)
    sent = rig.hear(1, [0])
    await until(lambda: is_clogged.call_count > 3)
    assert not rig.scheduling.leaders["t"].scheduler.turns
    is_clogged.return_value = False
    await until(lambda: rig.answers["gate1"] == sent)


@scenario
async def test_a_scheduler_that_fails_is_replaced_and_its_jobs_are_asked_for_again(monkeypatch):
    monkeypatch.delenv(STOP_ON_ERROR)
    monkeypatch.setattr(scheduling, "RESTART_AFTER_S", 0.05)
    rig = Rig(monkeypatch)
    rig.hear(1, [0], b"bug")
    await until(lambda: rig.port.note_forgotten.called)
    sent = rig.hear(1, [0])
    await until(lambda: rig.answers["gate1"] == sent)


@scenario
async def test_a_leader_whose_task_has_moved_says_no_more(monkeypatch):
    rig = Rig(monkeypatch)
    rig.hear(1, [0])
    scheduler, rig.port.places = rig.scheduling.leaders["t"].scheduler, Places(["b"], 0)
    rig.scheduling.on_moved()
    await asyncio.sleep(2 * TURN_S)
    assert not (rig.scheduling.leaders or rig.answers or scheduler.turns)


@pytest.mark.parametrize(("cost_s", "gap_s"), [(0, 0.02), (0.0015, 0.02), (0.003, 0.04), (0.5, 0.08)])
def test_costly_turns_are_fewer(cost_s, gap_s):
    pace = turns.Pace()
    for one in [1.0] * 100 + [cost_s] * 200:
        pace.note(one)
    assert pace.gap_s == gap_s


@scenario
async def test_a_jobs_last_end_and_its_last_wait_each_get_a_turn_between_the_others(monkeypatch):
    monkeypatch.setattr(turns, "wait_s", lambda *_: 1000)
    monkeypatch.setattr(leader, "QUIET_TURN_S", 1000)
    rig, link = Rig(monkeypatch), 1 << GATE_SHIFT
    sent = rig.hear(1, [0], with_hellos=True)
    scheduler = rig.scheduling.leaders["t"].scheduler
    scheduler.closes_at = time.monotonic() + 0.05
    rig.scheduling.on_letters("gate1", relayed.encode(Frames("t", [link], [b"end"], {}, ends_a_job=True)))
    await until(lambda: rig.answers["gate1"] == [*sent, (link, b"end")] and scheduler.turn.call_count > 1)


@scenario
async def test_costly_turns_are_not_repeated_for_each_job_that_ends(monkeypatch):
    monkeypatch.setattr(turns, "wait_s", lambda *_: 1000)
    monkeypatch.setattr(leader, "QUIET_TURN_S", 1000)
    rig, link = Rig(monkeypatch), 1 << GATE_SHIFT
    rig.hear(1, [0], with_hellos=True)
    led = rig.scheduling.leaders["t"]
    led._busy_s = lambda: 100 * led.scheduler.turn.call_count
    for _ in range(5):
        rig.scheduling.on_letters("gate1", relayed.encode(Frames("t", [link], [b"end"], {}, ends_a_job=True)))
        await until(lambda: led.scheduler.turn.call_count)
        await asyncio.sleep(2 * leader.MIN_EXTRA_GAP_S)
    assert led.scheduler.turn.call_count == 1


@pytest.mark.parametrize("has_loaded", [False, True])
@scenario
async def test_after_a_costly_turn_loading_has_the_core_for_a_while(monkeypatch, has_loaded):
    monkeypatch.setattr(leader.LedJobs, "is_busy", is_busy := PropertyMock(return_value=True))
    rig, clock = Rig(monkeypatch), Mock(return_value=0.0)
    rig.port.now = clock
    sent = rig.hear(1, [0])
    own = rig.scheduling.leaders["t"]
    own._busy_s, own.scheduler.turn = clock, lambda _: setattr(clock, "return_value", clock() + 0.05)
    await until(lambda: rig.answers["gate1"] == sent)
    later = rig.hear(1, [1])
    await until(lambda: is_busy.call_count > 2)
    assert rig.answers["gate1"] == sent
    if has_loaded:
        is_busy.return_value = False
    else:
        clock.return_value += 0.051 * leader.LOADING_TIMES
    await until(lambda: rig.answers["gate1"] == sent + later)


@scenario
async def test_a_leader_with_jobs_and_no_worker_takes_ever_fewer_turns(monkeypatch):
    rig = Rig(monkeypatch)
    rig.hear(1, [0])
    own = rig.scheduling.leaders["t"]
    own.jobs, own.scheduler.sleep_s = Mock(), 20
    pauses_s = [own._pause_s(time.monotonic() + quiet_s) for quiet_s in (0, 8, 1000)]
    assert pauses_s == pytest.approx([leader.QUIET_TURN_S, 2, 20], rel=0.5)
