"""The names of a job's workers are stored and sent with the slices of its reports, and never all at once."""

import asyncio
import math
import pickle

import msgspec
import numpy as np
import pytest

from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import encode
from clippool.protocol.reports import many_sources, tables, values
from clippool.protocol.reports.names import Names, distinct_in_parts
from clippool.protocol.reports.packing import unpack_slice
from clippool.protocol.reports.values import Reports
from clippool.storage import encoding
from clippool.storage.encoding import pack_reports, unpack_reports
from tests.reducer.staging import restart, run, submit, until
from tests.reducer.test_blobs import acceptors_of, hold_votes, spy_on, take_over
from tests.reducer.test_large_jobs import ROW_BYTES, SHARDS
from tests.reducer.test_no_long_stalls import from_a_worker_each
from tests.seeded import fakes

NAMES = [f"{key_of(str(at)):x}{key_of(str(-at)):x}" for at in range(900)]


def most_names_in_one(messages):
    return max(sum(name.encode() in one for name in NAMES) for one in messages if len(one) > 1000)


def test_a_slice_of_reports_has_only_the_names_of_its_own_workers():
    packed = pack_reports(from_a_worker_each(np.arange(50_000)))
    for part in map(unpack_slice, msgspec.msgpack.decode(packed)[1]):
        assert len(part.names) <= len(part.array)


def test_packed_slices_keep_every_name():
    assert unpack_reports(pack_reports(reports := from_a_worker_each(np.arange(50_000)))) == reports


def test_no_dict_of_sources_grows_large(monkeypatch):
    monkeypatch.setattr(many_sources, "MAX_IN_ONE_DICT", 100)
    names = Names()
    for name in NAMES:
        names.learn([name])
    assert max(map(len, names.by_key.parts)) <= 101
    assert names.by_key == {0: ""} | {key_of(name): name for name in NAMES}
    reports = Reports(names=names.by_key)
    assert (
        pickle.loads(pickle.dumps(reports))
        == msgspec.msgpack.decode(encode(reports), type=Reports)
        == reports
    )
    list(names.prune([np.array(list(map(key_of, NAMES[:600])), np.uint64)]))
    assert set(names.by_key.values()) == {"", *NAMES[:600]}


@pytest.mark.parametrize("sorted_keys", [1, 50, 10**5])
def test_keys_in_parts_are_the_distinct_keys_in_order(sorted_keys, monkeypatch):
    monkeypatch.setattr("clippool.protocol.reports.names.SORTED_KEYS", sorted_keys)
    keys = np.array([0, 2**63, 2**64 - 1, *map(key_of, NAMES)], np.uint64)
    parts = list(distinct_in_parts([np.sort(keys[:500]), keys[:0], np.sort(keys[300:])], 20))
    assert max(map(len, parts)) <= 20 and np.concatenate(parts).tolist() == sorted(keys.tolist())


@pytest.fixture(params=[many_sources.MAX_IN_ONE_DICT, 20])
def small_slices(request, monkeypatch):
    monkeypatch.setattr(many_sources, "MAX_IN_ONE_DICT", request.param)
    monkeypatch.setattr(tables, "NAMED_WORKERS", request.param)
    for module in values, encoding:
        monkeypatch.setattr(module, "SLICE_BYTES", 50 * ROW_BYTES + 3)


async def fill(world):
    await submit(world, "job", shards=SHARDS)

    def save(at):
        row = packed().pack(key_of("job"), at, 0, 0, 0, 0, 0.5, math.inf, 1)
        return world.call(lambda reducer: reducer.ingest.save(NAMES[at], row, ()), "n1/0")

    await asyncio.gather(*map(save, range(len(NAMES))))


async def names_in(world, job_id, via):
    closed = await world.call(lambda reducer: reducer.jobs.cancel(job_id), via)
    counted = await world.call(lambda reducer: reducer.jobs.counted(closed), via)
    return [counted.names[key] for key in counted.array["worker"].tolist()]


@pytest.mark.slow
def test_a_read_and_a_from_job_get_every_name(small_slices, monkeypatch):
    async def scenario(world):
        await fill(world)
        via = min(world.processes.keys() - set(world.map.placement_of(key_of("job")).reducers))
        frames = spy_on(monkeypatch, fakes.Network, "send")
        assert await names_in(world, "job", via) == NAMES
        await take_over(world, via)
        assert await names_in(world, "new", via) == NAMES
        assert most_names_in_one(frames) < 300

    run(scenario, nodes=4)


@pytest.mark.slow
def test_an_accepted_results_names_reach_a_rebuilt_replica_and_its_log(small_slices, monkeypatch):
    async def scenario(world):
        await fill(world)
        *others, last = world.map.placement_of(key_of("job")).reducers
        is_held = hold_votes(monkeypatch)
        for process in world.processes.values():
            process.reducer.driver.listen()
        world.spawn(world.call(lambda reducer: reducer.jobs.cancel("job"), others[0]))
        await until(lambda: len(acceptors_of(world, "job")) == 3)
        records = spy_on(monkeypatch, fakes.Log, "append")
        for is_empty in True, False:
            restart(world, last.split("/")[0], empty=is_empty)
            await until(lambda: not world.waiting())
            accepted = world.processes[last].reducer.state.jobs[key_of("job")].register.accepted
            assert set(accepted.reports.names.values()) >= set(NAMES)
        assert most_names_in_one(records) < 300
        is_held.clear()
        await until(lambda: not acceptors_of(world, "job"))
        assert await names_in(world, "job", last) == NAMES

    run(scenario)


def test_a_from_job_learns_its_names_with_each_slice_and_no_pruning_drops_them(small_slices, monkeypatch):
    def fill_ahead(state, key, now):
        has_more = real_fill(state, key, now)
        state.prune_names()
        return has_more

    def open_job(state, *arguments):
        before = len(state.names.by_key)
        real_open(state, *arguments)
        learnt.append(len(state.names.by_key) - before)

    async def scenario(world):
        await fill(world)
        assert await names_in(world, "job", "n1/0") == NAMES
        for name, method in ("fill_ahead", fill_ahead), ("_open", open_job):
            monkeypatch.setattr(State, name, method)
        monkeypatch.setattr(Names, "needs_pruning", True)
        for process in world.processes.values():
            process.reducer.state.names.__init__()  # as once the old job's have been pruned
        await take_over(world, "n1/0")
        assert await names_in(world, "new", "n1/0") == NAMES
        assert learnt and max(learnt) < 300

    real_fill, real_open, learnt = State.fill_ahead, State._open, []
    run(scenario)
