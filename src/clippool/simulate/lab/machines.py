"""The lab's fleet: each machine's size and faults, and the workers that live on it one after another."""

import math
from collections.abc import Iterator
from functools import lru_cache
from random import Random
from typing import NamedTuple

from clippool.simulate.lab.shape import RUNNING, ZONES, Batch, Lab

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
    link_slows_at: float = math.inf


@lru_cache(maxsize=1)
def machines_of(lab: Lab) -> list[Machine]:
    """Slow and broken machines are lost only with their zone: a new name would hide what they had done."""
    chance, batch = Random(f"{lab.seed}/machines"), lab.batch
    order = chance.sample(range(lab.workers), lab.workers)
    faulty = lab.broken_workers + lab.slow_workers
    broken, slow, sound = order[: lab.broken_workers], order[lab.broken_workers : faulty], order[faulty:]
    losses, zones = _losses(lab, sound, chance), batch.zones if batch else ZONES
    machines = [
        Machine(number, slots, _lives(lab, number % zones, losses[number], chance))
        for number, slots in enumerate([batch.slots] * batch.workers if batch else _sizes(lab))
    ]
    for number in slow:
        machines[number] = machines[number]._replace(slowness=SLOWNESS)
    for turn, number in enumerate(broken):
        at, share = chance.uniform(0, sum(lab.hold) / 2), LOST_PASSES[turn % len(LOST_PASSES)]
        at, share = (0, LOST_PASSES[0]) if batch else (at, share)
        machines[number] = machines[number]._replace(breaks_at=at, lost_passes=share)
    if batch:
        _strike(lab, batch, machines, chance)
    return machines


def _losses(lab: Lab, sound: list[int], chance: Random) -> list[list[tuple[float, float]]]:
    """By machine, each one's time and its notice. In a batch, a wave takes one whole zone."""
    hazard = lab.preempted / (1 - lab.preempted)  # in a mean rollout's time

    def times(rate: float) -> Iterator[float]:
        at = 0.0
        while rate and (at := at + chance.expovariate(rate / lab.rollout_s)) < lab.horizon_s:
            yield at

    losses: list[list[tuple[float, float]]] = [[] for _ in range(lab.workers)]
    size = min(max(round(WAVE_SHARE * len(sound)), SMALLEST_WAVE), len(sound))
    zones = lab.batch.zones if lab.batch else 0
    for at in times(hazard * lab.in_waves * (zones or len(sound) / size)):
        zone = chance.randrange(zones) if zones else None
        wave = [one for one in sound if one % zones == zone] if zones else chance.sample(sound, size)
        for number in wave:
            losses[number].append((at, 0))
    for number in sound:
        losses[number] += [(at, NOTICE * lab.rollout_s) for at in times(hazard * (1 - lab.in_waves))]
        losses[number] += [(at, 0) for at in times(lab.crashed)]
    return losses


def _strike(lab: Lab, batch: Batch, machines: list[Machine], chance: Random) -> None:
    """The batch's own fault, at a random moment of the work."""
    struck = chance.sample(machines, round(batch.faulty * batch.workers) * (batch.fault != "none"))
    moments = [lab.hold[0] + chance.uniform(0.1, 0.95) * lab.hold_s for _ in struck]
    if batch.fault == "rack" and struck:
        struck = machines[:: batch.zones]
        moments = moments[:1] * len(struck)
    for machine, at in zip(struck, moments, strict=True):
        if batch.fault == "link":
            machines[machine.number] = machine._replace(link_slows_at=at)
        else:
            *before, last = (life for life in machine.lives if life.starts_at < at)
            machine.lives[:] = *before, last._replace(dies_at=min(last.dies_at, at))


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
    lives, starts_at = [], 0 if lab.batch else chance.uniform(0, lab.rollout_s)
    with_zone = [(lab.zone_lost_at, 0.0)] if lab.loses_zone and zone == lab.lost_zone else []
    for at, notice_s in sorted(losses + with_zone):
        if at > starts_at:
            lives.append(Life(zone, starts_at, max(at - notice_s, starts_at), at))
            starts_at = at + chance.uniform(*REPLACED_AFTER) * lab.rollout_s
        if zone == lab.lost_zone and at >= lab.zone_lost_at:
            zone = (zone + chance.randrange(1, ZONES)) % ZONES
    return [*lives, Life(zone, starts_at)]
