"""Replicas of release 0.4 check no owner. While any may run, no other replica does, so all vote alike."""

import math

import pytest
from msgspec.structs import replace

from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.model.tokens import team_key
from tests.reducer.staging import run


@pytest.mark.parametrize(("known_format", "codes"), [(2, []), (3, ["not_assigned"])])
def test_another_teams_report(known_format, codes):
    async def save(reducer):
        await reducer.jobs.submit("job", Submission.of(Spec(shards=2, deadline_s=600)), "red")
        reducer.ingest.set_map(replace(reducer.maps.current, known_format=known_format))
        row = packed().pack(key_of("job"), 0, 0, 0, 0, 0, 0.5, math.inf, 1)
        return await reducer.ingest.save("w", row, (), team=team_key("blue"))

    async def scenario(world):
        assert [one.code for one in (await world.call(save, "n1/0")).refused] == codes

    run(scenario)
