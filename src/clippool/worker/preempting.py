"""Lets a job that `preempts` take slots from its owner's draws of other tasks, which its leader cannot see.

The victims are those that began last, as in `scheduler.preemption`, and each is lost as `preempted`.
"""

from collections.abc import Iterable, Mapping

from clippool.model.causes import Cause
from clippool.wire.fleet import PREEMPTS, Happened
from clippool.worker.crew import Crew
from clippool.worker.draw import Draw
from clippool.worker.messages import Ended
from clippool.worker.uplink import Uplink


def is_urgent(draw: Draw) -> bool:
    return bool(draw.grant.urgency & PREEMPTS)


def outranks(uplinks: Mapping[str, Uplink], draw: Draw, other: Draw) -> bool:
    """Only across tasks."""
    if draw.task == other.task or draw.brief.owner != other.brief.owner:
        return False
    return uplinks[draw.task].priority_of(draw) > uplinks[other.task].priority_of(other)


def review(uplinks: Mapping[str, Uplink], crew: Crew, next: Draw | None, now: float) -> bool:
    """`next` is the grant whose affinity has the next turn. Returns whether any urgent grant waits."""
    holders = [process for process in crew.processes.values() if process.affinity]
    switching = [draw for draw in (next, *crew.unplaced.values()) if draw and is_urgent(draw)]
    for draw in switching:
        own = [process for process in holders if draw.brief.affinity not in (None, process.affinity)]
        rest = [one for process in own for one in (*process.running.values(), *process.waiting.values())]
        if all(outranks(uplinks, draw, one) for one in rest):  # or stopping them would not help
            _stop(crew, rest, now)
    has_any = bool(switching)
    for process in crew.processes.values():
        urgent = [one for one in process.waiting.values() if is_urgent(one) and not one.is_recalled]
        staying = [one for one in reversed(process.running.values()) if not one.verdict]
        has_any |= bool(urgent)
        for draw in urgent[max(process.slots - len(staying), 0) :]:
            victims = [one for one in staying if not one.verdict and outranks(uplinks, draw, one)]
            _stop(crew, victims[:1], now)
    return has_any


def _stop(crew: Crew, victims: Iterable[Draw], now: float) -> None:
    for one in victims:
        if one.started_at is None:
            crew.recall(one, now)
        elif not one.verdict:
            why = "a job of a higher priority preempted it"
            crew.stop(one, now, Ended(one.grant.id, now, Happened.LOST, [], Cause.PREEMPTED, why))
