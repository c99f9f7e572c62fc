"""Reading a part of a closed job."""

import asyncio
from unittest.mock import patch

import pytest

from clippool.protocol.reports import values
from clippool.storage import encoding
from tests.known_issues.test_bounds import known
from tests.reducer.staging import run
from tests.reducer.test_single_rollouts import Team, pairs

pytestmark = pytest.mark.slow


@known("the archive has one record for all of a job's rollouts, with one checksum and no index")
def test_a_page_of_a_closed_jobs_rollouts_unpacks_few_of_its_slices(monkeypatch):
    async def story(world):
        team = await Team(world).submit(shards=250)
        await team.send(pairs(range(250)))
        await team.result()
        await asyncio.sleep(10)
        with patch.object(encoding, "unpack_slice", wraps=encoding.unpack_slice) as unpack:
            await team.ask(lambda reducer: reducer.rollouts.page("job", 0, 4))
        unpacked.append(unpack.call_count)

    unpacked = []
    for module in values, encoding:
        monkeypatch.setattr(module, "SLICE_BYTES", 2000)
    run(story)
    assert unpacked[0] <= 3
