"""Keeps a costly task where it is led, and hands one over if two crowd a core.

A task's leader is the reducer that its name hashes to, unless a heartbeat *pins* it elsewhere. Of the pins
that are made by and name a reducer that may lead, the one with the highest serial stands. Reducers may differ
on that for a moment, which costs only time, since a leader fences each job that it takes.
"""

import math
from collections.abc import Mapping, Sequence

from clippool.model.spec import key_of
from clippool.protocol.messages import Heartbeat

Pins = dict[str, tuple[int, str]]  # by task: its serial and its reducer

# These are shares of a core, which a reducer spends on leaders' turns.
COSTLY = 0.05  # from which a task is pinned. Its move would take long enough to idle its fleet
CROWDED, LEAST_GAIN = 0.35, 0.1
MAX_PINS = 16  # of one reducer
HANDOVER_S = 4.0  # in which a task's new leader must pin it. Its old one hands over no other meanwhile


def standing(heartbeats: Mapping[str, Heartbeat], reducers: Sequence[str]) -> dict[str, str]:
    """By task, its reducer. `reducers` are those that may lead."""
    pins = sorted((pin, task) for name in reducers for task, pin in heartbeats[name].pins.items())
    return {task: reducer for (_, reducer), task in pins if reducer in reducers}


def should_shed(share: float, heartbeats: Mapping[str, Heartbeat], reducers: Sequence[str]) -> bool:
    """Whether a reducer that leads so much should leave its workers' connections to the others."""
    return share > CROWDED and 2 * sum(heartbeats[one].leads_share < share / 2 for one in reducers) > len(
        reducers
    )


class Pinner:
    """One reducer's pins."""

    def __init__(self, name: str) -> None:
        self._name, self._pins, self._handed_at = name, Pins(), -math.inf

    def review(
        self,
        costs: Mapping[str, float],
        heartbeats: Mapping[str, Heartbeat],
        reducers: Sequence[str],
        now: float,
    ) -> Pins:
        """`costs` has the share of a core of each task that it leads."""

        def new_pin(task: str, reducer: str) -> tuple[int, str]:
            serials = (beat.pins[task][0] for beat in heartbeats.values() if task in beat.pins)
            return max(serials, default=0) + 1, reducer

        name, is_handing = self._name, now < self._handed_at + HANDOVER_S
        pinned, handed = standing(heartbeats, reducers), {}
        if is_handing:
            handed = {task: pin for task, pin in self._pins.items() if pin[1] != name}
        costly = [task for task, cost in costs.items() if cost >= COSTLY or task in pinned]
        costly = sorted(costly, key=costs.__getitem__, reverse=True)[:MAX_PINS]
        own = {task: pin for task, pin in self._pins.items() if pin[1] == name}
        self._pins = {task: own.get(task) or new_pin(task, name) for task in costly} | handed
        if not is_handing and len(costly) > 1 and (total := sum(costs.values())) > CROWDED:
            task, ready = (
                costly[1],
                [one for one in reducers if one != name and not heartbeats[one].waiting_for],
            )
            # Others may choose at the same moment. Among idle reducers, each task has its own preference.
            ranked = ((round(heartbeats[one].leads_share, 1), key_of(f"{task}\0{one}"), one) for one in ready)
            share, _, reducer = min(ranked, default=(math.inf, 0, ""))
            if costs[task] >= LEAST_GAIN and share + costs[task] + LEAST_GAIN <= total:
                self._pins[task], self._handed_at = new_pin(task, reducer), now
        return self._pins
