"""A cut-off worker's frames, on their way through its peers."""

import asyncio
from contextlib import closing
from itertools import pairwise
from random import Random
from unittest.mock import Mock

import msgspec
import pytest

from clippool.dispatch import relayed
from clippool.dispatch.pieces import FORGET_S, Pieces
from clippool.model.errors import Invalid
from clippool.model.tokens import NamedToken, digest
from clippool.wire.fleet import FRAME, Hello
from clippool.wire.gate import Kind
from clippool.wire.parity import ANY_LEADER, SHARE_BYTES, Asker, Group, Ticket
from clippool.wire.work import Mailbox
from clippool.worker.parity_peers import FIRST_REGROUP_S, REGROUP_S, ParityPeers, pieces_of
from tests.fleet.scenarios import scenario, until
from tests.fleet.test_gate import Node, connected
from tests.scheduler.agents import FORMS, TASK, Agents
from tests.scheduler.world import World

GROUP = Group(Ticket("00", "nonce"), "key", [])
encode = msgspec.msgpack.encode


def nested(*fields):
    """An array with one more field than its struct, which is too deep to skip."""
    return encode([*fields, 0])[:-1] + b"\x91" * 20_000 + b"\x00"


def frame_of(size, leader=ANY_LEADER):
    return leader.to_bytes(8, "little") + Random(size).randbytes(size)


def decoded(pieces, key="key"):
    decoder = Pieces(gate := Mock())
    for piece in pieces:
        decoder.add(relayed.Carried("t", (None, "", "00"), key, piece), 7, 0)
    decoder.tidy(FORGET_S + 1)
    assert gate.open.call_count == gate.close.call_count
    return [call.args[1] for call in gate.take.call_args_list]


@pytest.mark.parametrize("size", [10, 7 * SHARE_BYTES])
def test_a_frame_of_any_size_goes_in_datagrams_and_needs_only_k_peers(size):
    stripes = list(pieces_of(frame_of(size), 0, GROUP, 2, 3))
    assert all(len(encode(piece)) < 2**15 for own in stripes for piece in own)
    for peers in (0, 1), (3, 1), (2, 0, 3):
        assert decoded(own[peer] for peer in peers for own in stripes) == [frame_of(size, leader=7)]
    assert not decoded(own[0] for own in stripes)


def test_no_peer_can_forge_a_frame_or_mix_two():
    one, other = (
        [piece for own in pieces_of(frame_of(3 * SHARE_BYTES + at), at, GROUP, 2, 1) for piece in own]
        for at in range(2)
    )
    swapped = [msgspec.structs.replace(piece, stripe=1 - piece.stripe) for piece in one]
    garbled = [msgspec.structs.replace(piece, body=piece.body[::-1]) for piece in one]
    assert not (
        decoded(one, "another") or decoded(swapped) or decoded(garbled) or decoded(one[:2] + other[2:])
    )
    assert len(decoded(garbled + one)) == 1


@pytest.mark.parametrize(
    "message", [b"\x81\xa1\xff", encode([0, 0, 1, b"not deflated"]), b"", nested(0, 0, 1, b"")], ids=len
)
def test_what_a_worker_signed_and_is_no_frame_is_dropped(message, monkeypatch):
    monkeypatch.setattr("clippool.worker.parity_peers._encode", lambda _: message)
    assert not decoded(next(pieces_of(frame_of(1), 0, GROUP, 2, 1)))


def test_a_datagram_that_cannot_be_read_is_dropped():
    peers = ParityPeers()
    for data in b"", b"\x93\xa1\xff", b"\x93\xa1c\xa1t" + nested(["00", "n"], 1, 1, 0, b""):
        assert peers.datagram_received(data, None) is None


@pytest.mark.integration
@pytest.mark.parametrize("kind", [Kind.ASK_PEERS, Kind.PIECE])
@scenario
async def test_a_packet_that_cannot_be_read_is_refused(kind):
    link = await connected((await Node().start()).url)
    link.tasks[0].send(nested("w", "z") if kind == Kind.ASK_PEERS else b"\xc1", kind)
    with pytest.raises(Invalid, match="parity"):
        await link.running


def times_asked(code, peers_at):
    peers, channel, times = ParityPeers(), Mock(task="t"), []
    peers.serve(channel, "w", "z")

    def answer(*_):
        times.append(now)
        channel.on_group(encode(Group(GROUP.ticket, "key", [Mailbox("h", 1, "c")] * peers_at(now))))

    channel.send = answer
    for now in (step / 8 for step in range(240)):
        peers.regroup("t", code, now)
    return [later - earlier for earlier, later in pairwise(times)]


def test_a_full_group_is_refreshed_slowly():
    assert set(times_asked((4, 2), lambda _: 5)) == {REGROUP_S}


def test_a_fleet_smaller_than_the_group_is_asked_for_ever_less_often():
    assert times_asked((4, 2), lambda _: 2)[:7] == [0.25, 0.5, 1, 2, 4, REGROUP_S, REGROUP_S]


def test_a_growing_fleet_is_followed_closely():
    gaps_s = times_asked((8, 2), lambda now: min(9, 1 + int(now / FIRST_REGROUP_S)))
    assert set(gaps_s[:8]) == {FIRST_REGROUP_S} and set(gaps_s[8:]) == {REGROUP_S}


def test_peers_come_from_other_zones_first_and_never_include_one_that_left():
    world = World()
    names = "a1", "a2", "b1", "b2", "c1"
    workers = [world.worker(1, name, zone=name[0], mailbox=Mailbox("127.0.0.1", 1, name)) for name in names]
    world.run(0.2)
    zones = "".join(peer.cookie[0] for peer in world.scheduler.peers_of(Asker("a1", "a")))
    assert zones in ("bcab", "cbab")
    workers[2].leave(), world.run(0.1)
    assert sorted(peer.cookie for peer in world.scheduler.peers_of(Asker("a1", "a"))) == ["a2", "b2", "c1"]


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("moves", [False, True])
def test_whole_frames_keep_a_cut_off_workers_draws_and_bring_their_scores_to_any_leader(form, moves):
    world = Agents([1], form, lambda *_: (1.0, 8), turn_s=0.1)
    job, worker = world.submit(2, 2, redundancy="parity:2+1"), world.workers[0]
    world.run(1)
    assert worker.machine.parity(TASK) == (2, 1)
    worker.is_cut_off = True
    world.join(1)
    for at in range(40):
        world.run(0.5)
        if moves and at in (10, 25):
            world.new_leader()
        worker.feed(lambda _now: None)
        frame = worker.machine.whole_frame(TASK, world.now)
        hello = msgspec.msgpack.decode(frame[-FRAME.struct.unpack_from(frame)[7] :], type=Hello)
        world.inbox.append((2**40, world.scheduler.leader_id.to_bytes(8, "little") + frame[8:], hello))
    assert sum(job.runners[row.runner].name == "w0" for row in job.counted().values()) == 2
    worker.is_cut_off = False
    world.finish()
    assert not job.lost and world.until(lambda: worker.machine.parity(TASK) is None) < 5


@pytest.mark.integration
@pytest.mark.parametrize("is_revoked", [False, True])
@scenario
async def test_a_piece_has_its_own_workers_team_and_counts_only_while_that_token_works(is_revoked):
    node, letters = await Node().start(), []
    node.send = lambda _, data: letters.append(relayed.decode(data))
    links = [await connected(node.url, token=token) for token in ("named", "good")]
    with (
        closing(await ParityPeers.listen("127.0.0.1")) as own,
        closing(await ParityPeers.listen("127.0.0.1")) as peer,
    ):
        for peers, link in zip((own, peer), links, strict=True):
            peers.serve(link.tasks[0].send.__self__, "w", "z")
        own.regroup("t", (2, 1), 0)
        await until(lambda: letters)
        stranger = msgspec.structs.replace(peer.mailbox, cookie="wrong")
        node.gate.on_peers(relayed.Peers(letters.pop().link, [peer.mailbox, stranger]))
        await until(lambda: own._tasks["t"].group)
        if is_revoked:
            node.auth.set_named({"lab": NamedToken(digest("another"), ["report"], "", ("red",))})
        own.share("t", (2, 3), lambda: frame_of(10), 0)
        await asyncio.sleep(0)
        if is_revoked:  # the peer's own packet comes after the pieces
            piece = next(pieces_of(frame_of(10), 0, own._tasks["t"].group, 2, 3))[0]
            links[1].tasks[0].send(encode(piece), Kind.PIECE)
            peer.regroup("t", (2, 1), 0)
        await until(lambda: len(letters) == 2 - is_revoked)
    carried = [one for one in letters if isinstance(one, relayed.Carried)]
    assert [one.stamp[:2] for one in carried] == [("red", "lab")] * (0 if is_revoked else 2)
    assert is_revoked or decoded([one.piece for one in carried], carried[0].key) == [frame_of(10, leader=7)]
