"""A run in which a whole zone is lost at the peak of a steady load, and returns while the load goes on."""

import contextlib
from typing import Any

from clippool.client import Client
from clippool.model.cluster import PartitionCounts
from clippool.model.errors import Unavailable
from clippool.simulate.chaos.faults import FAULTS
from clippool.simulate.chaos.stage import Stage
from clippool.simulate.gates import Gate
from clippool.simulate.run import Placement, Tell, run_round, span_of, summarize
from clippool.simulate.workload import Workload, rounds_of

BEFORE_S, AFTER_S = 5, 15  # for how long jobs end before the loss, and after the return
MAX_JOB_S = 3


def workload(seed: int, down_s: float, **given: Any) -> Workload:
    return rounds_of("chaos", seed, duration_s=BEFORE_S + down_s + AFTER_S, **given)[0]


def run(
    stage: Stage, fault: str, down_s: float, load: Workload, where: Placement, tell: Tell, *, per_job: bool
) -> dict[str, Any]:
    """The load's usual summary, with three more gates."""
    nodes, active = stage.pick("zone"), contextlib.ExitStack()
    counts: PartitionCounts | None = None

    def strike() -> None:
        active.enter_context(FAULTS[fault].cause(stage, nodes))
        tell(f"{fault}: {', '.join(nodes)}")

    def bring_back() -> None:
        nonlocal counts
        with Client([stage.cluster.url(name) for name in stage.names if name not in nodes]) as client:
            counts = client.cluster().partitions
        active.close()
        tell("the zone returns")

    lost_at_s = load.map_s + BEFORE_S
    played = run_round(
        load, where, stage.cluster, tell, [(lost_at_s, strike), (lost_at_s + down_s, bring_back)]
    )
    summary = summarize([played], per_job=per_job)
    longest_s = max(summary[name]["max_s"] for name in ("latency", "submits") if name in summary)
    gates = [
        Gate("quick", longest_s <= MAX_JOB_S, f"the slowest submit or result took {span_of(longest_s)}"),
        _steady(counts),
        _recovered(stage),
    ]
    is_valid = summary["valid"] and all(gate.passed for gate in gates)
    return summary | {"gates": summary["gates"] + gates, "valid": is_valid}


def _steady(counts: PartitionCounts | None) -> Gate:
    if not counts:
        return Gate("steady", False, "the cluster did not count its partitions")
    detail = (
        f"without the zone, {counts.unavailable:,} partitions were unavailable, {counts.moving:,} were "
        f"moving and {counts.under_replicated:,} were short of a replica"
    )
    return Gate("steady", not (counts.unavailable or counts.moving), detail)


def _recovered(stage: Stage) -> Gate:
    try:
        stage.wait_healthy()
    except Unavailable as error:
        return Gate("recovers", False, str(error))
    return Gate("recovers", True, "every node is healthy again, with no operator")
