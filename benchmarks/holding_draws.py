"""What a replica pays to take, hold, show and seal draws. It runs one replica's code, with no I/O.

python -m benchmarks.holding_draws [SCALE]

A scale of 0.1 has a tenth of the jobs, or of the rollouts in the largest ones.
"""

import os
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import median

import numpy as np

from clippool.model.draws import AGE, DRAW, Draws, Runner, Stage, merged
from clippool.model.note import Note
from clippool.model.runner_index import RunnerIndex
from clippool.model.spec import Spec, StoredSpec
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.state import State
from clippool.protocol.draws.answers import on_claim, on_get_draws
from clippool.protocol.draws.claims import held_in
from clippool.protocol.draws.intake import take_write
from clippool.protocol.messages import Claim, Copy, GetDraws, Prepare, ReadJob, Write, decode_message, encode
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap
from clippool.protocol.reports.draws.batches import HEAD
from clippool.protocol.reports.values import Entry, Reports

URI_BYTES, PER_SHARD = 37, 40
FLEET = {one.key: one for one in (Runner(f"worker-{at}", run_id=f"{at:016x}") for at in range(1000))}
KEYS, RANDOM = np.fromiter(FLEET, np.uint64), np.random.default_rng(0)


def replica_with(jobs: int, rollouts: int) -> Replica:
    replica, spec = (
        Replica("a/0", State(lambda key: None)),
        {"task": "t:run", "rollouts_per_shard": PER_SHARD},
    )
    replica.run_id = 1
    replica.adopt(PartitionMap.first([("a/0",)] * PARTITIONS).claim("a/0", 1))
    replica.recover(range(PARTITIONS), replica.tenure(replica.map.placement(0)))
    entry = Entry("job", StoredSpec.of(Spec(rollouts // PER_SHARD, 3600, **spec)), 0, 1)
    for key in range(jobs):
        replica.on_copy(Copy(key, entry, [], Reports(), Note(), 0), 0)
        replica.state.jobs[key].adopt(1)
    return replica


def write_of(replica: Replica, numbers: np.ndarray, stage: Stage | None, draw: int = 0) -> Write:
    """`numbers` has a row for each job. With no stage, they get only ages."""
    (jobs, each), flat = numbers.shape, numbers.ravel()
    heads, rows, ages = (
        np.zeros(jobs, HEAD),
        np.zeros(len(flat) * bool(stage), DRAW),
        np.zeros(len(flat) * (not stage), AGE),
    )
    heads["key"], heads["nonce"], heads["epoch"], heads["metrics"] = range(jobs), 1, 1, 1
    heads["rows" if stage else "ages"] = each
    (rows if stage else ages)["rollout"], ages["seconds"] = flat, 5
    rows["stage"], rows["draw"], rows["epoch"], rows["seconds"] = stage or 0, draw, 1, 30
    rows["runner"], rows["uri_bytes"] = (
        RANDOM.choice(KEYS, len(rows)),
        (size := URI_BYTES * (stage == Stage.SCORED)),
    )
    heads["text_bytes"], runners = (
        each * size,
        {key: FLEET[key].packed for key in np.unique(rows["runner"]).tolist()},
    )
    columns = (
        rows.tobytes(),
        RANDOM.random(len(rows)).tobytes(),
        RANDOM.bytes(len(rows) * size),
        ages.tobytes(),
    )
    return Write(replica.map.version, heads.tobytes(), *columns, runners)


def seconds(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


def take(replica: Replica, write: Write) -> tuple[float, float]:
    """The seconds to take it, and to decode it and encode its record."""
    frame, outcomes = encode(write), []
    take_s = seconds(lambda: outcomes.extend(take_write(replica, write, 0).outcomes))
    codec_s = seconds(lambda: (decode_message(frame), list(map(encode, replica.out.records))))
    replica.out.records.clear()
    if any(outcomes):
        raise RuntimeError("a part was refused")
    return take_s, codec_s


def turns(jobs: int, rollouts: int, each: int) -> Iterator[np.ndarray]:
    order = RANDOM.permutation(rollouts)
    return (np.tile(order[at : at + each], (jobs, 1)) for at in range(0, rollouts, each))


def resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def writing(jobs: int, rollouts: int, each: int) -> None:
    replica, times = replica_with(jobs, rollouts), {Stage.GRANTED: [], None: [], Stage.SCORED: []}
    before = resident_bytes()
    for numbers in turns(jobs, rollouts, each):
        for stage, found in times.items():
            found.append(take(replica, write_of(replica, numbers, stage)))
    print(f"{jobs:,} jobs of {rollouts:,}, {jobs * each:,} rows a write:")
    for stage, found in times.items():
        kind = stage.name.lower() if stage else "ages"
        take_us, codec_us = np.mean(found, axis=0) * 1e6 / (jobs * each)
        print(f"  {kind:8} {take_us:.3f} µs a row, and {codec_us:.3f} to decode and log")
    print(f"  {(resident_bytes() - before) / (jobs * rollouts):.0f} resident bytes a rollout")


def filled(jobs: int, rollouts: int, scored: float, lost: float, running: int) -> Replica:
    replica, order = replica_with(jobs, rollouts), np.tile(RANDOM.permutation(rollouts), (jobs, 1))
    again, done = int(lost * scored * rollouts), int(scored * rollouts)
    for first, end, stage, draw in (
        (0, again, Stage.LOST, 0),
        (0, again, Stage.SCORED, 1),
        (again, done, Stage.SCORED, 0),
        (done, done + running, Stage.GRANTED, 0),
        (done, done + running, None, 0),
    ):
        for at in range(first, end, step := 400_000 // jobs):
            take(replica, write_of(replica, order[:, at : min(at + step, end)], stage, draw))
    return replica


def claiming(jobs: int, rollouts: int, running: int) -> None:
    replica, answers = filled(jobs, rollouts, 0.5, 0.01, running), []
    claim = Claim(replica.map.version, dict.fromkeys(range(jobs), 2))
    read_s = seconds(lambda: answers.append(on_claim(replica, claim, 0)))
    size = len(encode(answers[0]))
    carry_s = seconds(lambda: held_in(decode_message(encode(answers[0])), range(jobs), RunnerIndex()))
    print(
        f"A claim of {jobs:,} half-done jobs of {rollouts:,}, with {jobs * running:,} open draws:",
        f"{read_s:.2f} s to read, {carry_s:.2f} s to encode and decode, {size / 1e6:.0f} MB",
    )


def claiming_a_large_job(rollouts: int) -> None:
    """A tenth of its rollouts have lost a draw, and another replica lacks the first 10,000."""
    replica, version, took_s = filled(1, rollouts, 1, 0.1, 0), 2, []
    claim, answers = Claim(version, {0: 2}), []
    while not answers or (claim := Claim(version, {0: 2}, answers[-1].jobs[0].next)).start:
        took_s.append(
            seconds(lambda claim=claim: answers.append(on_claim(replica, claim, 0)) or encode(answers[-1]))
        )
    asked = GetDraws(version, 0, np.arange(10_000, dtype="<u4").tobytes())
    fetch_s = seconds(lambda: encode(on_get_draws(replica, asked, 0)))
    print(
        f"A claim of one job of {rollouts:,}, with uris of {URI_BYTES:,} bytes: {len(took_s)} pages,",
        f"{sum(len(encode(one)) for one in answers) / 1e6:.0f} MB, {sum(took_s) * 1e3:.0f} ms in all,",
        f"{max(took_s) * 1e3:.0f} ms at most at once, and {fetch_s * 1e3:.1f} ms for a fetch",
    )


def sealing(jobs: int, rollouts: int, lost: float) -> None:
    replica, steps = filled(jobs, rollouts, 1, lost, 0), {}
    version, names = replica.map.version, replica.state.names
    for key, job in replica.state.jobs.items():
        prepare = Prepare(
            version, key, 1, (version, 1, 0), job.table.checksum(), draw_sums=job.table.draws.sums()
        )
        sealed = list[Draws]()
        for name, work in {
            "progress": lambda key=key: replica.on_read_job(ReadJob(version, key, "progress", start=0), 0),
            "coverage": job.is_covered,
            "promise": lambda prepare=prepare: replica.on_prepare(prepare, 0),
            "copy": lambda job=job, sealed=sealed: sealed.append(job.table.draws.sealed()),
            "copy and digest": lambda job=job: job.table.snapshot(names),
            "a union by sorting instead": lambda sealed=sealed: merged(
                sealed[0], sealed[0].take(np.arange(9))
            ),
        }.items():
            steps.setdefault(name, []).append(seconds(work) * 1e3)
    print(
        f"A job of {rollouts:,}, {lost:.0%} lost, in ms:",
        ", ".join(f"{name} {median(ms):.2f}" for name, ms in steps.items()),
    )


def main(scale: float = 1) -> None:
    def scaled(count: int) -> int:
        return max(round(count * scale), 1)

    writing(scaled(2000), 1000, 1)
    writing(scaled(100), 40_000, 20)
    writing(1, 20_000 * scaled(50), 20_000)
    claiming(scaled(2000), 10_000, 237)
    claiming_a_large_job(40_000 * scaled(50))
    for share in 0, 0.1:
        sealing(scaled(20), 40_000, share)
        sealing(3, 20_000 * scaled(50), share)


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
