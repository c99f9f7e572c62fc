"""A worker's link and a gate, over real sockets. The leader only echoes."""

import asyncio
import socket
import time
from unittest.mock import Mock

import msgspec
import pytest

from clippool.client import fleet_link
from clippool.client.fleet_link import FleetLink
from clippool.client.transport.address import Access
from clippool.dispatch import relayed, turns
from clippool.dispatch.gate import Gate
from clippool.dispatch.places import Places
from clippool.model.errors import Forbidden, Malformed, TooLarge, Unauthorized
from clippool.model.tokens import NamedToken, digest
from clippool.server import fleet, tunnels
from clippool.server.auth import Auth
from clippool.server.fleet import FleetPort
from clippool.server.http import Http
from clippool.server.opening import ClientPort
from clippool.server.polling import Poller
from clippool.server.routing import Router
from clippool.wire.fleet import EVENT, FRAME, MAX_FRAME_BYTES, Happened, Hello
from clippool.wire.gate import PATH, Kind, Piece, packet
from clippool.wire.work import WorkerInfo
from tests.fleet.scenarios import scenario, until

pytestmark = pytest.mark.integration
both_ways = pytest.mark.parametrize("upgrades", [True, False], ids=["upgraded", "tunnel"])


def frame(body=b"", hello=None):
    packed = msgspec.msgpack.encode(Hello(hello)) if hello else b""
    return FRAME.struct.pack(0, 0, 0, 0, 0, 0, len(body), len(packed), 1, False) + body + packed


class Node:
    """It is also its gate's port, and the keeper of its credentials."""

    def __init__(self, number=1, upgrades=True):
        self.places, self.sent, self.admitted = Places(["a"], 0), [], asyncio.Event()
        self.admitted.set()
        self.auth = Auth({"good": ["report"], "reader": ["read"]}, now=lambda: 0)
        self.auth.set_named({"lab": NamedToken(digest("named"), ["report"], "", ("red",))})
        self.auth.confirm(0)
        self.router, self.gate = Router(self.auth), Gate(self, self, number)
        self.fleet = FleetPort(self.gate, self.router)
        self.reducer = Mock(**{"peers.name": f"n{number}/0"})
        self.router.add(tunnels.routes(self.reducer, self.fleet))
        self.port = ClientPort(
            Mock(),
            self.router,
            Http(self.router, lambda: 0, lambda *_: False).protocol,
            Poller(),
            None,
            self.fleet if upgrades else None,
        )
        self.spawn, self.wall_s = asyncio.ensure_future, time.time

    async def start(self):
        self.server = await asyncio.get_running_loop().create_server(self.port, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        return self

    def is_shared(self, token):
        return not token

    async def admit(self, token, team, name):
        await self.admitted.wait()
        if name == "alias":
            raise Forbidden("the token lab is that of a banned worker")

    def send(self, reducer, data):
        self.sent.append((reducer, frames := relayed.decode(data)))
        self.gate.on_answers(relayed.Answers(list(zip(frames.links, frames.frames, strict=True))))

    def move(self, *reducers):
        self.places = Places(reducers, 0)
        self.gate.on_moved()


class Task:
    def __init__(self, link, name):
        self.answers, self.resets = [], []
        self.send = link.channel(name, self.answers.append, lambda: self.resets.append(None)).send


def start_worker(*urls, token="good", tasks=("t",)):
    """It calls the nodes in the order given."""
    access = Access(urls, token, None)
    addresses = sorted(access.addresses(), key=lambda address: urls.index(address.url))
    link = FleetLink(Mock(addresses=lambda: addresses))
    link.tasks = [Task(link, name) for name in tasks]
    link.running = asyncio.create_task(link.run())
    return link


async def connected(*urls, **options):
    link = start_worker(*urls, **options)
    await until(lambda: link.tasks[0].resets)
    return link


@both_ways
@scenario
async def test_each_task_of_each_worker_gets_its_own_answers_in_order(upgrades):
    node = await Node(upgrades=upgrades).start()
    links = [await connected(node.url, tasks=("t", "u")) for _ in range(3)]
    tasks, sizes = [task for link in links for task in link.tasks], [1, 100_000, 0, 3_000_000, 7]
    for size in sizes:
        for number, task in enumerate(tasks):
            task.send(frame(bytes([number]) * size))
    await until(lambda: all(len(task.answers) == len(sizes) for task in tasks))
    for number, task in enumerate(tasks):
        assert task.answers == [frame(bytes([number]) * size) for size in sizes]
    assert len({(frames.task, link) for _, frames in node.sent for link in frames.links}) == 6


@both_ways
@scenario
async def test_a_backlog_of_frames_waits_for_its_connection_to_drain(upgrades, monkeypatch):
    monkeypatch.setattr(fleet, "BYTES_PER_S", 2**30)
    node = await Node(upgrades=upgrades).start()
    node.send = lambda _, data: node.sent.extend(relayed.decode(data).frames)
    link = await connected(node.url)
    for _ in range(10):
        link.tasks[0].send(frame(bytes(4 * 2**20)))
    assert link.is_clogged
    await until(lambda: len(node.sent) == 10 or len(link.tasks[0].resets) > 1)
    assert len(node.sent) == 10 and not link.is_clogged


@both_ways
@scenario
async def test_a_gate_sheds_each_worker_once_so_one_that_knows_no_other_stays(upgrades):
    busy, other = await Node(1, upgrades).start(), await Node(2, upgrades).start()
    links = {"moves": await connected(busy.url, other.url), "stays": await connected(busy.url)}

    async def greet(resets):
        for name, link in links.items():
            await until(lambda link=link: len(link.tasks[0].resets) == resets)
            link.tasks[0].send(frame(hello=WorkerInfo(name, "t", "z")))
            await until(lambda link=link: len(link.tasks[0].answers) == resets)

    await greet(1)
    busy.gate.shed()
    await greet(2)
    busy.gate.shed()
    assert [link.run for link in busy.gate._links.values()] == [("stays", None)]
    assert [link.run for link in other.gate._links.values()] == [("moves", None)]
    assert not any(link.worker.connection.transport.is_closing() for link in busy.gate._links.values())


@both_ways
@scenario
async def test_the_end_of_an_awaited_draw_does_not_wait_for_a_turn(upgrades, monkeypatch):
    def telling(seat, kind):
        return FRAME.struct.pack(0, 0, 0, 0, 1, 0, 0, 0, 1, False) + EVENT.struct.pack(
            seat, *[0] * 5, kind, 0
        )

    monkeypatch.setattr(turns, "wait_s", lambda *_: 1000)
    node = await Node(upgrades=upgrades).start()
    (task := (await connected(node.url)).tasks[0]).send(frame())
    await until(lambda: task.answers)
    ((number, link),) = node.gate._links.items()
    node.gate.on_answers(relayed.Answers([], awaited=[(number, 7)]))
    told = [telling(7, Happened.STARTED), telling(6, Happened.SCORED), telling(7, Happened.SCORED)]
    for one in told:
        task.send(one)
    await until(lambda: len(task.answers) == 4)
    assert [(one.frames, one.ends_a_job) for _, one in node.sent[1:]] == [(told, True)]
    assert not link.awaited and not link.worker.connection._urgent


@scenario
async def test_a_turns_frames_go_in_one_message():
    node = await Node().start()
    tasks = [(await connected(node.url)).tasks[0] for _ in range(20)]
    for task in tasks:
        task.send(frame())
    await until(lambda: all(task.answers for task in tasks))
    assert len(node.sent) <= 2


@scenario
async def test_a_hello_gets_its_tokens_team_whatever_it_claims_and_later_frames_wait_for_it():
    node = await Node().start()
    node.admitted.clear()
    (task,) = (await connected(node.url, token="named")).tasks
    sent = [frame(hello=WorkerInfo("w", "t", "z", team="blue", token="admin")), frame(b"next")]
    for one in sent:
        task.send(one)
    await until(lambda: any(len(link.held or ()) == 2 for link in node.gate._links.values()))
    node.admitted.set()
    await until(lambda: task.answers == sent)
    worker = node.sent[0][1].hellos[0].worker
    assert (worker.name, worker.team, worker.token) == ("w", "red", "lab") and worker.token_id


@pytest.mark.parametrize(
    ("token", "error", "words"),
    [
        ("wrong", Unauthorized, "refused the token"),
        ("reader", Forbidden, "role report"),
    ],
)
@scenario
async def test_a_refused_connection_ends_the_link_with_the_cause(token, error, words):
    with pytest.raises(error, match=words):
        await start_worker((await Node().start()).url, token=token).running


@pytest.mark.parametrize(
    ("bad", "error", "words"),
    [
        (lambda: b"short", Malformed, "at least"),
        (lambda: frame(hello=WorkerInfo("w", "t", "z"))[:-1], Malformed, "shorter than"),
        (lambda: frame(hello=WorkerInfo("", "t", "z")), Malformed, "name"),
        (lambda: frame(hello=WorkerInfo("w", "other", "z")), Malformed, "channel of t"),
        (lambda: frame(hello=WorkerInfo("alias", "t", "z")), Forbidden, "banned"),
        (lambda: frame(bytes(MAX_FRAME_BYTES)), TooLarge, "at most"),
    ],
)
@both_ways
@scenario
async def test_a_bad_frame_is_refused_and_reaches_no_leader(bad, error, words, upgrades):
    node = await Node(upgrades=upgrades).start()
    link = await connected(node.url, token="named")
    link.tasks[0].send(bad())
    with pytest.raises(error, match=words):
        await link.running
    assert not node.sent and not node.gate._links and not node.router.arriving.held_bytes


@both_ways
@scenario
async def test_revoking_a_token_ends_its_open_connections(upgrades):
    node = await Node(upgrades=upgrades).start()
    link = await connected(node.url, token="named")
    node.auth.set_named({})
    link.tasks[0].send(frame())
    with pytest.raises(Unauthorized):
        await link.running
    assert not node.sent


@scenario
async def test_workers_hear_only_of_their_own_leaders_move():
    node = await Node().start()
    after = Places(["a", "b"], 0)
    stays, moves = (next(f"t{n}" for n in range(99) if after.owner_of(f"t{n}") == one) for one in "ab")
    staying, moving = (await connected(node.url, tasks=(stays, moves))).tasks
    moving.send(frame())
    await until(lambda: moving.answers)
    node.move("a", "b")
    await until(lambda: len(moving.resets) == 2)
    moving.send(frame())
    await until(lambda: len(moving.answers) == 2)
    assert [to for to, _ in node.sent] == ["a", "b"] and len(staying.resets) == 1


def cut_off(node):
    node.move()


def stop(node):
    node.router.is_closing = True


def hang_up(node):
    for link in list(node.gate._links.values()):
        link.worker.connection.transport.abort()


def fall_silent(node):
    for link in node.gate._links.values():
        link.worker.connection.write = lambda data: None


@pytest.mark.parametrize("fault", [cut_off, stop, hang_up, fall_silent])
@scenario
async def test_a_worker_leaves_a_gate_that_fails_it(fault):
    first, second = await Node(1).start(), await Node(2).start()
    with socket.create_server(("127.0.0.1", 0)) as paused:  # it accepts, and never answers
        (task,) = (
            await connected(first.url, f"http://127.0.0.1:{paused.getsockname()[1]}", second.url)
        ).tasks
        await until(lambda: first.gate._links)
        fault(first)
        task.send(frame())
        await until(lambda: len(task.resets) == 2)
    task.send(frame(b"again"))
    await until(lambda: second.sent and frame(b"again") in task.answers)


@scenario
async def test_a_worker_stays_with_a_late_gate_that_answers_before_another():
    node = await Node().start()
    with socket.create_server(("127.0.0.1", 0)) as paused:
        link = await connected(node.url, f"http://127.0.0.1:{paused.getsockname()[1]}")
        (task,), (gates_end,) = link.tasks, (await until(lambda: node.gate._links)).values()
        connection, late = gates_end.worker.connection, []
        connection.write = late.append
        task.send(frame())
        await until(lambda: link.problem)
        del connection.write
        connection.write(b"".join(late))
        await until(lambda: not link.problem)
    assert task.answers == [frame()] and len(task.resets) == 1


@scenario
async def test_a_flood_is_slowed_and_loses_nothing(monkeypatch):
    monkeypatch.setattr(fleet_link, "PING_AFTER_S", 60)
    monkeypatch.setattr(fleet, "BURST_S", 0.01)
    node, loop = await Node().start(), asyncio.get_running_loop()
    (task,) = (await connected(node.url)).tasks
    began_at = loop.time()
    for count in range(100, 501, 100):
        for _ in range(100):
            task.send(frame())
        await until(lambda count=count: len(task.answers) == count)
    assert loop.time() - began_at > 350 * fleet.PACKET_BYTES / fleet.BYTES_PER_S


@scenario
async def test_a_worker_that_reads_no_answers_is_dropped():
    node = await Node().start()
    link = await connected(node.url)
    (number,) = await until(lambda: node.gate._links)
    link._connection.transport.pause_reading()
    for _ in range(2 * fleet.MAX_UNREAD_BYTES // 2**20):
        node.gate.on_answers(relayed.Answers([(number, bytes(2**20))]))
    assert not node.gate._links and not node.router.unread.held_bytes


@both_ways
@scenario
async def test_the_last_frame_before_a_close_is_delivered(upgrades):
    node = await Node(upgrades=upgrades).start()
    link = await connected(node.url)
    link.tasks[0].send(frame(b"first"))
    await until(lambda: node.sent)
    link.tasks[0].send(frame(b"leaving"))
    link.close()
    await link.running
    await until(lambda: [frame(b"leaving")] in [sent.frames for _, sent in node.sent])
    if upgrades:  # a tunnel has no socket of its own to close
        await until(lambda: node.sent[-1][1].closed == node.sent[0][1].links)


async def post(node, token, *piece):
    answer = await node.router.serve(digest(token), "POST", PATH, msgspec.msgpack.encode(Piece(*piece)))
    return msgspec.msgpack.decode(answer.body, type=Piece) if answer.status == 200 else answer.status


@scenario
async def test_a_tunnel_is_reached_through_any_reducer_but_only_with_its_own_token_and_in_order():
    home, other = Node(1), Node(2)
    (_, on_passed), _ = home.reducer.peers.handle_extension.call_args
    other.reducer.peers.call_extension = lambda _to, _name, body, _timeout_s: on_passed(body)
    opened, ping = await post(home, "good"), packet(Kind.PING)
    assert await post(other, "named", opened.home, opened.id, 0, ping) == 503
    await post(other, "good", opened.home, opened.id, 0, ping)
    assert (await post(other, "good", opened.home, opened.id, 0)).data == packet(Kind.PONG)
    assert await post(other, "good", opened.home, opened.id, 0, ping) == 503  # a proxy has repeated it
    assert await post(home, "good", opened.home, opened.id, len(ping), ping) == 503


@scenario
async def test_a_bug_in_a_callback_ends_the_link():
    link = await connected((await Node().start()).url)
    link.channel("u", lambda answer: 1 / 0, lambda: None).send(frame())
    with pytest.raises(ZeroDivisionError):
        await link.running
