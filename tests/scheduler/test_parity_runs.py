"""A generator whose worker is heard only through its peers."""

import msgspec

from clippool.wire.fleet import FRAME, Hello
from tests.scheduler.agents import TASK, Agents


def test_a_shard_whose_grant_never_reached_a_cut_off_generator_moves_to_another_worker():
    world = Agents([2], "generator", lambda *_: (1.0, 0.05), turn_s=0.05)
    job, worker = world.submit(40, 2, redundancy="parity:2+1"), world.workers[0]
    world.run(0.6)
    worker.hear = lambda _: None  # for a moment its frames still get through, but no answer does
    world.run(0.5)
    worker.is_cut_off = True
    world.join(2)
    for _ in range(80):
        world.run(0.5)
        worker.feed(lambda _now: None)
        frame = worker.machine.whole_frame(TASK, world.now)
        hello = msgspec.msgpack.decode(frame[-FRAME.struct.unpack_from(frame)[7] :], type=Hello)
        world.inbox.append((2**40, world.scheduler.leader_id.to_bytes(8, "little") + frame[8:], hello))
    assert len(job.counted()) == job.size
