"""A team's search of the archive, also over the index that release 0.9 wrote."""

import asyncio

import pytest
from msgspec.structs import replace

from clippool.protocol.reports.values import Reader, Search
from clippool.storage import terms
from tests.seeded.archive import MemoryArchive
from tests.storage.jobs import fill, job, key_of


@pytest.mark.parametrize("is_index_old", [False, True])
def test_a_team_finds_the_jobs_that_it_may_read(monkeypatch, is_index_old):
    async def run():
        with monkeypatch.context() as old:
            if is_index_old:
                build = terms.TermsBuilder.build
                old.setattr(terms, "_reader_terms", lambda _: [])
                old.setattr(terms.TermsBuilder, "build", lambda self: replace(build(self), has_readers=False))
            await fill(archive := MemoryArchive(), range(60))
            await archive.search(Search(500, text="job"))
        assert any(name.endswith(".terms") for name in archive.disk.folders["results"].files)
        archive, anns = MemoryArchive(archive.disk), set(range(0, 60, 5))
        shared = {(job(10)[1].accepted_ms, key_of(10)): True}
        for reader, hidden in (Reader(("ann",), {}), ()), (Reader(("bob",), shared), anns - {10}):
            found = (await archive.search(Search(500, reader=reader))).jobs
            assert {one.key for one in found} == {key_of(n) for n in range(60) if n not in hidden}

    asyncio.run(run())
