"""How a leader keeps its scheduler's jobs in step with the store. Both of those are scripted."""

import asyncio
from contextlib import nullcontext
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from clippool.dispatch import led_jobs, load_queue
from clippool.dispatch.led_jobs import LedJobs
from clippool.dispatch.load_queue import MAX_LOADS
from clippool.model.changes import Loaded
from clippool.model.draws import Draws, job_token
from clippool.model.errors import Conflict, NotFound, Unavailable
from clippool.model.spec import Spec, StoredSpec, key_of
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.reports.values import Entry
from clippool.reducer.tasks import Tasks
from tests.fleet.scenarios import scenario, until


def entry(id="job", nonce=1, accepted_ms=0, task="t", shards=4, **spec):
    spec = Spec(shards=shards, deadline_s=60, task=task, rollouts_per_shard=2, **spec)
    return Entry(id, StoredSpec.of(spec), accepted_ms, nonce)


def token_of(entry):
    return job_token(key_of(entry.id), entry.nonce)


class Rig:
    """It is the scheduler and the store. Each load waits until the test ends it."""

    def __init__(self, leads=True):
        self.calls, self.loads, self.unknown, self.stored = [], [], {}, {}
        reducer = Mock(tasks=Tasks(), **{"ports.random": Random(0), "jobs.find_even_deleted": self._find})
        reducer.ports.clock.now = lambda: 0
        reducer.state.amendments.priorities = {}
        self.jobs = LedJobs("t", reducer, self, self, lambda work: work(0))
        if leads:
            self.jobs.begin()

    async def _find(self, job_id):
        if job_id not in self.stored:
            raise NotFound(job_id)
        return self.stored[job_id]

    async def load(self, entry):
        self.loads.append((entry, done := asyncio.get_running_loop().create_future()))
        return await done

    async def finish(self, generation=0, error=None):
        entry, done = (await until(lambda: self.loads)).pop(0)
        if error:
            done.set_exception(error)
        else:
            done.set_result(SimpleNamespace(token=token_of(entry), generation=generation, draws=Draws()))
        await settle()

    def drop(self, token):
        pass

    def together(self, _now):
        return nullcontext()

    def add(self, job, _now):
        self.calls.append(("add", job.token))

    def suspend(self, token, _now):
        self.calls.append(("suspend", token))

    def remove(self, token, _now):
        self.calls.append(("remove", token))
        self.unknown.pop(token, None)

    def unknown_jobs(self):
        return self.unknown

    def ending_jobs(self):
        return list(self.unknown)

    @property
    def verbs(self):
        return [verb for verb, _ in self.calls]


async def settle():
    for _ in range(20):
        await asyncio.sleep(0)


@scenario
async def test_a_job_is_loaded_once_however_many_announce_it_and_only_by_its_leader():
    rig = Rig(leads=False)
    rig.jobs.on_open(entry(), 0)
    await settle()
    assert not rig.loads
    rig.jobs.begin()
    await rig.finish(error=Unavailable("no quorum"))
    rig.jobs.on_open(entry(), 0)
    await rig.finish()
    rig.jobs.on_open(entry(), 0)
    await settle()
    assert rig.verbs == ["add"] and not rig.loads


@pytest.mark.parametrize("outcome", [Outcome.FENCED, Outcome.STALE])
@scenario
async def test_a_job_that_was_lost_is_suspended_until_it_is_loaded_again(outcome, monkeypatch):
    monkeypatch.setattr(led_jobs, "FENCED_S", 0.01)
    rig = Rig()
    rig.jobs.on_open(job := entry(), 0)
    await rig.finish()
    rig.jobs.on_lost(token_of(job), outcome)
    assert rig.verbs == ["add", "suspend"] and rig.jobs.token_of(job.id) is None
    await rig.finish(1)
    assert rig.verbs == ["add", "suspend", "add"]


@scenario
async def test_a_deposed_leader_does_not_claim_a_job_back():
    rig = Rig()
    rig.jobs.on_open(job := entry(), 0)
    await rig.finish()
    rig.jobs.on_lost(token_of(job), Outcome.STALE)
    rig.jobs.close()
    await settle()
    assert not rig.loads


@scenario
async def test_a_redo_that_is_announced_during_a_load_is_not_missed():
    rig = Rig()
    rig.jobs.on_open(entry(), 0)
    await until(lambda: rig.loads)
    rig.jobs.on_open(entry(), 1)
    await rig.finish(0)
    await rig.finish(1)
    assert rig.verbs == ["add", "suspend", "add"] and not rig.loads


@pytest.mark.parametrize("error", [None, Conflict("closed")])
@scenario
async def test_a_job_that_closes_while_it_loads_is_never_added(error):
    rig = Rig()
    rig.jobs.on_open(entry(), 0)
    await until(lambda: rig.loads)
    if not error:
        rig.jobs.on_closed("job")
    await rig.finish(error=error)
    assert rig.verbs == ["remove"] and not rig.jobs


@scenario
async def test_a_later_job_with_the_same_id_takes_the_earlier_ones_place():
    rig, old, new = Rig(), entry(nonce=1, accepted_ms=1), entry(nonce=2, accepted_ms=2)
    for job in old, new:
        rig.jobs.on_open(job, 0)
        await rig.finish()
    rig.jobs.on_open(old, 0)
    assert rig.calls == [("add", token_of(old)), ("remove", token_of(old)), ("add", token_of(new))]


@scenario
async def test_a_job_that_a_worker_names_is_loaded_only_if_it_is_that_very_job_of_this_task():
    rig, ours, theirs, namesake = Rig(), entry("ours"), entry("theirs", task="u"), entry("reused", nonce=2)
    rig.stored = {one.id: one for one in (ours, theirs, namesake)}
    strangers = {token_of(theirs): "theirs", token_of(entry("reused")): "reused", 7: "never"}
    rig.unknown = {token_of(ours): "ours", **strangers}
    rig.jobs.look_up_unknown()
    await rig.finish()
    assert sorted(rig.calls) == [("add", token_of(ours)), *(("remove", one) for one in sorted(strangers))]


@scenario
async def test_urgent_and_large_jobs_load_first_and_stuck_ones_hold_up_no_other(monkeypatch):
    monkeypatch.setattr(load_queue, "HOLD_S", 0.2)
    rig, count = Rig(), 2 * MAX_LOADS
    for shards in range(2, count + 1):
        rig.jobs.on_open(entry(f"job-{shards}", shards=shards), 0)
    rig.jobs.on_open(entry("urgent", shards=1, priority=1), 0)
    await settle()
    assert [one.spec.shards for one, _ in rig.loads] == [1, *range(count, MAX_LOADS + 1, -1)]
    await until(lambda: len(rig.loads) == count)


@scenario
async def test_a_lengthened_deadline_reaches_the_scheduler_once_though_its_quorum_lacks_it():
    rig, added = Rig(), []
    rig.add = lambda job, _now: added.append(job)
    rig.jobs.on_open(entry(), 0)
    await rig.finish()
    for _ in range(2):
        rig.jobs.on_loosened("job", frozenset(), 600)
    _, done = (await until(lambda: rig.loads)).pop(0)
    done.set_result(Loaded(token_of(entry()), "job", None, None, 0, 0, *[None] * 5))
    await settle()
    assert added[1].note.deadline_s == 600 and len(added) == 2 and not rig.loads


@scenario
async def test_a_small_job_whose_last_draws_are_running_is_loaded_among_the_first():
    rig, entries = Rig(), [entry(f"job-{shards}", shards=shards) for shards in range(1, 3 * MAX_LOADS)]
    rig.unknown[token_of(entries[4])] = entries[4].id
    for one in entries:
        rig.jobs.on_open(one, 0)
    await settle()
    loaded = [one for one, _ in rig.loads]
    assert len(loaded) == MAX_LOADS and entries[4] in loaded and entries[-1] in loaded
