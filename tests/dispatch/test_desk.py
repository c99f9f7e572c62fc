from collections import Counter

from clippool.dispatch import tickets
from clippool.dispatch.desk import ASK_AGAIN_S, FORGET_WORKER_S, Desk
from clippool.dispatch.messages import Bulletin, Mailbox, Take, WorkerInfo


def park(desk, name, task="t", zone="z", now=0):
    worker = WorkerInfo(name, task, zone, mailbox=Mailbox("127.0.0.1", 1, name))
    desk.greet(worker, now)
    return desk.park(Take(worker), now + 2)


def grant_all(desk, now=0):
    asks = desk.match(now)
    for _, job, waiter in asks:
        desk.settle(job, waiter, True, now)
    return Counter(job for _, job, _ in asks)


def test_jobs_get_equal_slots_whatever_their_size_or_lead():
    desk = Desk()
    desk.read(Bulletin("a", {"t": {"huge": 10**6, "tiny": 2}}), 0)
    desk.read(Bulletin("b", {"t": {"big": 2000}, "other": {"elsewhere": 5}}), 0)
    for index in range(20):
        park(desk, f"w{index}")
    assert grant_all(desk) == {"huge": 9, "big": 9, "tiny": 2}


def test_a_new_job_gets_the_next_free_slot():
    desk, jobs = Desk(), {f"job{index}": 2000 for index in range(200)}
    desk.read(Bulletin("a", {"t": dict(jobs)}), 0)
    for index in range(600):
        park(desk, f"w{index}")
    assert set(grant_all(desk).values()) == {3}
    desk.read(Bulletin("a", {"t": jobs | {"small": 1}}), 0)
    park(desk, "w5")
    assert grant_all(desk) == {"small": 1}


def test_one_slot_serves_jobs_in_turn():
    desk, served = Desk(), Counter()
    desk.read(Bulletin("a", {"t": {"x": 100, "y": 100, "z": 100}}), 0)
    for _ in range(9):
        park(desk, "w")
        served += grant_all(desk)
    assert served == {"x": 3, "y": 3, "z": 3}


def test_a_refused_worker_lets_others_ask_and_asks_again_later():
    desk = Desk()
    desk.read(Bulletin("a", {"t": {"x": 5}}), 0)
    refused = park(desk, "w1")
    assert desk.match(0) == [("a", "x", refused)]
    assert not desk.settle("x", refused, False, 0)
    other = park(desk, "w2")
    assert desk.match(0) == [("a", "x", other)]
    assert desk.match(ASK_AGAIN_S) == [("a", "x", refused)]


def test_a_leaving_worker_is_answered_and_gets_nothing():
    desk = Desk()
    desk.read(Bulletin("a", {"t": {"x": 5}}), 0)
    waiter = park(desk, "w")
    desk.leave(waiter.worker)
    assert (desk.match(0), desk.pop_expired(0), desk.census(0)) == ([], [waiter], {})


def test_a_known_name_with_another_task_or_more_slots_calls_for_a_new_census():
    desk = Desk()
    first, other_task, grown = (
        WorkerInfo("w", "t", "z"),
        WorkerInfo("w", "u", "z"),
        WorkerInfo("w", "u", "z", 4),
    )
    greeted = [desk.greet(worker, 0) for worker in (first, first, other_task, first, grown, grown)]
    assert greeted == [True, False, True, False, True, False]
    assert {task: census.slots for task, census in desk.census(0).items()} == {"t": 1, "u": 4}


def test_the_fleet_is_the_sum_of_the_live_desks():
    here, there = Desk(), Desk()
    park(here, "w1"), park(there, "w2"), park(there, "w3")
    here.read(Bulletin("here", {}, here.census(0)), 0)
    here.read(Bulletin("there", {}, there.census(0)), 0)
    assert here.fleet("t").workers == 3
    here.census(FORGET_WORKER_S + 1)
    assert here.fleet("t").workers == 0
    assert not here.knows_workers


def test_mates_come_from_other_zones_first():
    desk = Desk()
    waiters = [park(desk, name, zone=name[0]) for name in ("a1", "a2", "b1", "b2", "c1")]
    assert [mate.name for mate in desk.mates(waiters[0].worker)] == ["b1", "c1", "a2", "b2"]


def test_a_ticket_holds_for_one_assignment_only():
    assignment = (1, 2, 3, "w")
    ticket = tickets.sign("secret", *assignment)
    assert tickets.is_genuine("secret", ticket, *assignment)
    assert not tickets.is_genuine("another", ticket, *assignment)
    assert not tickets.is_genuine("secret", "é", *assignment)
    for other in [(9, 2, 3, "w"), (1, 9, 3, "w"), (1, 2, 9, "w"), (1, 2, 3, "x"), (1, -1, 3, "w")]:
        assert not tickets.is_genuine("secret", ticket, *other)
