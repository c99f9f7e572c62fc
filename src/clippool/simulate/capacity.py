"""The highest rate that a cluster holds, and what it does when it is offered far more."""

import math
from collections.abc import Callable
from typing import Any

from clippool.simulate.run import Round, percentiles
from clippool.simulate.workload import Workload

MAX_P99_S = 1.0
MAX_GROWTH, GROWTH_SLACK_MB = 1.1, 20
STEP = 1.5
MIN_RATE = 1
# The share of capacity that must finish, the p99 of accepted jobs, and the seconds until all is normal.
SURGE_TARGET, SURGE_TARGET_WITH_KILL = (0.9, MAX_P99_S, 5.0), (0.7, 1.5, 10.0)

Summary = dict[str, Any]


def why_not_held(summary: Summary) -> str | None:
    """Memory is flat if the last quarter of the hold needs little more than the second did."""
    if starved := summary["starved"]:
        return str(starved)
    if (p99_s := summary["latency"]["p99_s"]) >= MAX_P99_S:
        return f"p99 is {p99_s:.2f} s"
    if failed := [gate.detail for gate in summary["gates"] if not gate.passed]:
        return str(failed[0])
    sizes = [line["reducer_rss_mb"] for line in summary["progress"] if "reducer_rss_mb" in line]
    if quarter := len(sizes) // 4:
        early, late = max(sizes[quarter : 2 * quarter]), max(sizes[-quarter:])
        if late > MAX_GROWTH * early + GROWTH_SLACK_MB:
            return f"the largest reducer grew from {early:.0f} to {late:.0f} MB"
    return None


def search(holds: Callable[[int], bool], rate: int, within: float, most: int) -> int:
    """Steps up or down until one rate holds and another does not, then halves the gap. 0 if none holds."""
    held, failed = 0, math.inf
    while rate not in (held, failed) and failed > held * (1 + within) and failed > MIN_RATE:
        held, failed = (rate, failed) if holds(rate) else (held, rate)
        if held and failed < math.inf:
            rate = round(math.sqrt(held * failed))
        else:
            rate = min(math.ceil(rate * STEP), most) if held else max(math.floor(rate / STEP), MIN_RATE)
    return held


def judge_surge(done: Round, capacity: float, *, lost_a_node: bool = False) -> Summary:
    """A job belongs to the phase in which its map starts."""
    load: Workload = done.load
    start_s, end_s = load.surge_at_s, load.surge_at_s + load.surge_s
    during = [one for one in done.outcomes if start_s <= load.start_s(one.job) < end_s]
    accepted = [one.latency_s for one in during if one.is_owed(load)]
    finished = sum(latency_s < math.inf for latency_s in accepted) / load.surge_s
    upset = [load.start_s(one.job) - end_s for one in done.outcomes if one.latency_s >= MAX_P99_S]
    refused = [load.start_s(one.job) - end_s for one in done.outcomes if not one.is_owed(load)]
    latency = percentiles(accepted or [math.inf])
    figures = {
        "offered_per_s": len(during) / load.surge_s,
        "accepted_per_s": len(accepted) / load.surge_s,
        "finished_per_s": finished,
        "finished_share_of_capacity": finished / capacity,
        "accepted_latency": latency,
        "unanswered_submits": sum(one.status == "unavailable" for one in done.outcomes),
        "refused_after_s": max([0, *refused]),
        "normal_after_s": max([0, *upset]),
    }
    share, p99_s, recovery_s = SURGE_TARGET_WITH_KILL if lost_a_node else SURGE_TARGET
    met = finished >= share * capacity and latency["p99_s"] <= p99_s
    met = met and not figures["unanswered_submits"] and max([0, *upset]) <= recovery_s
    return figures | {"met": met}
