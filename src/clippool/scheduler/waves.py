"""Tells waves of preemption from deaths that the workers' own draws may have caused.

Draws kill their machines independently of each other, so the evidence for an outside cause is coincidence.
A *burst* is the deaths that may all have come at one moment. It is a wave if it towers over the deaths near
it, or if nearly all of those are in bursts too. So waves do not count against each other, however often they
come, while a steady run of deaths has no bursts that stand apart. A burst within one declared zone is
evidence too, whatever dies elsewhere, and an idle worker's death only ever adds to a burst. Deaths that are
spread over `RAGGED_S` are a burst too.

Three kinds of wave may be the draws' doing all the same, so they leave some draws `suspect`:

- `host`: it takes fewer than three machines, and one draw can take down a whole host.
- `early` and `ragged`: it is sudden, or not, in a fleet that is not yet `Proven`. Draws that began together
  may kill at about the same age. `pooling/killers.py` decides that, by the draws that came later.

`docs/internals/scheduling.md` says what cannot be told apart.
"""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence, Set
from itertools import groupby, pairwise
from typing import Literal, NamedTuple

from clippool.model.provenance import Suspicion
from clippool.wire.work import MAX_BEAT_S, MAX_POLL_S

Wave = Literal["preempted", Suspicion]  # the second if the workers' own draws may have caused it

WAVE_WORKERS = 3  # a wave has at least so many. Pairs are waves too, if so many of them recur
WAVE_S = 1.5 * MAX_BEAT_S  # to either side of its middle
RAGGED_S = 2 * WAVE_S
NEAR_S, RECENT_S = 3 * WAVE_S, 30.0  # to either side of a burst
JITTER_S = 0.1  # of the times at which messages are heard
CONTRAST = 6  # among the deaths near a wave, under one in so many is in none
CHANCE, TOWERING_CHANCE = 0.05, 0.01  # that a burst like it would come of the deaths around it
SHARDS_PER_DEATH, MAX_SHARDS = 20, 10_000  # that a proven fleet ends for each lone death, and remembers
CALM_S = 10.0  # for which that has held
PROVEN_S = 100 * RAGGED_S  # no draws keep time so well that they all kill within a hundredth of their age


class Death(NamedTuple):
    """A worker died between these times."""

    heard_at: float
    due_at: float
    zone: str = ""
    was_idle: bool = False

    @classmethod
    def after(cls, heard_at: float, quiet_s: float, zone: str = "", was_idle: bool = False) -> "Death":
        """`quiet_s` is half the time between its worker's frames, or 0 if it is not known."""
        return cls(heard_at, heard_at + min(2 * (quiet_s or math.inf) + JITTER_S, MAX_BEAT_S), zone, was_idle)


class Zones(NamedTuple):
    hosts: Set[str] = frozenset()  # the zones that are single machines
    declared: Set[str] = frozenset()
    lives: Sequence[tuple[float, float, str]] = ()  # each worker's first and last sign of life, and its zone


NO_ZONES = Zones()


class Proven:
    """Since when the fleet's draws are known to run to their ends, and hardly ever to kill."""

    def __init__(self) -> None:
        self.since = self._began_at = math.inf
        self._busy, self._shards, self._deaths = 0, 0.0, 0.0

    def note(self, shards: int = 0, lone_deaths: int = 0) -> None:
        kept = 0.5 if self._shards > MAX_SHARDS else 1
        self._shards, self._deaths = kept * self._shards + shards, kept * self._deaths + lone_deaths

    def review(self, busy: int, now: float) -> None:
        """So many workers are running draws. If most have just begun, nothing is known of those."""
        if busy > 2 * self._busy:
            self._began_at, self._shards, self._deaths = now, 0, 0
        self._busy = busy
        has_ended = self._shards >= max(busy, SHARDS_PER_DEATH * self._deaths, 1)
        is_shown = has_ended or now - self._began_at > PROVEN_S
        self.since = min(self.since, now + CALM_S) if is_shown else math.inf


def _within(deaths: Sequence[Death], start: float, end: float) -> Sequence[Death]:
    return deaths[bisect_left(deaths, (start,)) : bisect_left(deaths, (end,))]


def _spread_s(deaths: Sequence[Death]) -> float:
    return deaths[-1].heard_at - deaths[0].heard_at


def _reach_s(burst: Sequence[Death]) -> float:
    """How far from it in time a death could be, and still seem to belong to it."""
    return max(sum(one.due_at - one.heard_at for one in burst) / len(burst), _spread_s(burst))


def _runs(deaths: Sequence[Death]) -> list[list[Death]]:
    """Parts them wherever there is sure to have been a pause."""
    runs, until = list[list[Death]](), -math.inf
    for death in deaths:
        if death.heard_at >= until + JITTER_S:
            runs.append([])
        runs[-1].append(death)
        until = max(until, death.due_at)
    return runs


def _is_sudden(run: Sequence[Death]) -> bool:
    """Workers that beat in step and fell silent a beat apart did not die together."""
    gap_s = max((after.heard_at - before.heard_at for before, after in pairwise(run)), default=0)
    return _spread_s(run) < MAX_BEAT_S + JITTER_S and gap_s < MAX_BEAT_S - JITTER_S


def _by_chance(size: int, others: int, share: float) -> float:
    """At most how many bursts of this size are expected, if each takes this share of the deaths' time.

    >>> round(_by_chance(3, 1, 0.05), 2)
    0.03
    """
    # The terms of the binomial tail fall by this ratio or faster.
    if share >= 1 or (ratio := others / size * share / (1 - share)) >= 1:
        return math.inf
    ways = math.lgamma(size + others + 1) - math.lgamma(size) - math.lgamma(others + 1)
    return math.exp(ways + (size - 1) * math.log(share) + others * math.log1p(-share)) / (1 - ratio)


def _bursts(deaths: Sequence[Death]) -> Iterator[list[Death]]:
    """Each sudden run, and in a longer one, each moment that has far more deaths than those beside it."""
    left = [(run, True) for run in _runs(deaths)]
    while left:
        run, is_whole = left.pop()
        if is_whole and _is_sudden(run):
            yield run
            continue
        due = sorted(one.due_at for one in run)
        _, at = max((place - bisect_right(due, one.heard_at), one.heard_at) for place, one in enumerate(run))
        burst = [one for one in run if one.heard_at <= at < one.due_at - JITTER_S / 2]
        reach_s = _reach_s(burst) + JITTER_S
        beside = len(_within(deaths, burst[0].heard_at - reach_s, at + reach_s)) - len(burst)
        if not beside or _by_chance(len(burst), beside, 1 / 3) <= CHANCE:
            # A few of so many workers will have been silent for longer than usual.
            yield (burst := [one for one in run if burst[0].heard_at - 2 * JITTER_S <= one.heard_at <= at])
        taken = set(burst)
        left += ((part, False) for part in _runs([one for one in run if one not in taken]))


def _towers(burst: Sequence[Death], deaths: Sequence[Death]) -> bool:
    """Whether it is too large for how much of the time near it has any death, even if they come in clumps."""
    near = _within(deaths, burst[0].heard_at - RAGGED_S, burst[0].heard_at + RAGGED_S)
    taken_s = sum(max(one.due_at for one in run) - run[0].heard_at for run in _runs(near))
    return math.pow(min(taken_s / RAGGED_S, 1), len(burst) - 1) <= TOWERING_CHANCE


def _is_rare(burst: Sequence[Death], alike: int, deaths: Sequence[Death], lone: Sequence[Death]) -> bool:
    """Whether the `lone` deaths are few near it, and could hardly give so many bursts like it."""
    at, reach_s = burst[0].heard_at, _reach_s(burst)
    near, near_lone = (len(_within(own, at - NEAR_S, at + NEAR_S)) for own in (deaths, lone))
    expected = _by_chance(len(burst), len(lone), reach_s / max(_spread_s(deaths), reach_s))
    return not lone or (CONTRAST * near_lone < near and expected <= CHANCE * alike)


def _waves(deaths: Sequence[Death]) -> Iterator[list[Death]]:
    """The small bursts are judged first, since those that fail count against the larger ones."""
    bursts = [
        one for one in _bursts(deaths) if len(one) >= WAVE_WORKERS or (one[1:] and _spread_s(one) <= JITTER_S)
    ]
    in_bursts, alike = {one for burst in bursts for one in burst}, len(bursts)
    lone = [one for one in deaths if one not in in_bursts]
    for size, same in groupby(sorted(bursts, key=len), len):
        known, are_enough = sorted(lone), max(size, alike) >= WAVE_WORKERS
        for burst in (judged := list(same)):
            if are_enough and (_is_rare(burst, alike, deaths, known) or _towers(burst, deaths)):
                yield burst
            else:
                lone += burst
        alike -= len(judged)


def _in_zones(deaths: Sequence[Death], zones: Zones) -> Iterator[list[Death]]:
    """The waves that took more of one declared zone than that moment's deaths would have taken by chance."""
    by_zone = defaultdict[str, list[Death]](list)
    for death in deaths:
        by_zone[death.zone].append(death)
    for zone in by_zone.keys() & zones.declared:
        for wave in (one for one in _waves(by_zone[zone]) if len(one) >= WAVE_WORKERS):
            sizes = Counter(own for since, until, own in zones.lives if since <= wave[0].heard_at <= until)
            size, dead = (
                max(sizes[zone], len(wave)),
                _within(deaths, wave[0].heard_at, wave[-1].heard_at + JITTER_S),
            )
            share = len(dead) / max(sizes.total(), len(dead))
            ways = math.log(len(sizes) or 1) + math.log(math.comb(size, len(wave)))
            if ways + len(wave) * math.log(share) <= math.log(CHANCE):
                yield wave


def _dated(deaths: Sequence[Death]) -> Iterator[Death]:
    """An idle worker is seldom heard, so it takes the times of a busy one that may have died with it."""
    busy, idle = ([one for one in deaths if one.was_idle == kind] for kind in (False, True))
    for death in idle:
        if near := _within(busy, death.heard_at - MAX_BEAT_S, death.heard_at + MAX_POLL_S + JITTER_S):
            yield near[len(near) // 2]._replace(zone=death.zone)
    yield from busy


def _by_machine(deaths: Sequence[Death], hosts: Set[str]) -> dict[Death, Death]:
    """For each death, the first that its host had at that time, or else itself."""
    firsts, latest = dict[Death, Death](), dict[str, Death]()
    for death in deaths:
        first = latest.get(death.zone, death) if death.zone in hosts else death
        firsts[death] = latest[death.zone] = first if death.heard_at < first.heard_at + RAGGED_S else death
    return firsts


def _ragged(deaths: Sequence[Death], span_s: float) -> set[float]:
    blurred = [Death(one.heard_at, one.heard_at + span_s) for one in deaths]
    return {one.heard_at for wave in _waves(blurred) if len(wave) >= WAVE_WORKERS for one in wave}


def _of_machines(deaths: Sequence[Death], proven_since: float, zones: Zones) -> dict[float, Wave]:
    hosts = zones.hosts
    firsts = _by_machine(deaths, hosts)
    of_hosts = {first for first in firsts.values() if first.zone in hosts}
    machines = sorted([*of_hosts, *(one for one in deaths if one.zone not in hosts)])
    sudden = {one.heard_at for wave in (*_waves(machines), *_in_zones(machines, zones)) for one in wave}
    ragged = _ragged([one for one in machines if one.heard_at not in sudden], RAGGED_S)
    # The first of them may have been silent for a beat before it went.
    doubted = (ragged | _ragged(machines, RAGGED_S + MAX_BEAT_S)) - sudden
    lone = len({one.heard_at for one in machines} - doubted - sudden)
    is_calm = lone < max(WAVE_WORKERS, len(doubted) / CONTRAST)
    found: dict[float, Wave] = dict.fromkeys(doubted if is_calm else (), "ragged")
    found.update((at, "preempted") for at in ragged if at > proven_since)
    found.update((at, "preempted" if at > proven_since else "early") for at in sudden)
    return {
        death.heard_at: found[first.heard_at] for death, first in firsts.items() if first.heard_at in found
    }


def in_waves(deaths: Sequence[Death], proven_since: float, zones: Zones = NO_ZONES) -> dict[float, Wave]:
    """By when it was last heard, the wave of each worker that went in one. The deaths are in order.

    >>> deaths = [Death.after(at, 0.5, "a") for at in (60, 61.2, 62.4)]
    >>> [in_waves(deaths, *facts)[60] for facts in [(30,), (math.inf,), (30, Zones(hosts={"a"}))]]
    ['preempted', 'ragged', 'host']
    """
    found = _of_machines(deaths := sorted(_dated(deaths)), proven_since, zones)
    of_workers = _of_machines(deaths, proven_since, zones._replace(hosts=frozenset())) if zones.hosts else ()
    return {at: found.get(at, "host") for at in (*found, *of_workers)}
