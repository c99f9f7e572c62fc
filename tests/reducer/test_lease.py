"""A table takes reports unasked only while nothing can depend on them."""

import asyncio

import numpy as np
import pytest
from clippool.reducer.held import LEASE_S, HeldJob
from clippool.reducer.leases import HOOKS, Leases
from clippool.reducer.messages import Append
from clippool.reducer.table import ROW, Table, squeeze
from msgspec.structs import replace

from clippool.ledger.records import Entry
from clippool.model.spec import Spec, key_of
from tests.seeded.world import World

EPOCH = 3


def run_of(*shards):
    return squeeze(np.array([(shard, 0, 0.5, 1, 1, 7) for shard in shards], ROW).tobytes())


def leased_job(key=1, voter=True, leases=None):
    job = HeldJob(key, Entry("job", Spec(shards=100, deadline_s=60, min_coverage=0.5), 0, 0, (), EPOCH), 0)
    job.voter, job.leases = voter, leases or Leases()
    job.leases.grant(job, 0)
    return job


def offer(job, shards, now=0.01):
    [vote] = job.leases.add([job.key], [run_of(*shards)], 1, now)
    return vote


def test_leased_runs_are_merged_as_any_others_and_the_rest_are_left():
    leases = Leases()
    jobs = {key: leased_job(key, leases=leases) for key in range(100)}
    keys = list(range(50, 150))
    runs = [run_of(key % 100, 3, 3) for key in keys]
    stale = jobs[50].table.digest()
    votes = leases.add(keys, runs, 9, 0.01)
    assert votes == [EPOCH] * 50 + [None] * 50
    for key, run in zip(keys[:50], runs, strict=False):
        (plain := Table(100)).add(run, 9)
        assert jobs[key].table.reports({7: "w"}) == plain.reports({7: "w"})
        assert (jobs[key].table.count, jobs[key].changed_at) == (2, 0.01)
    assert jobs[50].table.digest() != stale
    assert jobs[49].table.count == 0


def test_jobs_that_share_a_hook_never_get_each_others_reports():
    first = leased_job(2**64 - 1)
    second = leased_job(first.key - HOOKS, leases=first.leases)
    first.leases.forget(first)
    assert (offer(first, [1]), offer(second, [2])) == (None, EPOCH)
    assert first.table.count == 0 and second.table.rows()["shard"].tolist() == [2]


@pytest.mark.parametrize(
    "end", [HeldJob.end_lease, lambda job: job.seal("cancelled", 0), lambda job: job.leases.forget(job)]
)
def test_an_ended_lease_takes_nothing(end):
    job = leased_job()
    end(job)
    assert (offer(job, [1]), job.table.count) == (None, 0)


def test_a_lease_needs_a_voter_and_runs_out():
    assert offer(leased_job(voter=False), [1]) is None
    assert offer(leased_job(), [1], now=LEASE_S) is None


def test_a_lease_never_takes_the_report_that_reaches_the_minimum():
    job = leased_job()
    assert offer(job, range(50)) is None
    for shard in range(60):
        offer(job, [shard])
    assert 45 < job.table.count < job.min_shards


def test_the_closing_rule_hears_of_leased_shards():
    job = leased_job()
    assert job.arrivals.dried_up_at() == np.inf
    offer(job, [1])
    assert job.arrivals.dried_up_at() < 60


def on_a_replica(scenario):
    """The scenario starts just after a first report, which has leased the job's table."""
    world = next(world for world in map(World, range(100)) if len(world.waiting()) == 3)
    key = key_of("job")

    async def on_reducer(reducer):
        async def append(shard):
            votes = await reducer.peers.call(reducer.name, Append(1, [key], [run_of(shard)], {7: "w"}))
            return votes.votes[0]

        await reducer.desk.submit("job", Spec(shards=100, deadline_s=600))
        job = reducer.replica.jobs[key]
        assert await append(0) == 0
        job.table.lease_until += 60
        await scenario(reducer, job, append)
        ran.append(True)

    async def main():
        for machine in world.machines.values():
            world.boot(machine)
        await asyncio.sleep(3)
        await world.call(on_reducer)

    ran = []
    world.scheduler.run(world.loop.create_task(main()), max_steps=1_000_000)
    assert ran


def test_no_vote_of_an_old_epoch_is_cast_under_a_lease():
    async def scenario(reducer, job, append):
        reducer.replica.adopt(job.key, replace(job.entry, epoch=1))
        assert await append(1) == 1

    on_a_replica(scenario)


def test_a_report_after_a_lull_is_compared_with_the_peers_again():
    async def scenario(reducer, job, append):
        await asyncio.sleep(1)
        assert job.key not in reducer.replica.changed
        answer = asyncio.ensure_future(append(1))
        await asyncio.sleep(0.001)
        assert job.key in reducer.replica.changed
        await answer

    on_a_replica(scenario)
