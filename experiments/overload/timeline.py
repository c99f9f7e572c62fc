"""Prints a surge's timeline from the files that `sitecustomize.py` writes: `timeline.py TRACE [SECONDS]`.

A line has the jobs accepted each second, the unanswered ones, the slowest submit, and the p99 and the worst
of the jobs whose map phase ended then. For each reducer, it has the speed, pace and work done in tens of
thousands, the worst lag and the worst wait for a close. `x` marks one that cannot vote, and
`c` one that copies. Then come the shares of time that the process ran, that its loop ran and that its loop
waited for a core, the map's version, and `S` in a surge.
"""

import sys
from collections import Counter, defaultdict
from pathlib import Path

SUBMIT_AHEAD_S = 3


def lines_of(path, span_s, brief=False):
    start, *jobs = [line.split() for line in Path(f"{path}.jobs").read_text().splitlines()]
    reducers, submits, closes = defaultdict(lambda: defaultdict(list)), defaultdict(list), defaultdict(list)
    for second, name, *rest in map(str.split, Path(path).read_text().splitlines()):
        figures = dict(zip(rest[::2], map(float, rest[1::2]), strict=True))
        reducers[(int(second) - float(start[0])) // span_s][name].append(figures)
    for _, status, *times in jobs:
        submit_s, accepted_s, end_s, latency_s = map(float, times)
        submits[submit_s // span_s].append((status, accepted_s - submit_s))
        closes[end_s // span_s] += [latency_s] * (status == "final")
    for span in sorted(one for one in submits if one >= 0):
        taken, late = [s for status, s in submits[span] if status == "final"], sorted(closes[span]) or [0]
        unanswered = sum(status == "unavailable" for status, _ in submits[span])
        parts = [
            f"{span * span_s:.0f} {len(taken) / span_s:.0f}{f'!{unanswered}' * bool(unanswered)} "
            f"{max(taken, default=0):.1f} {late[int(0.99 * len(late))]:.1f} {late[-1]:.1f}"
        ]
        for _, some in sorted(reducers[span].items()):
            last, (lag_s, close_s) = some[-1], (max(one[name] for one in some) for name in ("lag", "closes"))
            rates = "/".join(f"{last[name] / 10:.0f}" for name in ("speed", "pace", "done"))
            mark = "c" * int(last["copying"]) if last["votes"] else "x"
            seconds = max(len(some) - 1, 1)
            shares = (f"{(last[name] - some[0][name]) / seconds:.2f}" for name in ("cpu", "own", "waited"))
            more = "" if brief else f" {' '.join(shares)} m{last['map']:.0f}{'S' * int(last['surge'])}"
            parts.append(f"{rates} {lag_s:.2f}+{close_s:.1f}{mark}{more}")
        yield "|".join(parts).replace(" 0.", " .").replace("+0.", "+.")


def unanswered_in(path):
    """For each second that has any: how many of its submits got no answer."""
    jobs = map(str.split, Path(f"{path}.jobs").read_text().splitlines()[1:])
    seconds = Counter(int(float(at)) for _, status, at, *_ in jobs if status == "unavailable")
    return [f"{second}!{count}" for second, count in sorted(seconds.items())][:10]


def upset_after(path, end_s):
    """By the second since the surge's end: how many jobs were refused (r), and how many took 1 s (s)."""
    jobs = map(str.split, Path(f"{path}.jobs").read_text().splitlines()[1:])
    seconds = Counter(
        (int(since_s), "s" if status == "final" else "r")
        for _, status, at, *_, latency_s in jobs
        if float(latency_s) >= 1 and (since_s := float(at) + SUBMIT_AHEAD_S - end_s) > 0
    )
    return [f"{second}{how}{count}" for (second, how), count in sorted(seconds.items())][-12:]


if __name__ == "__main__":
    print(*lines_of(sys.argv[1], float((*sys.argv, 4)[2])), sep="\n")
