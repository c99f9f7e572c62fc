"""The SDK marks a submit's try only while every earlier try of that id has had its answer."""

import asyncio

import pytest

from tests.client.fake_node import on_fakes, until
from tests.client.test_failover import client_of

pytestmark = pytest.mark.integration


@pytest.mark.parametrize(("status", "is_marked"), [(429, True), (503, False)])
@on_fakes(1)
async def test_a_repeat_is_marked_after_a_429_but_not_after_a_503(nodes, status, is_marked):
    (node,) = nodes
    node.status, node.retry_after_s = status, 0.01
    async with client_of(nodes) as client:
        call = asyncio.create_task(client.call("PUT", "/"))
        await until(lambda: len(node.calls) > 1)
        node.status = 200
        await call
    assert [one.is_first for one in node.calls[:2]] == [True, is_marked]


@on_fakes(1)
async def test_a_call_that_gave_up_leaves_the_next_call_for_its_id_unmarked(nodes):
    (node,) = nodes
    node.hold = True
    async with client_of(nodes) as client:
        call = asyncio.create_task(client.call("PUT", "/"))
        await until(lambda: node.calls)
        call.cancel()
        node.hold = False
        await client.call("PUT", "/")
    assert node.calls[0].is_first and not any(one.is_first for one in node.calls[1:])
