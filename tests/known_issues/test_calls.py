"""Open bugs in how the service takes calls and reports."""

import pytest

from clippool.model.quotas import Quota
from clippool.model.tokens import Caller
from clippool.server import jobs
from clippool.server.access import Access
from clippool.server.routing import Request, Response
from tests.known_issues.test_bounds import known
from tests.reducer.test_generations import scenario

pytestmark = pytest.mark.slow


@known("a refusal over quota is not stored, so only a hang-up stops a try that has no `Clippool-Expires`")
@scenario
async def test_no_try_of_a_submit_that_was_over_quota_makes_its_job(world):
    def try_with(quota):
        caller = Caller(frozenset(["submit"]), "red", quota=quota)
        request = Request({"id": "j"}, {}, b'{"shards": 1, "deadline_s": 60}', caller, nonce="one call")

        def handle(reducer):
            routes = jobs.routes(reducer, reducer.reading, Access(reducer))
            return next(one for one in routes if one.method == "PUT").handler(request)

        return world.call(handle, "n0/0")

    answers = [await try_with(Quota(open_jobs=most)) for most in (0, 1)]
    assert not any(isinstance(one, Response) for one in answers)
