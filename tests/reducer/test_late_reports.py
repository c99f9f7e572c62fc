"""Late reports are kept as counted ones are: every rival, on every replica, or else known to be lost."""

import asyncio
import math

import pytest

from clippool.model.errors import Expired, Unavailable
from clippool.model.provenance import worker_of
from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.messages import Extension, Fetched, Heartbeat
from clippool.protocol.reports import values
from clippool.protocol.reports.values import CONFLICTING
from clippool.protocol.timing import CALL_TIMEOUT_S
from clippool.reducer import peers
from clippool.reducer.pacer import Pacer
from clippool.storage import repair
from clippool.storage.segment import MARK_BYTES
from tests.reducer.staging import finish, report, restart, run, submit, until
from tests.reducer.test_catching_up import drop_frames, pause, resume

KEY, NODES = key_of("old"), ("n0", "n1", "n2")


async def send(world, worker, shard, estimate=0.5, attempt=0, name="n1/0"):
    row = packed().pack(KEY, shard, attempt, 0, 0, 0, estimate, math.inf, 1)
    receipt = await world.call(lambda reducer: reducer.ingest.save(worker, row, ()), name)
    return [one.code for one in receipt.refused] + ["conflicting"] * len(receipt.conflicting)


async def close_with_shard_0(world):
    await submit(world, "old", shards=5)
    assert await send(world, "first", 0) == []
    closed = await world.call(lambda reducer: reducer.jobs.cancel("old"), "n1/0")
    await asyncio.sleep(2)
    return closed


async def taken_over(world, job_id="new", name="n1/0", **spec):
    async def take(reducer):
        asked = Submission.of(Spec(shards=5, deadline_s=600, from_job="old", **spec))
        await reducer.jobs.submit(job_id, asked)
        return await reducer.jobs.counted(await reducer.jobs.cancel(job_id))

    if isinstance(reports := await world.call(take, name), Exception):
        raise reports
    return {
        int(row["shard"]): worker_of(reports.names[int(row["worker"])])
        + "!" * int(row["attempt"] >= CONFLICTING)
        for row in reports.array
    }


async def held_by(world, node):
    late = await world.call(lambda reducer: reducer.ports.archive.late(KEY), f"{node}/0")
    return late.array["shard"].tolist() if late else []


@pytest.mark.slow
def test_every_rival_is_kept_and_the_job_that_takes_them_over_chooses():
    async def scenario(world):
        await close_with_shard_0(world)
        for worker, estimate, attempt in ("broken", 0.1, 1), ("good", 0.9, 0), ("wild", 7, 0):
            assert await send(world, worker, 1, estimate, attempt) == ["closed"]
            await asyncio.sleep(2)
        for node in NODES:
            restart(world, node, empty=True)
            await until(lambda: not world.waiting())
        assert await taken_over(world, "a") == {0: "first", 1: "good!"}
        assert await taken_over(world, "b", without_workers=["good"]) == {0: "first", 1: "wild!"}
        left = await taken_over(world, "c", without_workers=["good"], value_range=(0, 1))
        assert left == {0: "first", 1: "broken"}

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("missed_by", NODES)
def test_the_earliest_rival_counts_though_a_replica_got_it_last(missed_by, monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        through = "n1/0" if missed_by != "n1" else "n0/0"
        with monkeypatch.context() as patch:
            drop_frames(patch, f"{missed_by}/0", unless=Heartbeat)
            assert await send(world, "early", 1, name=through) == ["closed"]
        await asyncio.sleep(1)
        assert await send(world, "later", 1, name=through) == ["closed"]
        assert (await taken_over(world, "a"))[1] == "early"
        await asyncio.sleep(10)
        assert (await taken_over(world, "b"))[1] == "early"

    run(scenario)


@pytest.mark.slow
def test_a_differing_report_for_a_counted_shard_is_kept_and_said_to_conflict():
    async def scenario(world):
        await close_with_shard_0(world)
        assert await send(world, "first", 0) == []
        await asyncio.sleep(2)
        assert await held_by(world, "n1") == []
        assert await send(world, "second", 0, 0.8) == ["conflicting"]
        for node in NODES:
            restart(world, node)
        await until(lambda: not world.waiting())
        assert await taken_over(world, "a") == {0: "first"}
        assert await taken_over(world, "b", without_workers=["first"]) == {0: "second"}

    run(scenario)


def test_one_replica_cannot_call_a_differing_report_saved():
    async def scenario(world):
        await close_with_shard_0(world)
        pause(world, "n0/0"), pause(world, "n2/0")
        assert "unavailable" in await send(world, "second", 0, 0.8)

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("how", ["paused", "frames lost"])
def test_a_busy_replica_copies_the_late_reports_that_it_missed(how, monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        monkeypatch.setattr(Pacer, "is_busy", lambda *_: True)
        with monkeypatch.context() as patch:
            drop_frames(patch, "n0/0", unless=Heartbeat | Extension)
            if how == "paused":
                pause(world, "n0/0")
            assert await send(world, "slow", 1) == ["closed"]
            await asyncio.sleep(2)
        if how == "paused":
            resume(world, "n0/0")
            await asyncio.sleep(0.1)
            await until(lambda: not world.waiting())
        else:
            await asyncio.sleep(8)
        assert await held_by(world, "n0") == [1]

    run(scenario)


async def with_a_chain(world):
    await close_with_shard_0(world)
    for shard in range(1, 5):
        assert await send(world, "slow", shard) == ["closed"]
        await asyncio.sleep(2)
    await drop_logs(world)


async def drop_logs(world):
    """So that only the archives have the late reports."""
    for process in world.processes.values():
        process.reducer.archiver.first_sound_segment = process.reducer.ports.log.segment + 1
        process.reducer.ports.log.segment += 1
    await asyncio.sleep(2)


def spoil(world, node, what):
    folder = world.machines[node].disks[f"{node}/0"].archive.folders["late"]
    folder.synced = dict(folder.files)  # damage comes long after the kernel has written everything
    name = max(name for name in folder.files if name.endswith(".data"))
    if what == "folder":
        folder.files.clear(), folder.synced.clear()
    elif what == "file":
        folder.remove(name)
    else:
        at = MARK_BYTES if what == "first record" else len(folder.files[name]) - 200
        folder.write(name, at, bytes(200), sync=True)


@pytest.mark.slow
@pytest.mark.parametrize("what", ["first record", "last record", "folder"])
def test_damaged_late_reports_are_mended_before_the_replica_is_healthy(what):
    async def scenario(world):
        await with_a_chain(world)
        for node in NODES:
            spoil(world, node, what)
            restart(world, node)
            await until(lambda: not world.waiting())
            assert await held_by(world, node) == [1, 2, 3, 4]
        assert len(await taken_over(world)) == 5

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("what", ["first record", "last record", "folder"])
def test_a_damaged_replica_does_not_vouch_for_late_reports_until_it_has_asked_the_others(what):
    async def scenario(world):
        await with_a_chain(world)
        pause(world, "n2/0")
        spoil(world, "n0", what)
        world.kill("n0/0", is_noticed=True)
        world.boot(world.machines["n0"])
        await asyncio.sleep(3)
        with pytest.raises(Unavailable):
            await taken_over(world)
        assert "n0/0" in world.waiting()
        resume(world, "n2/0")
        await until(lambda: not world.waiting())
        assert len(await taken_over(world)) == 5

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("what", ["first record", "last record", "file", "folder"])
def test_late_reports_that_no_replica_can_read_are_called_lost(what):
    async def scenario(world):
        await with_a_chain(world)
        for node in NODES:
            spoil(world, node, what)
            restart(world, node)
        await until(lambda: not world.waiting())
        for node in NODES:
            with pytest.raises(Expired, match="late reports of job old"):
                await taken_over(world)
            restart(world, node, empty=True)
            await until(lambda: not world.waiting())
        with pytest.raises(Expired, match="late reports of job old"):
            await taken_over(world)

    run(scenario)


def test_a_missed_late_report_is_copied_though_more_keep_coming(monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        with monkeypatch.context() as patch:
            drop_frames(patch, "n0/0", unless=Heartbeat | Extension)
            assert await send(world, "slow", 1) == ["closed"]
        for attempt in range(18):
            assert await send(world, "slow", 2, attempt=attempt) == ["closed"]
            await asyncio.sleep(0.5)
        assert 1 in await held_by(world, "n0")

    run(scenario)


def test_every_replica_learns_when_a_report_that_was_sent_again_first_came(monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        with monkeypatch.context() as patch:
            drop_frames(patch, "n0/0", unless=Heartbeat)
            assert await send(world, "early", 1) == ["closed"]
        await asyncio.sleep(0.1)
        assert await send(world, "later", 1) + await send(world, "early", 1) == ["closed"] * 2
        await asyncio.sleep(15)
        late = await world.call(lambda reducer: reducer.ports.archive.late(KEY), "n0/0")
        assert late.array["worker"].tolist() == [key_of("early"), key_of("later")]

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("is_last_copy", [False, True])
def test_a_move_keeps_a_silent_leaver_just_if_it_may_have_the_last_copy(is_last_copy, monkeypatch):
    async def scenario(world):
        rotten, other, leaver = world.map.placement_of(KEY).reducers
        for number in range(40):  # so that the damaged reducer takes over some jobs too
            await finish(world, f"job-{number}")
        await close_with_shard_0(world)
        assert await send(world, "slow", 1, name=rotten) == ["closed"]
        await asyncio.sleep(1)
        with monkeypatch.context() as patch:
            if is_last_copy:
                drop_frames(patch, other, unless=Heartbeat)
            assert await send(world, "slow", 2, name=rotten) == ["closed"]
            await asyncio.sleep(1)
            pause(world, leaver)
            folder = world.machines[rotten[:-2]].disks[rotten].archive.folders["late"]
            folder.replace("00000000.data", folder.files["00000000.data"][:-1] + b"?")
            await world.call(
                lambda reducer: reducer.ports.archive._read(lambda: reducer.ports.archive._late.read(KEY)),
                rotten,
            )
        await asyncio.sleep(20)
        assert world.map.holds(leaver[:-2]) == is_last_copy
        if is_last_copy:
            await asyncio.sleep(2)  # the advice takes 20 s of silence
            assert f"--without {leaver[:-2]}" in world.waiting()[rotten]
            assert world.map.holds(leaver[:-2])
        else:
            assert world.waiting().keys() == {leaver}
        resume(world, leaver)
        await asyncio.sleep(20)
        assert not world.waiting() and len(await taken_over(world)) == 3

    run(scenario, nodes=4, replace_after_s=3)


def test_late_reports_whose_folder_is_rolled_back_on_every_replica_are_called_lost():
    async def scenario(world):
        await close_with_shard_0(world)
        assert await send(world, "slow", 1) == ["closed"]
        await asyncio.sleep(2)
        archives = [world.machines[node].disks[f"{node}/0"].archive for node in NODES]
        copies = [archive.copy().folders["late"] for archive in archives]
        assert await send(world, "slow", 2) == ["closed"]
        await drop_logs(world)
        for node, archive, copy in zip(NODES, archives, copies, strict=True):
            archive.folders["late"] = copy
            restart(world, node)
        await until(lambda: not world.waiting())
        with pytest.raises(Expired, match="late reports of job old"):
            await taken_over(world)

    run(scenario)


def test_a_lost_folder_costs_nothing_that_the_logs_still_have():
    async def scenario(world):
        await close_with_shard_0(world)
        for shard in 1, 2:
            assert await send(world, "slow", shard) == ["closed"]
            await asyncio.sleep(2)
        for node in NODES:
            spoil(world, node, "folder")
            restart(world, node)
        await until(lambda: not world.waiting())
        assert len(await taken_over(world)) == 3

    run(scenario)


@pytest.mark.slow
def test_a_replica_that_missed_what_the_others_have_lost_learns_that_it_is_lost(monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        with monkeypatch.context() as patch:
            drop_frames(patch, "n0/0", unless=Heartbeat)
            assert await send(world, "slow", 1) == ["closed"]
            await drop_logs(world)
            for node in NODES:
                spoil(world, node, "folder")
                restart(world, node)
        await until(lambda: not world.waiting())
        await asyncio.sleep(2)
        assert await send(world, "slow", 2) == ["closed"]
        await asyncio.sleep(20)
        with pytest.raises(Expired, match="late reports of job old"):
            await taken_over(world)

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("restarted", [NODES[1:2], NODES])
def test_rot_in_the_only_copy_of_a_late_report_is_a_loss_just_if_it_was_saved(
    is_saved, restarted, monkeypatch
):
    async def scenario(world):
        await close_with_shard_0(world)
        with monkeypatch.context() as patch:
            for name in ("n0/0", "n2/0")[is_saved:]:
                drop_frames(patch, name, unless=Heartbeat)
            assert await send(world, "slow", 1) == ["closed" if is_saved else "unavailable"]
            await drop_logs(world)
            spoil(world, "n1", "file")
            for node in restarted:
                restart(world, node)
            if is_saved:
                restart(world, "n0", empty=True)
        await until(lambda: not world.waiting())
        await asyncio.sleep(20)
        if is_saved:
            with pytest.raises(Expired, match="late reports of job old"):
                await taken_over(world)
        else:
            for node in NODES:
                restart(world, node, empty=True)
                await until(lambda: not world.waiting())
            assert await taken_over(world) == {0: "first"}

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("ahead", [NODES, ("n0", "n2")])
def test_a_job_whose_only_reports_were_late_and_have_expired_cannot_be_taken_over(ahead):
    async def scenario(world):
        await submit(world, "old", shards=5)
        await world.call(lambda reducer: reducer.jobs.cancel("old"), "n1/0")
        assert await send(world, "slow", 1) == ["closed"]
        await asyncio.sleep(2)
        for node in ahead:
            world.machines[node].skew_s = world.tuning.keep_reports_s + 60
        await asyncio.sleep(10)
        with pytest.raises(Expired if ahead == NODES else (Expired, Unavailable)):
            await taken_over(world)

    run(scenario)


@pytest.mark.slow
def test_many_late_rivals_travel_in_slices(monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        for number in range(300):
            assert await send(world, f"w{number}", 1, number / 301) == ["closed"]
        await drop_logs(world)
        monkeypatch.setattr(values, "SLICE_BYTES", 500)
        monkeypatch.setattr(repair, "MAX_FETCHED_BYTES", 500)
        sizes, encode = [], peers.encode

        def noting(envelope):
            frame = encode(envelope)
            if isinstance(message := envelope[-1], Fetched) or (
                isinstance(message, Extension) and b"done" in message.body
            ):
                sizes.append(len(frame))
            return frame

        monkeypatch.setattr(peers, "encode", noting)
        restart(world, "n0", empty=True)
        await until(lambda: not world.waiting())
        assert await held_by(world, "n0") == [1] * 300
        pause(world, "n1/0")
        await asyncio.sleep(2)
        without = [f"w{number}" for number in range(299)]
        assert await taken_over(world, name="n0/0", without_workers=without) == {0: "first", 1: "w299"}
        assert 0 < max(sizes) < 2000

    run(scenario)


def test_every_rival_is_said_to_conflict_though_one_frame_has_no_time_to_compare_them_all():
    async def scenario(world):
        jobs = [f"j{n}" for n in range(10)]
        for job in jobs:
            await finish(world, job)
        await asyncio.sleep(2)
        read_slowly(world, 0.2)
        rows = b"".join(packed().pack(key_of(job), 0, 1, 0, 0, 0, 0.9, math.inf, 1) for job in jobs)
        receipt = await world.call(lambda reducer: reducer.ingest.save("rival", rows, ()), "n1/0")
        assert (receipt.saved, receipt.conflicting) == (10, list(range(10)))

    run(scenario)


def read_slowly(world, read_s):
    for process in world.processes.values():
        archive = process.reducer.ports.archive

        async def slowly(key, read=archive.counted):
            await asyncio.sleep(read_s)
            return await read(key)

        archive.counted = slowly


@pytest.mark.slow
@pytest.mark.parametrize("read_s", [0.6, 1.5, 3, 10])
def test_a_rival_is_said_to_conflict_though_every_disk_reads_slowly(read_s):
    async def scenario(world):
        await close_with_shard_0(world)
        await submit(world, "open")
        read_slowly(world, read_s)
        for _ in range(int(read_s // CALL_TIMEOUT_S) + 1):
            if (answer := await send(world, "second", 0, 0.8)) != ["unavailable"]:
                break
            assert await report(world, "open", 0) == []
            await asyncio.sleep(1)
        assert answer == ["conflicting"]
        assert await send(world, "first", 0) == []

    run(scenario)
