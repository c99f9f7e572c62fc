"""What a whole call holds while it is served has a limit."""

import asyncio

import pytest

from clippool.model.codec import from_json, to_json
from clippool.model.errors import Invalid
from clippool.model.tokens import Caller
from clippool.model.views import Redo
from clippool.server.routing import Response, Route, Router

MIB = 2**20


class Names:
    def require(self, credential, role):
        return Caller(frozenset(), credential.decode())


def statuses(*calls, method="GET"):
    """Of calls that are all in flight at once, and then of the last one again."""

    async def run():
        async def wait(request):
            await done.wait()
            return Response(b"")

        router, done = Router(Names()), asyncio.Event()
        router.add([Route(method, "/wait", None, wait)])
        tasks = [
            asyncio.create_task(router.serve(token, method, target, body)) for token, target, body in calls
        ]
        await asyncio.sleep(0)
        done.set()
        answers = await asyncio.gather(*tasks)
        answers.append(await router.serve(calls[-1][0], method, *calls[-1][1:]))
        return [answer.status for answer in answers]

    return asyncio.run(run())


@pytest.mark.parametrize(
    "call", [("/wait", bytes(7 * MIB)), ("/wait?" + "x" * 7 * MIB, b"")], ids=["body", "url"]
)
def test_large_calls_are_refused_past_the_budget_and_taken_again_afterwards(call):
    assert statuses(*[(b"a", *call)] * 20) == [200] * 9 + [429] * 11 + [200]


def test_a_submit_past_the_budget_gets_503_since_nothing_has_fenced_its_id():
    assert set(statuses(*[(b"a", "/wait", bytes(7 * MIB))] * 10, method="PUT")) == {200, 503}


def test_a_full_budget_shuts_out_neither_small_calls_nor_another_token():
    large = "/wait", bytes(7 * MIB)
    got = statuses(*[(b"a", *large)] * 10, (b"a", "/wait", b"{}"), (b"b", *large))
    assert got[9:12] == [429, 200, 200]


@pytest.mark.slow
def test_small_calls_have_a_limit_across_connections():
    assert statuses(*[(b"a", "/wait", b"")] * 50_001, (b"b", "/wait", b""))[-4:] == [200, 429, 200, 200]


def test_a_redo_takes_only_names_that_a_worker_can_have():
    assert from_json(to_json({"workers": ["w" * 128]}), Redo).workers
    with pytest.raises(Invalid, match="workers"):
        from_json(to_json({"workers": ["w" * 129]}), Redo)
