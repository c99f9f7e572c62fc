"""A failure that comes after the close counts in a `from_job` as it would have before the close."""

import json
from functools import partial

import pytest

from clippool.model.tokens import Caller
from clippool.server import failures
from clippool.server.routing import Request
from tests.reducer.staging import run
from tests.reducer.test_single_rollouts import LOSS, Team, pairs


@pytest.mark.parametrize(
    ("first", "others", "is_late"),
    [
        ({}, {}, True),
        ({"lost": (LOSS,)}, {}, True),
        ({"attempt": 1}, {}, True),
        ({"lost": (LOSS,)}, {"lost": ()}, False),
        ({"lost": (LOSS,)}, {"attempt": 1}, False),
        ({"attempt": 1}, {"attempt": 1}, False),
    ],
)
def test_it_is_late_unless_every_rollout_of_its_shard_allows_for_it(first, others, is_late):
    async def fail(team):
        request = Request({"id": team.job}, {}, b'{"shard": 0, "error": "e"}', Caller(frozenset(["report"])))
        return json.loads((await team.ask(partial(failures.fail, request=request))).body).get("late", False)

    async def finish(team):
        await team.send(pairs([0])[:1], **first)
        await team.send(pairs([0])[1:], **others)
        await team.send(pairs([1]))
        return await team.result()

    async def story(world):
        await fail(early := await Team(world, "early").submit(shards=2))
        expected = await finish(early)
        await finish(team := await Team(world).submit(shards=2))
        assert await fail(team) == is_late
        after = await Team(world, "next").submit(shards=2, from_job="job")
        assert (await after.result()).redrawn == expected.redrawn

    run(story)
