"""Many amendments at once, and large ones."""

import asyncio
from functools import partial
from itertools import product

import pytest

from clippool.ledger.amendments import _writes, amend, read_after, read_amendment
from clippool.ledger.memory import MemoryStore
from clippool.model.amendments import Amendment
from clippool.model.errors import Unavailable
from clippool.protocol.job.amendments import Amendments

LARGE = {"notes": "x" * 60_000, "draft": "yes"}


class SlowStore(MemoryStore):
    """Each call lets other tasks run before and after it. Several may share the keys, as processes do."""

    def __init__(self, shared):
        self.shared, self.calls, self.is_down = shared, 0, False

    async def _slowly(self, call):
        self.calls += 1
        await asyncio.sleep(0)
        answer = await call()
        await asyncio.sleep(0)
        if self.is_down:
            raise Unavailable("the answer is lost")
        return answer

    async def read(self, keys):
        return await self._slowly(partial(self.shared.read, keys))

    async def commit(self, txn):
        return await self._slowly(partial(self.shared.commit, txn))


def adding(name):
    return lambda before: before.merged(
        Amendment(labels=(before.labels or {}) | {name: "yes"}, labels_ms=before.labels_ms + 1)
    )


def test_many_at_once_share_transactions_and_each_has_a_number_of_its_own():
    async def scenario():
        stores = [SlowStore(shared) for _ in range(3)]
        done = await asyncio.gather(*(amend(stores[job % 3], (1, job), adding("a")) for job in range(900)))
        assert sorted(one.number for one in done) == list(range(1, 901))
        assert await read_after(shared, 0) == (900, {(1, job): one for job, one in enumerate(done)})
        assert sum(store.calls for store in stores) < 60

    shared = MemoryStore({})
    asyncio.run(scenario())


def test_none_is_lost_among_changes_of_one_job_though_callers_leave():
    async def scenario():
        stores = [SlowStore(shared) for _ in range(2)]
        calls = {
            name: asyncio.create_task(amend(stores[name % 2], (1, name % 3), adding(str(name))))
            for name in range(60)
        }
        for name in range(0, 60, 5):
            await asyncio.sleep(0)
            calls.pop(name).cancel()
        await asyncio.gather(*calls.values())
        for name in calls:
            assert str(name) in (await read_amendment(shared, (1, name % 3))).labels

    shared = MemoryStore({})
    asyncio.run(scenario())


def test_all_that_wait_hear_of_an_outage_at_once_and_later_ones_succeed():
    async def scenario():
        (store := SlowStore(MemoryStore({}))).is_down = True
        calls = (amend(store, (1, job), adding("a")) for job in range(900))
        assert all(
            isinstance(one, Unavailable) for one in await asyncio.gather(*calls, return_exceptions=True)
        )
        assert store.calls <= 2
        store.is_down = False
        assert (await amend(store, (1, 1), adding("a"))).labels == {"a": "yes"}

    asyncio.run(scenario())


@pytest.mark.parametrize(
    "label", [{"notes": LARGE["notes"]}, {"new": "1"}, {"notes": LARGE["notes"], "new": "1"}]
)
def test_a_change_of_large_labels_stores_only_itself_and_the_job_is_found_by_all(label):
    labels = {"notes": LARGE["notes"], "new": "1"}
    after = Amendment().labelled(labels, 1, LARGE)
    assert sum(map(len, _writes((1, 7), Amendment(), after)[0].values())) < 200
    (known := Amendments()).take((1, 7), after.merged(Amendment(teams=["red"], teams_ms=2)))
    assert known.labels_of((1, 7), LARGE) == labels
    assert known.relabelled_with(label) == [7] * ("new" in label)  # the index of specs has the others
    known.take((1, 7), after.labelled({"new": "2"}, 2, LARGE))
    assert known.labels_of((1, 7), LARGE) == {"new": "2"} and not known.relabelled_with(label)


def test_a_label_named_like_the_digest_of_another_is_its_own():
    [digest] = Amendment().labelled({}, 1, {"a": "1"}).removed_labels
    choices = [{}, {"a": "1"}, {digest: "2"}, {"a": "1", digest: "2"}, {"a": "3", digest: "4"}]
    for base, labels in product(choices, repeat=2):
        assert Amendment().labelled(labels, 1, base).labels_over(base) == labels
