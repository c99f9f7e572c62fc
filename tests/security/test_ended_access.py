"""Access ends when it is withdrawn or its job is deleted, also for a read that waits or is cut off."""

import asyncio
import time

import pytest

from clippool.model.errors import Deleted, Forbidden, Unavailable
from clippool.model.spec import Goal, Spec
from clippool.model.submission import Submission
from clippool.model.tokens import Caller, NamedToken
from clippool.protocol.reports.values import Search
from clippool.server import amending, jobs
from clippool.server.access import Access
from clippool.server.auth import Auth
from clippool.server.routing import Request, Response, Route, Router
from tests.reducer.staging import links_of, report, run
from tests.reducer.test_missed_deletions import without_ledger  # noqa: F401

RED, BLUE = (Caller(frozenset(["read", "submit"]), name) for name in ("red", "blue"))


def test_a_token_that_is_revoked_meanwhile_gets_no_answer():
    (auth := Auth({})).set_named({"red": NamedToken(b"hash", ["read"], "")})
    auth.confirm(time.monotonic())

    async def wait(_):
        auth.set_named({})
        auth.confirm(time.monotonic())
        return Response(b"the result")

    (router := Router(auth)).add([Route("GET", "/", "read", wait)])
    assert asyncio.run(router.serve(b"hash", "GET", "/", b"")).status == 401


def call(world, method, path="", body=b"", caller=RED, via="n0/0", **query):
    def handle(reducer):
        access = Access(reducer)
        routes = *jobs.routes(reducer, reducer.reading, access), *map(access.guard, amending.routes(reducer))
        (route,) = (one for one in routes if (one.method, one.pattern) == (method, "/v1/jobs/{id}" + path))
        return route.handler(Request({"id": "j"}, query, body, caller))

    return world.call(handle, via)


async def submit(world, **spec):
    asked = Submission.of(Spec(1, 600, shared_with=["blue"], rollouts_per_shard=1, **spec))
    return (await world.call(lambda one: one.jobs.submit("j", asked, "red"), "n0/0"))[1]


def test_nor_does_a_team_that_the_job_is_unshared_from():
    async def scenario(world):
        await submit(world)
        waiting = world.spawn(call(world, "GET", caller=BLUE, wait="3"))
        await asyncio.sleep(0.5)
        await call(world, "POST", "/unshare", b'{"teams": ["blue"]}')
        await report(world, "j", 0)
        assert isinstance(await waiting, Forbidden)

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("was_open", [False, True])
def test_a_node_that_is_cut_off_shows_nothing_that_a_deletion_erases(was_open, without_ledger):  # noqa: F811
    async def scenario(world):
        await submit(world, labels={"key": "secret"})
        if not was_open:
            await report(world, "j", 0)
        await asyncio.sleep(2)
        world.cuts.update(links_of(world, "n2"))
        without_ledger.add("n2/0")
        await call(world, "POST", "/cancel")
        assert (await call(world, "DELETE")).status == 200
        for path in "", "/labels", "/reports", "/rollouts":
            assert isinstance(await call(world, "GET", path, via="n2/0"), Unavailable), path
        assert isinstance(await call(world, "POST", "/cancel", via="n2/0"), Unavailable)
        page = await world.call(lambda one: one.listing.page(Search(9)), "n2/0")
        assert isinstance(page, Unavailable) or (page.partial and not page.jobs)
        world.cuts.clear()
        await asyncio.sleep(5)
        assert isinstance(await call(world, "GET", "/labels", via="n2/0"), Deleted)

    run(scenario)


@pytest.mark.slow
def test_but_it_serves_a_bare_result(without_ledger):  # noqa: F811
    async def scenario(world):
        await submit(world)
        await report(world, "j", 0)
        await asyncio.sleep(2)
        world.cuts.update(links_of(world, "n2"))
        without_ledger.add("n2/0")
        assert (await call(world, "GET", via="n2/0")).status == 200

    run(scenario)


def test_a_shared_baseline_that_was_deleted_is_not_called_unshared():
    async def scenario(world):
        await submit(world)
        await call(world, "POST", "/cancel")
        assert (await call(world, "DELETE")).status == 200
        spec = Spec(1, 600, stop=Goal(baseline="j"))
        assert await world.call(lambda one: Access(one).check_sources(BLUE, "next", spec), "n0/0") is None

    run(scenario)
