"""Sessions, and frames that no sound worker would send."""

import math
from random import Random

import pytest

from clippool.model.causes import Cause
from clippool.model.draws import Stage
from clippool.model.spec import Metric
from clippool.wire.fleet import ALONG, HELD, MAX_SEATS, Happened, Hello
from tests.scheduler.fleet import Run, frame_of
from tests.scheduler.world import World, steady


def started(task=None, workers=2, slots=4, **fields):
    """A world in which every slot runs a draw."""
    world = World(task or steady(2))
    fleet, job = world.fleet(workers, slots), world.submit(**{"shards": 12} | fields)
    world.until(lambda: all(one.running == slots and not one.news for one in fleet))
    world.step()
    return world, job, *fleet


def send_instead(worker, events, change=bytes, clock_s=None):
    clock_s = worker.clock_s + worker.world.now if clock_s is None else clock_s
    frame = frame_of(worker.leader, clock_s, worker.session, worker.frames, events, worker.slots)
    worker.frames += 1
    worker.world.send(worker, change(frame), None)


@pytest.mark.parametrize("seed", range(3))
def test_lost_messages_lose_no_draw_and_run_none_twice(seed):
    world = World(steady(0.5), seed)
    world.loss, workers, job = 0.1, world.fleet(3), world.submit(20, 4)
    world.finish()
    assert len(world.starts) == 80 and not job.lost and max(one.session for one in workers) > 2


SCORE = 0, 1.0, Happened.SCORED, (1.0,)


@pytest.mark.parametrize(
    "bad",
    [
        {"events": [SCORE], "change": lambda frame: frame[:-1]},
        {"events": [SCORE], "change": lambda frame: frame + b"x"},
        {"events": [SCORE], "change": lambda frame: frame[:24] + b"\xff" * 4 + frame[28:]},
        {"events": [SCORE], "clock_s": math.nan},
        {"events": [SCORE], "clock_s": -5.0},
        {"events": [(0, math.nan, *SCORE[2:])]},
        {"events": [(0, -1, *SCORE[2:])]},
        {"events": [(0, 1, 9)]},
        {"events": [(MAX_SEATS, *SCORE[1:])]},
        {"events": [(*SCORE, b"\xff")]},
        {"events": [(*SCORE, "é".encode()[:1], "é".encode()[1:])]},
        {"events": [(*SCORE, b"x" * 2049)]},
        {"events": [(*SCORE, b"", b"x" * 8193)]},
    ],
)
def test_a_bad_frame_ends_only_its_senders_session(bad):
    world, job, first, second = started(shards=6)
    send_instead(first, **bad)
    second.send()
    world.step()
    assert (first.session, second.session) == (2, 1) and not job.at_stage(Stage.SCORED)
    world.finish()
    assert len(world.starts) == 12 and not job.lost


def test_events_of_empty_or_ended_seats_say_nothing_and_text_stays_text():
    world, job, worker = started(steady(100), workers=1, shards=2)
    one, uri = worker.seats[0], "é".encode() * 2048
    send_instead(
        worker,
        [(500, *SCORE[1:]), (*SCORE, uri), (0, 1.0, Happened.SCORED, (0.0,)), (0, 0, Happened.STARTED)],
    )
    one.ended_at = world.now
    world.run(0.1)
    assert job.scores() == {one.rollout: 1} and job.counted()[one.rollout].text == uri and worker.session == 1


def test_a_draw_that_was_heard_to_start_cannot_be_denied():
    world, job, worker = started(steady(100), workers=1, shards=2)
    worker.seats[0].ended_at = world.now
    send_instead(worker, [(0, 0, Happened.DENIED)])
    del worker.seats[1]
    world.run(0.1)
    worker.call_again()
    world.run(0.5)
    assert [row.cause for row in job.lost] == [Cause.UNACCOUNTED] * 2 and not job.at_stage(Stage.DENIED)


@pytest.mark.parametrize(
    ("scores", "fields", "word"),
    [
        ((1.5,), {}, "outside the value_range [0, 1]"),
        ((math.inf,), {"value_range": None}, "outside"),
        ((1.0, 1.0), {}, "2 scores"),
        ((7.0, 7.0), {"metrics": {"b": Metric((0, 1)), "a": Metric()}, "score_on_error": 0}, "[0, 1]"),
    ],
)
def test_a_score_that_does_not_fit_is_that_draws_error(scores, fields, word):
    good = (0.0,) * len(fields.get("metrics", "a"))
    world = World(lambda held, random: Run(0.1, scores if (held.rollout, held.draw) == (3, 0) else good))
    world.worker()
    job = world.submit(4, **fields)
    world.finish()
    (row,) = job.lost
    assert (row.rollout, row.cause) == (3, Cause.ERROR) and word in row.text[row.uri_bytes :].decode()
    assert job.scores() == dict.fromkeys(range(8), 0)


def test_a_worker_cannot_take_or_stop_the_draws_of_another():
    world, job, honest = started(workers=1, shards=2)
    world.new_leader(load_after_s=1)
    liar, one = world.worker(name="liar"), honest.seats[0]
    liar.hear = lambda data: None
    held = HELD.struct.pack(job.token, one.rollout, one.draw, one.session, 0)
    frame = frame_of(world.scheduler.leader_id, 1.0, 1, 0, [(0, 1.0, Happened.SCORED, (0.0,))], slots=0)
    world.send(liar, frame, Hello(liar.info, held, {job.token: "another-job"}))
    world.step()
    world.run(0.5)
    assert world.scheduler.unknown_jobs() == {job.token: "another-job"}
    world.call("remove", job.token)
    assert world.scheduler.unknown_jobs() == {job.token: job.id}
    world.finish()
    assert job.scores() == dict.fromkeys(range(4), 1) and len(world.starts) == 4


@pytest.mark.parametrize(
    "held",
    [
        b"x",
        HELD.struct.pack(1, 0, 0, 0, MAX_SEATS),
        HELD.struct.pack(1, 0, 0, 0, 3) * 2,
        HELD.struct.pack(0, 0, 0, 0, 3),
    ],
)
def test_a_bad_hello_begins_no_session(held):
    world = World()
    worker, job = world.worker(), world.submit()
    worker.is_alive = False
    world.send(worker, frame_of(world.scheduler.leader_id, 1.0, 1, 0), Hello(worker.info, held, {1: "job"}))
    world.run(0.1)
    assert not job.rows and not world.scheduler.statuses(world.now) and not world.scheduler.unknown_jobs()


@pytest.mark.parametrize("seed", range(4))
def test_a_worker_that_sends_garbage_harms_no_other_job(seed):
    world, random = World(steady(0.3), seed), Random(seed)
    world.worker(team="a")
    vandal, job, _ = world.worker(team="b"), world.submit(40, owner="a"), world.submit(1000, owner="b")
    world.note_receipt, world.note_start, sent = lambda one: None, lambda one: None, world.send

    def garbled(worker, frame, hello):
        frame = bytearray(frame)
        for _ in range(random.randrange(3) * (worker is vandal)):
            frame[random.randrange(8, len(frame))] = random.choice([0, 1, 7, 127, 255])
        sent(worker, bytes(frame), hello)

    world.send, world.note_grant = garbled, lambda one: None
    world.finish(job)
    assert job.scores() == dict.fromkeys(range(80), 1) and not job.lost


@pytest.mark.parametrize("kind", [Happened.LOST + ALONG, Happened.FAILED + ALONG])
def test_a_draw_that_is_lost_for_a_cause_of_a_later_release_is_unaccounted(kind):
    world = World(steady(2))
    world.worker(form="list", slots=0)
    worker, job = world.worker(slots=1), world.submit(2)
    world.until(lambda: worker.running and not worker.news)
    send_instead(worker, [(0, 0.1, kind, (), b"", b"", max(Cause) + 1)])
    worker.seats[0].ended_at = world.now
    world.until(lambda: job.lost)
    assert [row.cause for row in job.lost] == [Cause.UNACCOUNTED]
