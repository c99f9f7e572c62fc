"""Loads the cluster that the environment names, lets the jobs finish, then reads all from every node."""

import asyncio
import contextlib
import json
import logging
import os
import random
import time
from collections.abc import Callable, Coroutine, Iterator, Mapping
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from clippool import __version__
from clippool.client.transport.address import Access
from clippool.model.errors import Invalid
from clippool.simulate.checker import (
    crowd,
    deleting,
    draws,
    mending,
    reruns,
    sandboxes,
    scenarios,
    singles,
    spools,
    stops,
)
from clippool.simulate.checker.fleet import PROCESSES, TASK_WORKERS, Fleet
from clippool.simulate.checker.history import NO_ANSWER, SINGLY, Call
from clippool.simulate.checker.recorder import REPEAT_CALL_S, Recorder
from clippool.simulate.checker.samples import draw
from clippool.simulate.checker.steady import Steady
from clippool.simulate.checker.team import Team
from clippool.simulate.processes import Child, answer_for_own_reports, receive
from clippool.simulate.workload import Workload

Scenario = Callable[[Team], Coroutine[Any, Any, None]]

SETTLE_S = 90  # for every job to close, once the faults are over
LANES = 6
FLOOD_EVERY_S, SPOOL_EVERY_S, WALK_EVERY_S = 100, 60, 6
READ_EVERY_S, READ_TIMEOUT_S, READS_PER_CONNECTION = 0.04, 1, 40
SWEEP_LANES, SWEEP_TRIES = 32, 20
MAX_SWEEP_FAILURES = 64  # the run has failed by then, and the rules will say that the rest was not served

# Each scenario's weight.
MIX: dict[Scenario, float] = {
    scenarios.full: 5,
    scenarios.reported_before_submitted: 1,
    scenarios.closed_in_a_race: 6,
    scenarios.cancelled_in_a_race: 3,
    scenarios.deadline_in_a_race: 3,
    scenarios.starved_then_resumed: 1,
    scenarios.rival_specs: 1,
    scenarios.twins: 2,
    scenarios.by_reporter: 3,
    scenarios.without_the_role: 0.3,
    reruns.closed_expecting: 2,
    reruns.closed_by_default: 0.5,
    reruns.short_of_rollouts: 1,
    reruns.taken_over: 3,
    reruns.redone: 3,
    reruns.redone_in_a_race: 6,
    reruns.with_groups_and_metrics: 2,
    mending.closed_then_redone: 4,
    mending.banned_and_cleared: 1,
    mending.with_a_sparse_metric: 1,
    mending.with_late_rivals: 2,
    draws.silently_short: 2,
    draws.with_lost_draws: 3,
    sandboxes.sandboxed: 2,
    deleting.deleted: 1,
    stops.stopped_then_carried_on: 2,
    stops.stopped_at_a_width: 2,
    stops.stopped_on_a_verdict: 2,
    singles.with_rivals_and_a_close: 2,
    singles.redone: 2,
    singles.topped_up: 2,
    singles.with_groups_and_metrics: 1,
    singles.stopped_then_carried_on: 1,
}


@dataclass(frozen=True, kw_only=True)
class Plan:
    folder: Path
    steady: Workload
    tokens: Mapping[str, str]
    teams: int = 2  # processes that play scenarios, beside the one of the steady stream
    light: bool = False  # no crowds, floods or spools
    release: str | None = None  # of the workers


def tokens_in(path: Path) -> dict[str, str]:
    """By role, from a cluster's `secrets.json` or the output of `clippool init --json`."""
    try:
        return dict(json.loads(path.read_text("utf-8-sig"))["tokens"])
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise Invalid(f"cannot read the tokens in {path}: {error}") from None


@contextlib.contextmanager
def recording(plan: Plan) -> Iterator[None]:
    """The load runs inside the block. Its records are whole once the block is left."""
    with contextlib.ExitStack() as stack:
        children = [
            stack.enter_context(contextlib.closing(Child(_run, plan, index, daemon=False)))
            for index in range(plan.teams + 1)
        ]
        for child in children:
            child.receive()
        yield
        for child in children:
            child.pipe.send("stop")
        for child in children:
            child.receive()


async def _run(parent: Connection, plan: Plan, index: int) -> None:
    logging.getLogger("clippool.reporter").disabled = True  # refusals are in the record
    answer_for_own_reports()
    random.seed(f"{plan.steady.seed}/{index}")
    urls, token, ca = Access.of(None, None, None)
    rec = Recorder(plan.folder / f"load-{index}.gz", urls, {"admin": token, **plan.tokens}, ca)
    team = Team(rec, f"check-{plan.steady.seed}-{index}")
    async with rec.http:
        async with rec.sdk() as client:
            await client.connect()  # a wrong address or token is an error here, and no finding
        schema = (await rec.call("schema")).text
        is_older = json.loads(schema)["info"]["version"] != __version__
        rec.note("start", time.monotonic(), is_older=is_older)
        await team.guarded(scenarios.open_throughout(team))
        spooling: list[asyncio.Task[None]] = []
        helpers = _start_scenarios(team, plan, index, spooling) if index else _start_steady(team, plan)
        helpers += [_read_at(team, url, by_sdk) for url in urls for by_sdk in (False, not index)]
        tasks = [asyncio.create_task(team.guarded(helper)) for helper in helpers]
        parent.send("ready")
        await receive(parent)
        team.ending.set()
        give_up_at = time.monotonic() + SETTLE_S
        while team.tasks and time.monotonic() < give_up_at:
            await asyncio.sleep(REPEAT_CALL_S)
        for task in (tasks := [*tasks, *team.tasks]):
            task.cancel()
        await asyncio.wait(tasks, timeout=10)
        await asyncio.gather(*spooling)  # its time depends on the disk, and its thread cannot be cancelled
        for job in team.deleted:
            await rec.once(rec.pick(), "get", job)
        await sweep(rec, team.tried)
    rec.close()


def _start_steady(team: Team, plan: Plan) -> list[Coroutine[Any, Any, None]]:
    """Returns the work that goes on for as long as any job may need it."""
    fleet = Fleet(team.rec, plan.folder, plan.release)
    steady = Steady(team, fleet, plan.steady)
    team.spawn(steady.run(team.rec.sdk(), team.rec.sdk()))
    for _ in range(1 if plan.light else 3):
        team.spawn(_lane(team, {scenarios.by_workers: 1}))
    return [
        steady.hand_out_reports(),
        *map(fleet.run_reporters, range(PROCESSES)),
        *map(fleet.run_task_worker, range(TASK_WORKERS)),
    ]


def _start_scenarios(
    team: Team, plan: Plan, index: int, spooling: list[asyncio.Task[None]]
) -> list[Coroutine[Any, Any, None]]:
    async def spool() -> None:
        start, job = time.monotonic(), f"{team.prefix}-spooled-{os.urandom(4).hex()}"
        team.rec.note("spool", start, job, **await asyncio.to_thread(spools.run, job, plan.folder / job))

    async def spooled(team: Team) -> None:
        spooling.append(asyncio.create_task(team.guarded(spool())))
        await asyncio.shield(spooling[-1])

    for scenario in MIX:  # so that even a short run has each
        team.spawn(scenario(team))
    lanes: list[tuple[dict[Scenario, float], float]] = [(MIX, 0.1)] * LANES
    lanes += [({scenarios.long_lived: 1.0}, 0.1)] * (LANES // 2)
    lanes += [({crowd.walk: 1}, WALK_EVERY_S)]
    if not plan.light:
        lanes += [({crowd.crowd: 1}, 0.1), ({crowd.busy_crowd: 1}, 0.1)]
    if not plan.light and index == 1:
        lanes += [({scenarios.flood: 1}, FLOOD_EVERY_S), ({spooled: 1}, SPOOL_EVERY_S)]
    for lane in lanes:
        team.spawn(_lane(team, *lane))
    return []


async def _lane(team: Team, mix: Mapping[Scenario, float], pause_s: float = 0.1) -> None:
    while await team.rest(pause_s):
        await team.guarded(draw(mix)(team))


async def _read_at(team: Team, node: str, by_sdk: bool) -> None:
    """Stays with one node, whatever side of a partition it is on. New connections meet other reducers."""
    while not team.ending.is_set():
        async with team.rec.sdk(node, "read", READ_TIMEOUT_S) as client:
            reads = []
            for _ in range(READS_PER_CONNECTION):
                await asyncio.sleep(READ_EVERY_S)
                op = draw({"list": 2, "health": 8, "counted": 10, "get": 80}) if team.hot else "health"
                reach = random.choice([10, 60, 300, len(team.tried)])
                jobs = team.hot if random.random() < 0.5 else team.tried[-reach:]
                job = random.choice(jobs) if op in ("counted", "get") else None
                sdk, query = client if by_sdk and job else None, "?limit=5" if op == "list" else ""
                reads.append(team.spawn(team.rec.once(node, op, job, query=query, sdk=sdk)))
            await asyncio.wait(reads, timeout=2 * READ_TIMEOUT_S if not by_sdk else None)


async def sweep(rec: Recorder, jobs: list[str]) -> None:
    nodes = [url for url in rec.urls if (await rec.once(url, "health")).status == 200]
    start, todo, listed, failures = time.monotonic(), list(jobs), list[str](), list[Call]()

    async def insist(node: str, op: str, job: str | None, query: str = "") -> Call:
        for _ in range(SWEEP_TRIES):
            if (call := await rec.once(node, op, job, query=query)).status not in (NO_ANSWER, 503):
                return call
            await asyncio.sleep(REPEAT_CALL_S)
        failures.append(call)
        return call

    async def read() -> None:
        while todo and len(failures) < MAX_SWEEP_FAILURES:
            job = todo.pop()
            for node in nodes:
                if (view := await insist(node, "get", job)).status == 200:
                    await insist(node, "counted", job)
                    if view.json["spec"]["labels"] == SINGLY:
                        await insist(node, "rollouts", job)

    await asyncio.gather(*(read() for _ in range(SWEEP_LANES)))
    for node in nodes:
        await insist(node, "workers", None)
    cursor: str | None = ""
    partial = False
    while nodes and cursor is not None:
        call = await insist(random.choice(nodes), "list", None, f"?limit=500&cursor={cursor}")
        page = call.json if call.status == 200 else {"jobs": []}
        listed += [job["id"] for job in page["jobs"]]
        cursor, partial = page.get("next"), partial or page.get("partial", False)
    rec.note("sweep", start, nodes=nodes, jobs=jobs, listed=listed, partial=partial)
