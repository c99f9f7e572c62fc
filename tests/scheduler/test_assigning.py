"""Tickets, and who holds a worker's parity pieces."""

from clippool.scheduler import tickets
from clippool.scheduler.workers.fleet import Fleet
from clippool.wire.work import Mailbox, WorkerInfo


def test_a_ticket_holds_for_one_assignment_only():
    assignment = (1, 2, 3, "w")
    ticket = tickets.sign("secret", *assignment)
    assert tickets.is_genuine("secret", ticket, *assignment)
    assert not tickets.is_genuine("another", ticket, *assignment)
    assert not tickets.is_genuine("secret", "é", *assignment)
    for other in [(9, 2, 3, "w"), (1, 9, 3, "w"), (1, 2, 9, "w"), (1, 2, 3, "x"), (1, -1, 3, "w")]:
        assert not tickets.is_genuine("secret", ticket, *other)


def test_a_ticket_from_before_a_redo_does_not_hold_after_it():
    before, after = (tickets.sign("secret", 1, 2, 3, "w", generation) for generation in (0, 1))
    assert tickets.is_genuine("secret", after, 1, 2, 3, "w", tickets.generation_of(after))
    assert not tickets.is_genuine("secret", f"{before}.1", 1, 2, 3, "w", 1)


def test_parity_peers_come_from_other_zones_first_and_never_include_one_that_left():
    fleet = Fleet()
    for name in "a1", "a2", "b1", "b2", "c1":
        info = WorkerInfo(name, "task", name[0], mailbox=Mailbox("127.0.0.1", 1, name))
        fleet.greet(fleet.named(name), info, 0)
    asker = fleet.named("a1").info
    assert [peer.cookie for peer in fleet.parity_peers(asker)] == ["b1", "c1", "a2", "b2"]
    fleet.leave(fleet.named("b1"), 0)
    assert [peer.cookie for peer in fleet.parity_peers(asker)] == ["b2", "c1", "a2"]
