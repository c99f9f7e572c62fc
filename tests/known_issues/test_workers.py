"""Open bugs of scheduling. The README's known issues describe each."""

import pytest

from clippool.wire.work import Tell
from tests.reducer.staging import run
from tests.reducer.test_verdicts import banned, route
from tests.scheduler.fleet import Fleet, Machine


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def is_dealt(info, verdict, owner=None):
    fleet = Fleet([Machine(is_elsewhere=True)], None)
    fleet.scheduler.set_verdicts([verdict], fleet.now)
    fleet.submit(owner=owner)
    return bool(fleet.run(until=1).scheduler.tell(Tell(info, wants=1), fleet.now))


@known("with no nonce, a late copy of a call is the same as a new call")
def test_a_late_copy_of_a_clear_with_no_nonce_lifts_no_ban():
    found = []

    async def scenario(world):
        for verb in "clear", "ban", "clear":
            await route(world, f"/v1/workers/{verb}", {"worker": "w"})
        found.extend(await banned(world))

    run(scenario)
    assert found == ["w"]
