"""Seeded programs mix all kinds of items with outages, refusals, children, kills and both kinds of spool.

Each item has a shard of its own. It must end up saved, refused to its caller, or in a spool.
"""

import json

import pytest

from clippool.model.report import Refusal
from clippool.wire.rollouts import unpack
from clippool.wire.stream import Answer, Call, Records, Rollouts, Saved
from tests.client.fake_node import FakeNode, on_fakes, problem, rows_in
from tests.client.test_all_accounted import HELPERS
from tests.client.test_default_spool import resend
from tests.client.test_every_report_ends import START
from tests.client.test_reporter import run_python

pytestmark = pytest.mark.integration

PROGRAM = """
import json, random
rng, folder = random.Random(int(sys.argv[2])), sys.argv[3] or None
reporter, taken, raised = client.reporter(spool=folder), 0, []
def tell(event, **facts):
    client.call("POST", f"/{event}", json.dumps(facts | {"taken": taken, "raised": raised}).encode())
def send(shards):
    for shard in shards:
        rng.choice([
            lambda: reporter.report_scores("j", shard, [1, 0]),
            lambda: reporter.report_rollout("j", shard, 0, 1, rng.choice([None, "logs/0"])),
            lambda: reporter.fail("j", shard, "why"),
        ])()
def child(shards, is_mute, pause_s):
    is_mute and mute()
    send(shards)
    time.sleep(pause_s)
    os.kill(os.getpid(), signal.SIGKILL)
def flush(call):
    unsent = []
    try:
        call(rng.choice([0, 0.05, 0.5]))
    except clippool.Undelivered as error:
        raised.extend(one.shard for one in error.refused)
        unsent = [one.shard for one in error.unsent]
    tell("flushed", unsent=unsent)
for _ in range(25):
    step, shards = rng.choice(["send", "send", "child", "child", "outage", "flush"]), range(taken, taken + 4)
    if step == "send":
        send(shards)
    elif step == "child":
        (one := forking.Process(target=child, args=(shards, rng.random() < 0.3, rng.random() / 50))).start()
        one.join()
    else:
        tell("outage") if step == "outage" else flush(reporter.flush)
        continue
    taken = shards.stop
if is_closed := rng.random() < 0.5:
    flush(reporter.close)
tell("ended", is_closed=is_closed)
os.kill(os.getpid(), signal.SIGKILL)
"""


class Cluster:
    """Refuses every seventh shard, and notes what each flush has failed to account for."""

    def __init__(self, node):
        self.node, node.answer = node, self.answer
        self.saved, self.refused, self.hidden = set(), set(), set()
        self.is_out = self.takes_all = False
        self.ended = None

    def verdict(self, shard):
        if self.is_out:
            return "unavailable"
        is_refused = shard % 7 == 3 and not self.takes_all
        (self.refused if is_refused else self.saved).add(shard)
        return "invalid" if is_refused else None

    def answer(self, request):
        if isinstance(request, Records):
            is_single = isinstance(request, Rollouts)
            shards = (
                [one.shard for one in unpack(request, str)]
                if is_single
                else [one[1] for one in rows_in(request)]
            )
            codes = enumerate(map(self.verdict, shards))
            return Saved(request.id, [Refusal(at, code, "no") for at, code in codes if code])
        if not isinstance(request, Call):
            return FakeNode.answer(self.node, request)
        body = json.loads(request.body)
        if request.target == "/outage":
            self.is_out = not self.is_out
        elif request.target == "/flushed":
            self.hidden |= set(range(body["taken"])).difference(self.saved, body["raised"], body["unsent"])
        elif request.target == "/ended":
            self.ended = body
        elif code := self.verdict(body["shard"]):
            return Answer(request.id, *((422, problem(code, "no")) if code == "invalid" else (500, b"")))
        return Answer(request.id, 202, b"{}")


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("seed", range(8))
@on_fakes(1)
async def test_every_item_is_saved_or_refused_or_still_in_a_spool(nodes, tmp_path, spools, seed, is_named):
    cluster = Cluster(node := nodes[0])
    done = await run_python(START + HELPERS + PROGRAM, node.url, seed, tmp_path if is_named else "")
    assert cluster.ended and not cluster.hidden, done.stderr
    cluster.is_out, cluster.takes_all = False, True
    for folder in [tmp_path] if is_named else list(spools.iterdir()):
        sent = await resend(node, folder)
        assert sent.returncode == 0, sent.stderr
    # A named spool keeps refused items too. A program that is killed has only logged its last refusals.
    heard = () if is_named else cluster.ended["raised"] if cluster.ended["is_closed"] else cluster.refused
    assert cluster.saved.union(heard) == set(range(cluster.ended["taken"]))
    left = {path.suffix for path in (tmp_path if is_named else spools).iterdir()}
    assert left <= {".new"}  # a kill may come while a file is being made
