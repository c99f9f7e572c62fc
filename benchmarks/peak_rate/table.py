"""Prints a run's figures."""

from typing import NamedTuple

import numpy as np

from benchmarks.peak_rate.fleet import BIN_S, BUSY, FRAMES, LATE_MS, MAX_JOBS, SAVES, SESSIONS, STARTS

NORMAL_SHARE, STALLED_SHARE, SETTLED_S = 0.9, 0.5, 10


class Used(NamedTuple):
    kind: str  # a reducer's node, or "other" for the rest of a node, or "load"
    user_s: float
    kernel_s: float
    memory_bytes: int


def back_after(shares, low=STALLED_SHARE):
    """When they came up to 90%, after they were last so low."""
    last_low = (shares < low).nonzero()[0].max(initial=0)
    later = (shares[last_low:] >= NORMAL_SHARE).nonzero()[0]
    return f"in {BIN_S * (last_low + later[0]):.1f} s" if len(later) else "never"


def show_nodes(cores, other, kernel, saved, usages):
    nodes = other + sum(map(sum, cores.values()))
    print(
        f"{1e6 * nodes / max(saved, 1):.1f} µs of the nodes for a rollout: "
        f"{nodes:.2f} cores, {kernel:.2f} in the kernel"
    )
    print(f"cores outside the reducers: {other:.2f}")
    for node, shares in cores.items():
        print(f"cores of {node}'s reducers:", *(f"{share:.2f}" for share in shares))
    largest = [max(one.memory_bytes for one in used.values() if one.kind in cores) / 1e6 for used in usages]
    print(f"the largest reducer went from {largest[0]:,.0f} to {largest[1]:,.0f} MB")


def show(options, marks, board, finals):
    """`finals` has each job's number, and when the team held its result."""
    counts, zero_s = board.counts, board.zero_s

    def show_waits(name, began_s, ended_s):
        ends = ((board.ended_s[number % MAX_JOBS], held_s) for number, held_s in finals)
        if waits_s := [held_s - last_s for last_s, held_s in ends if began_s < last_s < ended_s]:
            usual_s, most_s = np.quantile(waits_s, [0.5, 1])
            print(
                f"{name}, {len(waits_s):,} results came {usual_s:.2f} s after their last rollouts, "
                f"and {most_s:.2f} at most"
            )

    def between(began_s, ended_s, column):
        return counts[:, round((began_s - zero_s) / BIN_S) : round((ended_s - zero_s) / BIN_S), column]

    def busy(began_s, ended_s):
        return between(began_s, ended_s, BUSY).sum(0)

    def rate(began_s, ended_s, column=SAVES):
        return between(began_s, ended_s, column).sum(0).mean() / BIN_S

    (began_s, before), (ended_s, after) = marks.before, marks.after
    hold, cores, kernel = (began_s, ended_s), {}, 0.0
    for pid, used in after.items():
        was = before.get(pid, Used("", 0, 0, 0))
        kernel_s = used.kernel_s - was.kernel_s
        cores.setdefault(used.kind, []).append((used.user_s - was.user_s + kernel_s) / (ended_s - began_s))
        kernel += (used.kind != "load") * kernel_s / (ended_s - began_s)
    load, other, saved = cores.pop("load"), sum(cores.pop("other", ())), rate(*hold)
    offered = options.workers * options.slots / options.mean_s
    print(f"{saved:,.0f} saved a second, of {offered:,.0f} offered, in {rate(*hold, FRAMES):,.0f} frames")
    if cores:
        show_nodes(cores, other, kernel, saved, (before, after))
    late_ms = between(*hold, LATE_MS).max(0)
    print(
        f"the load took {sum(load):.2f} cores, and at most {max(load):.2f} a process. Its ticks were up to "
        f"{late_ms.max()} ms late. It began {between(*hold, SESSIONS).sum():,} sessions in the hold"
    )
    seconds = np.arange(zero_s, marks.ended_s - 1)
    print("thousands saved in each second:", *(f"{rate(at, at + 1) / 1000:.0f}" for at in seconds))
    shares = (np.median(busy(at, at + 1)) / options.workers / options.slots for at in seconds)
    print("percent of the slots busy:", *(f"{100 * share:.0f}" for share in shares))
    show_waits("in the hold", *hold)
    if marks.fault:
        (fault_s, healed_s, healthy_s), normal = marks.fault, min(rate(*hold, STARTS), offered)
        print(
            f"{options.fault} from {fault_s - zero_s:.0f} to {healed_s - zero_s:.0f} s: "
            f"{rate(fault_s, healed_s) / max(saved, 1):.0%} of the rate. "
            f"Healthy {healthy_s - healed_s:.1f} s later. "
            f"{between(fault_s, marks.ended_s, SESSIONS).sum():,} sessions began"
        )
        show_waits("in the fault", fault_s, healed_s)
        show_waits(f"from {SETTLED_S} s after it", healed_s + SETTLED_S, marks.ended_s)
        # Rollouts that began together end together, so starts dip again after an empty fleet has filled.
        for name, span in ("it began", (fault_s, healed_s)), ("it ended", (healed_s, marks.ended_s)):
            second = np.ones(round(1 / BIN_S))
            starts = np.convolve(between(*span, STARTS).sum(0), second, "valid") / normal
            shares = np.convolve(busy(*span), second * BIN_S, "valid") / np.median(busy(*hold))
            print(
                f"after {name}, starts were at 90% {back_after(starts)}, "
                f"and busy slots {back_after(shares, NORMAL_SHARE)}"
            )
