import asyncio

from clippool.model.tokens import digest
from clippool.server.audit import MAX_REFUSALS, MAX_REFUSALS_EACH, Audit
from clippool.server.auth import Auth
from clippool.server.routing import Response, Route, Router


def test_a_flood_of_refusals_is_counted_and_hides_no_other_address(caplog):
    timers = []
    audit = Audit(lambda _, then: timers.append(then))
    for address in ["flood"] * 5000 + [f"host-{number}" for number in range(500)]:
        audit.refused("GET /v1/jobs", {}, None, address, 401)
    addresses = [one.address for one in caplog.records]
    assert (len(addresses), addresses.count("flood")) == (MAX_REFUSALS, MAX_REFUSALS_EACH)
    (end_window,) = timers
    end_window()
    assert caplog.records[-1].count == 5500 - MAX_REFUSALS
    audit.refused("GET /v1/jobs", {}, None, "flood", 401)
    assert caplog.records[-1].address == "flood"


def test_a_padded_call_for_job_tokens_still_names_their_workers(caplog):
    async def make(_):
        return Response(b"")

    (router := Router(Auth({"secret": ["submit"]}))).add([Route("POST", "/", "submit", make)])
    body = b'{"tokens": [{"worker": "box", "shards": [0], "ttl_s": 1}]}' + b" " * 100_000
    asyncio.run(router.serve(digest("secret"), "POST", "/", body))
    assert caplog.records[-1].request == {"tokens": [{"worker": "box"}]}
