"""Numbers that JSON lacks, names with several addresses, and answers that are slow to arrive."""

import asyncio
import math
import re
import socket
from contextlib import ExitStack

import numpy as np
import pytest

import clippool
from clippool.cli.waiting import wait_for
from clippool.client.api import aio
from clippool.client.transport.channel import Channel
from clippool.wire import hosts

pytestmark = pytest.mark.integration


@pytest.mark.parametrize(
    ("fields", "field"),
    [
        ({"params": {"budget": math.inf}}, "params.budget"),
        ({"params": {"grid": [{"at": np.array([1, np.nan], "f4")}]}}, "params.grid[0].at[1]"),
        ({"params": {"ends": {-math.inf}}}, "params.ends[0]"),
        ({"score_on_error": np.float64("nan")}, "score_on_error"),
    ],
)
def test_a_number_that_json_lacks_is_refused_by_name(client, name, fields, field):
    with pytest.raises(clippool.Invalid, match=re.escape(f"{field} must be a finite number")):
        client.submit(name, shards=1, deadline_s=60, task="agent:run", **fields)


def test_an_infinite_quota_is_not_taken_for_none(client):
    with pytest.raises(clippool.Invalid, match="open_jobs must be a finite number"):
        client.set_quota("nobody", open_jobs=math.inf)


@pytest.mark.parametrize("is_first_off", [False, True])
def test_connections_to_a_name_take_turns_among_the_addresses_that_answer(monkeypatch, name, is_first_off):
    async def look_up(_):
        return addresses

    async def reached():
        async with asyncio.timeout(30):
            _, writer = await hosts.connect(asyncio.open_connection, name, port, None)
        writer.close()
        return writer.get_extra_info("peername")[0]

    addresses, port = ["127.0.0.2", "127.0.0.3", "127.0.0.4"], 0
    monkeypatch.setattr(hosts, "_addresses", look_up)
    monkeypatch.setattr(hosts, "NEXT_ADDRESS_S", 5)  # so that a busy machine passes over no sound address
    with ExitStack() as stack:
        for address in addresses:
            backlog = 0 if is_first_off and not port else 9
            port = stack.enter_context(socket.create_server((address, port), backlog=backlog)).getsockname()[
                1
            ]
        if is_first_off:  # with its queue full, it drops what comes
            stack.enter_context(socket.create_connection((addresses[0], port)))
        assert {asyncio.run(reached()) for _ in range(6)} == set(addresses[is_first_off:])


def test_the_commands_wait_for_an_answer_that_is_slow_to_arrive(client, name, monkeypatch, capsys):
    def slowly(channel, link, answer):
        if getattr(answer, "body", None):
            asyncio.get_running_loop().call_later(0.5, take, channel, link, answer)
        else:
            take(channel, link, answer)

    (job := client.submit(name, shards=1, deadline_s=60)).cancel()
    take = Channel.link_answered
    monkeypatch.setattr(Channel, "link_answered", slowly)
    monkeypatch.setattr(aio, "LAST_ANSWER_S", 0.1)
    assert (wait_for(job, 30).status, capsys.readouterr().err) == ("cancelled", "")
