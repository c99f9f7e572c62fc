"""A steady stream of jobs through the SDK, which keeps to its schedule however the service answers."""

import asyncio
import itertools
import math
import random
import time
from typing import Any

import numpy as np

from clippool.client import AsyncClient
from clippool.model.limits import MAX_DEADLINE_S
from clippool.simulate.checker.fleet import Fleet
from clippool.simulate.checker.history import Json
from clippool.simulate.checker.programs import shard_task
from clippool.simulate.checker.team import Team
from clippool.simulate.rollouts import uniform
from clippool.simulate.schedule import rows_of, sends_of
from clippool.simulate.workload import ROLLOUTS_PER_SHARD, Workload, rounds_of

SCENARIOS = (
    "whole",  # every shard arrives
    "contested",  # two teams submit the id at once, with different specs
    "closed",  # a few shards never arrive, and the team calls close
    "inferred",  # the same, and nobody does
    "closed early",  # so that reports race the seal
    "cancelled",
    "cut by deadline",
    "incomplete",
    "long",  # stays open through several faults, with nobody resending its reports
    "dispatched",  # run by `clippool worker`, with a deadline so far off that it must become final
)
SHAPE: dict[str, Any] = {"shards": 400, "workers": 24, "rate": 10, "map_s": 3}
CONDUCT: dict[str, Any] = {"slow_share": 0, "duplicate_share": 0.1, "liars": 2}
SUBMIT_AHEAD_S = 1.0
LONG_JOB_S = 25.0
TICK_S = 0.02
DISPATCHED_SHARDS = 12
REDUNDANCIES = ("hedge", "replicate:2", "parity:2+1", "none")
WITHHELD_EVERY = 100  # one shard in this many never arrives, unless the scenario needs them all


def shape_of(seed: int, **given: Any) -> Workload:
    fields = SHAPE | CONDUCT | {field: value for field, value in given.items() if value is not None}
    return rounds_of("chaos", seed, **fields)[0]


def _spec_of(load: Workload, number: int, scenario: str) -> Json:
    ends_s, metric = SUBMIT_AHEAD_S + 3 * load.map_s, load.metric(number)
    changes: dict[str, Json] = {
        "closed early": {"min_coverage": 0.3},
        "cut by deadline": {"min_coverage": 0.5, "deadline_s": SUBMIT_AHEAD_S + 0.6 * load.map_s},
        "incomplete": {"min_coverage": 1.0, "deadline_s": SUBMIT_AHEAD_S + 1.5 * load.map_s},
        "long": {"min_coverage": 0.05, "close": "manual", "deadline_s": LONG_JOB_S + ends_s},
        "dispatched": {
            "shards": DISPATCHED_SHARDS,
            "deadline_s": MAX_DEADLINE_S,
            "task": shard_task.NAME,
            "params": {"kind": metric.kind, "broken": [], "flaky": False},
            "redundancy": REDUNDANCIES[number % len(REDUNDANCIES)],
        },
    }
    return {
        "shards": load.shards,
        "deadline_s": ends_s,
        "min_coverage": 0.98,
        "close": "auto",
        "rollouts_per_shard": ROLLOUTS_PER_SHARD,
        "value_range": metric.value_range,
    } | changes.get(scenario, {})


class Steady:
    def __init__(self, team: Team, fleet: Fleet, load: Workload) -> None:
        self._team, self._fleet, self._load = team, fleet, load
        self._start_at = time.monotonic() + SUBMIT_AHEAD_S
        self._due: dict[int, dict[int, list[Json]]] = {}  # by tick and worker

    async def run(self, client: AsyncClient, rival: AsyncClient) -> None:
        """Submits until the load is ending."""
        for number in itertools.count():
            left_s = self._start_at + self._load.start_s(number) - SUBMIT_AHEAD_S - time.monotonic()
            if not await self._team.rest(left_s):
                return
            self._team.spawn(self._play(number, client, rival))

    async def hand_out_reports(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            now = (time.monotonic() - self._start_at) / TICK_S
            for tick in sorted(tick for tick in self._due if tick <= now):
                for worker, reports in self._due.pop(tick).items():
                    self._fleet.send(worker, reports)

    async def _play(self, number: int, client: AsyncClient, rival: AsyncClient) -> None:
        team, scenario = self._team, SCENARIOS[number // 3 % len(SCENARIOS)]  # once for each kind of metric
        job, spec, map_s = team.new_id(), _spec_of(self._load, number, scenario), self._load.map_s
        if scenario != "dispatched":
            self._plan_reports(job, number, whole=scenario in ("whole", "contested"))
        submits = [team.rec.call("put", job, spec, sdk=client)]
        if scenario == "contested":
            submits.append(team.rec.call("put", job, spec | {"labels": {"team": "rival"}}, sdk=rival))
        await asyncio.gather(*submits)
        team.spawn(team.result(job, sdk=client))
        somewhere_s = random.uniform(0.3, 1) * map_s
        after_s = {"closed": map_s, "closed early": somewhere_s, "cancelled": somewhere_s, "long": LONG_JOB_S}
        if scenario in after_s:
            await team.rest(
                self._start_at + self._load.start_s(number) + after_s[scenario] - time.monotonic()
            )
            await team.rec.call("cancel" if scenario == "cancelled" else "close", job, sdk=rival)

    def _plan_reports(self, job: str, number: int, *, whole: bool) -> None:
        """Each sender numbers its attempts and rounds its scores in its own way, so duplicates may differ."""
        sends = sends_of(self._load, np.array([number]))
        sends = sends if whole else sends[sends["shard"] % WITHHELD_EVERY != 0]
        rows, quirks = (
            rows_of(self._load, sends),
            uniform(self._load.seed, number, sends["shard"], sends["sender"]),
        )
        columns = rows[["shard", "estimate", "precision", "n"]], sends[["sender", "ready_s"]], quirks
        for (shard, estimate, precision, n), (sender, ready_s), quirk in zip(
            *(column.tolist() for column in columns), strict=True
        ):
            report = {"job": job, "shard": shard, "attempt": int(quirk * 3), "n": int(n)}
            report["estimate"] = estimate * (1 if quirk * 6 % 2 < 1 else 0.999)
            report["precision"] = None if precision == math.inf else precision
            self._due.setdefault(math.ceil(ready_s / TICK_S), {}).setdefault(sender, []).append(report)
