"""The lab's fleet: each machine's size and faults, and the workers that live on it one after another."""

import math
from collections.abc import Iterator
from functools import lru_cache
from random import Random
from typing import NamedTuple

from clippool.simulate.lab.shape import RUNNING, ZONES, Lab

SPARE = 1.1  # slots for each rollout that should be running, since some are faulty or being replaced
FEWEST_SLOTS, MOST_SLOTS = 32, 128
LARGE_SLOTS, LARGE_ONE_IN = 2_000, 250
SLOWNESS = 20
LOST_PASSES = 0.5, 1.0  # the shares of their passes that broken workers score as failures, in turn
WAVE_SHARE, SMALLEST_WAVE = 0.05, 3  # of the machines
NOTICE = 0.2  # from a SIGTERM to the kill, in mean rollouts
REPLACED_AFTER = 0.05, 0.35  # the least and the most, in mean rollouts


class Life(NamedTuple):
    """One worker. It gets a SIGTERM at `drains_at`, if that is before it dies."""

    zone: int
    starts_at: float
    drains_at: float = math.inf
    dies_at: float = math.inf


class Machine(NamedTuple):
    number: int
    slots: int
    lives: list[Life]
    slowness: float = 1
    breaks_at: float = math.inf
    lost_passes: float = 0


@lru_cache(maxsize=1)
def machines_of(lab: Lab) -> list[Machine]:
    """Half of the preemptions come with notice, and half in waves without.

    Slow and broken machines are lost only with their zone, since a new name would hide what they had done.
    """
    chance = Random(f"{lab.seed}/machines")
    order = chance.sample(range(lab.workers), lab.workers)
    faulty = lab.broken_workers + round(lab.slow * lab.workers)
    broken, slow, sound = order[: lab.broken_workers], order[lab.broken_workers : faulty], order[faulty:]
    hazard = lab.preempted / (1 - lab.preempted) / 2  # of each kind, in a mean rollout's time

    def times(rate: float) -> Iterator[float]:
        at = 0.0
        while rate and (at := at + chance.expovariate(rate / lab.rollout_s)) < lab.horizon_s:
            yield at

    losses: list[list[tuple[float, float]]] = [[] for _ in order]  # each one's time, and its notice
    wave = min(max(round(WAVE_SHARE * len(sound)), SMALLEST_WAVE), len(sound))
    for at in times(hazard * len(sound) / wave):
        for number in chance.sample(sound, wave):
            losses[number].append((at, 0))
    for number in sound:
        losses[number] += [(at, NOTICE * lab.rollout_s) for at in times(hazard)]
        losses[number] += [(at, 0) for at in times(lab.crashed)]
    machines = [
        Machine(number, slots, _lives(lab, number % ZONES, losses[number], chance))
        for number, slots in enumerate(_sizes(lab))
    ]
    for number in slow:
        machines[number] = machines[number]._replace(slowness=SLOWNESS)
    for turn, number in enumerate(broken):
        at, share = chance.uniform(0, sum(lab.hold) / 2), LOST_PASSES[turn % len(LOST_PASSES)]
        machines[number] = machines[number]._replace(breaks_at=at, lost_passes=share)
    return machines


def _sizes(lab: Lab) -> list[int]:
    """In order of size, so that processes that take the machines in turn get equal work."""
    large = lab.workers // LARGE_ONE_IN
    usual, span = lab.workers - large, MOST_SLOTS - FEWEST_SLOTS
    mean = (SPARE * RUNNING * lab.scale - large * LARGE_SLOTS) / usual
    power = span / (mean - FEWEST_SLOTS) - 1  # a uniform number to this power gives that mean
    sizes = [round(FEWEST_SLOTS + span * ((at + 0.5) / usual) ** power) for at in range(usual)]
    return sizes + [LARGE_SLOTS] * large


def _lives(lab: Lab, zone: int, losses: list[tuple[float, float]], chance: Random) -> list[Life]:
    """The lost zone's workers are replaced in the other zones."""
    lives, starts_at = [], chance.uniform(0, lab.rollout_s)
    with_zone = [(lab.zone_lost_at, 0.0)] if lab.loses_zone and zone == lab.lost_zone else []
    for at, notice_s in sorted(losses + with_zone):
        if at > starts_at:
            lives.append(Life(zone, starts_at, max(at - notice_s, starts_at), at))
            starts_at = at + chance.uniform(*REPLACED_AFTER) * lab.rollout_s
        if zone == lab.lost_zone and at >= lab.zone_lost_at:
            zone = (zone + chance.randrange(1, ZONES)) % ZONES
    return [*lives, Life(zone, starts_at)]
