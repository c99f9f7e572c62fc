"""A verdict follows a token that is one worker's own, and does not spread through one that a fleet shares."""

from contextlib import closing

import pytest

from tests.plain_http import new_id
from tests.promises.test_teams import make_token
from tests.worker.by_hand import orders_for
from tests.worker.crew import TIMEOUT_S, Crew
from tests.worker.test_teams import workers_of

pytestmark = pytest.mark.integration


@pytest.fixture
def crew(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        yield crew


@pytest.fixture
def token(cluster):
    return make_token(cluster, new_id(), "--roles", "report")


def test_a_banned_worker_does_not_return_under_another_name_until_it_is_cleared(crew, token, capfd):
    name, alias = new_id(), new_id()
    crew.hire(name, CLIPPOOL_TOKEN=token)
    assert workers_of(crew.submit(3)) == {name}
    for _ in range(2):  # a second ban changes nothing
        crew.client.ban(name)
        crew.hire(alias, CLIPPOOL_TOKEN=token)
        assert crew.workers[alias].wait(TIMEOUT_S)
        assert f"worker {name}, who is banned" in capfd.readouterr().err
    crew.workers[name].terminate()
    crew.workers[name].wait()
    crew.client.clear(name)
    crew.hire(alias, CLIPPOOL_TOKEN=token)
    assert workers_of(crew.submit(3)) == {alias}


def test_a_ban_keeps_out_no_other_worker_of_a_fleet_that_shares_a_token(crew, token):
    first, second, newcomer = new_id(), new_id(), new_id()
    crew.hire(first, second, CLIPPOOL_TOKEN=token)
    crew.wait_until_all_work()
    crew.client.ban(first)
    assert workers_of(crew.submit(3)) == {second}
    crew.client.ban(second)
    crew.hire(newcomer, CLIPPOOL_TOKEN=token)
    assert workers_of(crew.submit(3)) == {newcomer}


def test_a_banned_worker_that_starts_first_does_not_claim_its_fleets_new_token(cluster, crew, token):
    banned, sound = new_id(), new_id()
    crew.client.ban(banned)
    assert orders_for(cluster, token, banned, crew.task) == []
    crew.hire(sound, CLIPPOOL_TOKEN=token)
    assert workers_of(crew.submit(3)) == {sound}
