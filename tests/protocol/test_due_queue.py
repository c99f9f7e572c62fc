from clippool.protocol.consensus.due_queue import DueQueue


def test_owners_take_turns_and_so_do_each_owners_tasks():
    queue = DueQueue()
    for key in range(100):
        queue.add(key, "team", "sweep", 0)
    queue.add(100, "team", "other", 0)
    queue.add(101, "rival", "sweep", 0)
    queue.add(102, "rival", "sweep", 0)
    assert [queue.pop() for _ in range(103)] == [0, 101, 100, 102, *range(1, 100)]
    assert not queue
