"""A load belongs to no attempt, so it needs a limit of its own."""

import asyncio

import pytest
from clippool.scheduler.jobs.members import Member

from clippool.model.preparing import FIRST_PATIENCE_S, Patience
from tests.worker.test_slots import in_the_repository, with_slot  # noqa: F401


@pytest.mark.integration
@pytest.mark.parametrize("load", ["hangs", "is deaf"])
def test_a_load_that_hangs_does_not_outlast_its_job(load):
    async def scenario(slot, run):
        assert (await run(load)).retry_s
        async with asyncio.timeout(45):
            while not (await slot.outcome(id := await slot.start("sound", job="next"))).record:
                pass
        assert (await slot.outcome(id)).record == (await run("sound")).record

    with_slot("tests.worker.hanging:run", scenario)


@pytest.mark.integration
def test_a_load_that_fails_tells_its_job_that_no_rollout_began():
    async def scenario(slot, run):
        async with asyncio.timeout(45):
            while (outcome := await slot.outcome(id := await slot.start("raises"))).retry_s:
                pass
        assert "no such model" in outcome.error and slot.heard[id][-1].is_between

    with_slot("tests.worker.hanging:run", scenario)


def test_what_is_loaded_is_kept_while_it_has_work_but_not_for_ever():
    now = 0
    patience = Patience(lambda: now)
    assert not patience.is_in_use()
    patience.note_start("job")
    now = 4
    patience.note_end()
    assert patience.is_in_use()
    for now in range(5, 100):
        patience.note_use()
        assert patience.is_in_use() == (now < 44)


def test_a_load_goes_on_while_its_job_asks_and_each_one_that_is_given_up_doubles_the_wait():
    now = 0
    patience = Patience(lambda: now)
    patience.note_start("slow")
    member = Member()
    for now in range(3600):
        assert not patience.has_run_out("other")
        if now >= member.rest_until:
            assert not patience.has_run_out("slow")
            member.rest(now)
    for wait_s in FIRST_PATIENCE_S, 2 * FIRST_PATIENCE_S:
        patience.note_start("gone")
        now += wait_s - 1
        assert not patience.has_run_out("other")
        now += 1
        assert patience.has_run_out("other")
