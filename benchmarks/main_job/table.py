"""Prints where a run's time went."""

import heapq
import json

import numpy as np

from benchmarks.main_job import takeover
from benchmarks.main_job.meter import COLUMNS, KERNEL, MEMORY, QUEUED, USER, WORKERS_EVERY_S, WRITTEN
from benchmarks.main_job.task import ENDS, SECONDS, STARTS, draw


def ideal_ends(options):
    """When each job would end on the sound slots: smallest first, with no delay and no foresight."""
    free_at, ends = [0.0] * ((options.workers - options.slow_workers) * options.slots), []
    for number in np.argsort(options.shards_by_job, kind="stable").tolist():
        last = 0
        for rollout in range(options.shards_by_job[number] * options.rollouts):
            seconds = draw(number, rollout // options.rollouts, options.mean_s)[1]
            last = max(last, heapq.heapreplace(free_at, free_at[0] + seconds) + seconds)
        ends.append(last)
    return ends


def _phase(name, seconds):
    if len(seconds):
        print(f"{name:44}", *(f"{each:9.2f}" for each in np.quantile(seconds, [0.5, 0.9, 0.99, 1])))


def _active_seconds(workers, column, which):
    return [np.flatnonzero(one[:, column])[which] + 1 for one in workers if one[:, column].any()]


def _print_phases(jobs, sound, ideal):
    print(f"{'Seconds':44}      half       90%       99%      last")
    _phase("A job is accepted", [job["submitted"] for job in jobs])
    _phase("A worker starts its first rollout", _active_seconds(sound, STARTS, 0))
    _phase("A worker starts its last", _active_seconds(sound, STARTS, -1))
    _phase("A worker ends its last", _active_seconds(sound, ENDS, -1))
    _phase("A job's last counted rollout ends", [job["last_end"] for job in jobs])
    _phase("The team holds its result", [job["held"] for job in jobs])
    _phase("The same in the ideal schedule", ideal)
    whole = [job["held"] - job["last_end"] for job in jobs if job["share"] == 1]
    short = [job["held"] - job["last_end"] for job in jobs if job["share"] < 1]
    _phase(f"Last rollout to result, in {len(whole)} whole jobs", whole)
    _phase(f"The same, in {len(short)} that gave up overdue draws", short)
    _phase("Reading a job's rollouts afterwards", [job["read_s"] for job in jobs])


def _used(rows, kind):
    """What each process used between its first and last rows."""
    first, last = {}, {}
    for row in rows:
        first, last = row[kind] | first, last | row[kind]
    return np.array([np.subtract(last[pid], first[pid]) for pid in first]).reshape(-1, len(COLUMNS))


def _machine_line(rows, busy):
    first, last = busy[0], busy[-1]
    span_s = last["t"] - first["t"]
    line = (
        f"idle {(last['idle'] - first['idle']) / (last['all'] - first['all']):.0%}, "
        f"disk busy {(last['disk_ms'] - first['disk_ms']) / span_s / 1000:.0%}, "
        f"sent {(last['sent'] - first['sent']) / span_s / 1e6:.1f} MB/s"
    )
    if len(each := _used(busy, "nodes") / span_s):
        total, largest = each.sum(0), max(one[MEMORY] for row in rows for one in row["nodes"].values())
        line += (
            f"; cores of nodes: computing {total[USER]:.2f}, in the kernel {total[KERNEL]:.2f}, queued "
            f"{total[QUEUED]:.2f}, the busiest process {(each[:, USER] + each[:, KERNEL]).max():.2f}; "
            f"wrote {total[WRITTEN] / 1e6:.1f} MB/s; largest process {largest / 1e9:.2f} GB"
        )
    return line


def _print_machines(out, t0, queued_s, total_s):
    """Returns all nodes' and all workers' processor time, and the nodes' cores while work was queued."""
    nodes_s = workers_s = cores = 0
    for path in sorted(out.rglob("meter-*.jsonl")):
        rows = [json.loads(line) for line in path.read_text().splitlines()]
        rows = [row for row in rows if -WORKERS_EVERY_S <= row["t"] - t0 <= total_s + WORKERS_EVERY_S]
        nodes_s += _used(rows, "nodes")[:, [USER, KERNEL]].sum()
        workers_s += _used(rows, "workers")[:, [USER, KERNEL]].sum()
        if len(busy := [row for row in rows if 0 <= row["t"] - t0 <= queued_s + 1]) > 1:
            print(f"{path.stem.removeprefix('meter-')}: {_machine_line(rows, busy)}")
            cores += _used(busy, "nodes")[:, [USER, KERNEL]].sum() / (busy[-1]["t"] - busy[0]["t"])
    return nodes_s, workers_s, cores


def run(options):
    record = json.loads(next(options.out.rglob("team.json")).read_text())
    if not (jobs := [job for job in record["jobs"] if "right" in job]):
        return False
    counts = {name: one for path in options.out.rglob("workers-*.npz") for name, one in np.load(path).items()}
    sound = np.array([one for name, one in counts.items() if int(name[1:]) >= options.slow_workers])
    sound, steps = sound[:, :SECONDS], sound[:, SECONDS:].sum(0)
    slots, rollouts = len(sound) * options.slots, sum(options.shards_by_job) * options.rollouts
    held, ideal = [job["held"] for job in jobs], ideal_ends(options)
    _print_phases(jobs, sound, ideal)

    starts, ends = sound.sum(0).T
    nearly_all_s = np.searchsorted(starts.cumsum(), 0.99 * rollouts) + 1
    queued_s = int(min(np.quantile(_active_seconds(sound, STARTS, -1), 0.9), nearly_all_s))
    running = (starts - ends)[:queued_s].cumsum().mean() / slots
    print(
        f"Until {queued_s} s, when the queue ran out: {ends[:queued_s].mean():,.0f} scores a second; "
        f"sound slots ran {running:.0%} of the time, and waited for the cluster {1 - running:.0%}"
    )
    nodes_s, workers_s, cores = _print_machines(options.out, record["t0"], queued_s, max(held))
    if options.kill_at_s:
        print(takeover.describe(steps, slots, queued_s - 1 - options.kill_at_s))

    z, started = (
        np.array([job["z"] for job in jobs]),
        sum(one[:SECONDS, STARTS].sum() for one in counts.values()),
    )
    print(
        f"{sum(job['right'] for job in jobs)} of {options.jobs} right; least share counted "
        f"{min(job['share'] for job in jobs):.4f}; bias toward slow outcomes {z.mean():+.2f} SE, "
        f"RMS error {np.sqrt((z**2).mean()):.2f} SE; extra rollouts {started / rollouts - 1:.1%}"
    )
    workers = "not measured" if options.light else f"{workers_s / rollouts * 1e6:.0f} us"
    print(
        f"{max(held):.0f} s for an ideal {max(ideal):.0f}: stretch {max(held) / max(ideal):.2f}, and "
        f"{np.mean(held) / np.mean(ideal):.2f} for the mean job; CPU for a rollout: workers "
        f"{workers}, nodes {nodes_s / rollouts * 1e6:.0f} us, "
        f"or {cores / max(ends[:queued_s].mean(), 1) * 1e6:.0f} us while work was queued"
    )
    return True
