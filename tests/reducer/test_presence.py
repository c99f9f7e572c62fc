"""Whether a caller still waits, over real sockets."""

import asyncio
import contextlib
import ctypes
import math
import socket
import struct

import pytest
import uvloop

from clippool.client.transport.dial import hang_up
from clippool.model.errors import Unavailable
from clippool.server.presence import AwaitingHttp, has_hung_up
from clippool.wire.stream import ANY_ANSWER

pytestmark = pytest.mark.integration

SO_ATTACH_FILTER = 26
# Load TCP's flags, and drop the packet if it has FIN.
DROP_FIN = (0x30, 0, 0, 13), (0x45, 1, 0, 1), (0x06, 0, 0, 0xFFFF), (0x06, 0, 0, 0)
DROP_ALL, DROP_NONE = DROP_FIN[3:], DROP_FIN[2:3]


def connected():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return socket.create_connection(server.getsockname()), server.accept()[0]


def drop(near, steps):
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    near.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(steps), ctypes.addressof(program))
    )


def with_caller(scenario):
    """The caller's hang-up never arrives, as on a link that loses packets."""

    async def run():
        caller, near = connected()
        drop(near, DROP_FIN)
        transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, sock=near)
        with caller:
            await scenario(AwaitingHttp(transport), caller)
        transport.abort()

    return lambda: uvloop.run(run())


@with_caller
async def test_a_round_trip_finds_a_hang_up_that_is_still_on_its_way(presence, caller):
    caller.close()
    assert not has_hung_up(presence._transport)
    with pytest.raises(Unavailable, match="has gone"):
        await presence.confirm()


@with_caller
async def test_a_caller_who_waits_gets_only_the_start_of_any_answer(presence, caller):
    await AwaitingHttp(presence._transport, math.inf).confirm(is_thorough=False)
    for _ in ANY_ANSWER:
        await presence.confirm()
    with pytest.raises(Unavailable, match="other calls"):
        await presence.confirm()
    assert caller.recv(100) == b"HTTP/1."


@with_caller
async def test_a_brief_look_needs_no_second_round_trip_just_after_the_first(presence, caller):
    """Or a far caller's redo would lapse during each, while others redo the job."""
    with pytest.MonkeyPatch.context() as patch:
        for least_time_out_s, sent_bytes in (600, 1), (600, 1), (-1, 2):
            patch.setattr("clippool.server.presence.LEAST_TIME_OUT_S", least_time_out_s)
            await presence.confirm(is_thorough=False)
            assert presence.sent_bytes == sent_bytes


@pytest.mark.parametrize("has_fork", [False, True])
def test_what_the_sdk_could_not_deliver_before_it_hung_up_never_arrives(has_fork):
    async def run():
        caller, near = connected()
        transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, sock=caller)
        childs_copy = caller.dup() if has_fork else contextlib.nullcontext()
        drop(near, DROP_ALL)
        transport.write(b"a request")
        hang_up(transport)
        while caller.fileno() >= 0:
            await asyncio.sleep(0)
        drop(near, DROP_NONE)
        near.settimeout(2)  # TCP would have sent it again three times by then
        with childs_copy, near, contextlib.suppress(TimeoutError, ConnectionResetError):
            assert near.recv(100) == b""

    asyncio.run(run())


def test_a_caller_whose_acknowledgement_takes_seconds_still_waits():
    async def run():
        caller, near = connected()
        drop(near, DROP_ALL)
        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_connection(asyncio.Protocol, sock=near)
        loop.call_later(2.5, drop, near, DROP_NONE)
        with caller:
            await AwaitingHttp(transport).confirm()
            assert caller.recv(1) == b"H"
        transport.abort()

    asyncio.run(run())
