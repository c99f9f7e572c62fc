"""A process of the lab's twin, in which the teams' own sandboxes report each rollout as it ends.

The teams' scheduler is the ideal one, so that every process can work out its own share with no messages.
It does not know which machines are broken, though, and places each rollout on any slot.
"""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import AsyncIterator, Callable
from http import HTTPStatus
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec
import numpy as np

from clippool.client import AsyncClient, Undelivered
from clippool.client.transport.address import Access
from clippool.model.provenance import LostDraw
from clippool.model.report import Receipt, Refusal
from clippool.model.rollouts import ReportedRollout
from clippool.simulate.lab.draws import INTERRUPTED, SCORED, Draws, iter_draws, joined, pack_draw
from clippool.simulate.lab.ideal import plan_of
from clippool.simulate.lab.load import Clock, Strain, until_told
from clippool.simulate.lab.machines import Machine, machines_of
from clippool.simulate.lab.shape import Lab
from clippool.simulate.processes import wait_for_start
from clippool.simulate.rollouts import uniform
from clippool.simulate.strain import histogram

CONNECTIONS_PER_MACHINE = 4  # at most, over HTTP
TRY_S, RESEND_S, WAIT_FOR_JOB_S = 10, 0.1, 30


class Ended(NamedTuple):
    """A rollout to report. The fields are those of `POST /v1/rollouts`."""

    job: str
    shard: int
    rollout: int
    scores: float | None
    seconds: float | None
    attempt: int
    lost: list[LostDraw] | None
    worker: str


Send = Callable[[Ended], None]
OnSaved = Callable[[str, int, int], None]  # with a rollout's job, shard and index


async def run_sandboxes(parent: Connection, lab: Lab, share: slice, file: Path) -> Strain:
    """Play this share of the machines until the parent speaks again."""
    logging.disable(logging.WARNING)
    machines = machines_of(lab)
    draws = _draws_on(lab, machines, share)
    names = {machine.number: lab.worker_name(machine.number, 0) for machine in machines[share]}
    losses: dict[tuple[str, int, int], list[LostDraw]] = {}
    unsaved: dict[tuple[str, int, int], float] = {}  # when each was due
    receipts_s: list[float] = []

    def on_saved(job: str, shard: int, rollout: int) -> None:
        receipts_s.append(clock.now() - unsaved.pop((job, shard, rollout)))

    async def play() -> None:
        for draw in iter_draws(draws.tobytes()):
            job, shard, rollout, machine, *_, score, starts_at, ends_at, seconds, fate = draw
            await clock.until(ends_at)
            log.write(pack_draw(*draw))
            key = lab.job_id(job), shard, rollout
            if fate == INTERRUPTED:
                losses.setdefault(key, []).append(LostDraw(rollout, "preempted", seconds))
                continue
            unsaved[key], attempt = ends_at, len(lost := losses.pop(key, []))
            if fate != SCORED:
                score = seconds = None
                lost.append(LostDraw(rollout, "overdue", ends_at - starts_at))
            send(Ended(*key, score, seconds, attempt, lost or None, names[machine]))

    async with (_by_sdk if lab.senders == "sdk" else _by_http)(list(names.values()), on_saved) as send:
        clock = Clock(await wait_for_start(parent), lab.hold)
        with file.open("wb") as log:
            await until_told(parent, [play()])
        return clock.stop()._replace(receipts=histogram(receipts_s).tolist())


def _draws_on(lab: Lab, machines: list[Machine], share: slice) -> Draws:
    """The ideal schedule's draws that fall to these machines, in the order in which they end."""
    slots, breaks_at, lost_passes = np.array(
        [(one.slots, one.breaks_at, one.lost_passes) for one in machines]
    ).T
    edges, is_own, parts = slots.cumsum() / slots.sum(), np.zeros(len(machines), bool), []
    is_own[share] = True
    for job, draws in plan_of(lab):
        draws["machine"] = np.searchsorted(edges, uniform(job.seed, draws["shard"], draws["rollout"]))
        parts.append(draws[is_own[draws["machine"]]])
    own = joined(parts)
    chances, on = uniform(lab.seed, own["job"], own["shard"], own["rollout"]), own["machine"]
    own["score"][(own["starts_at"] >= breaks_at[on]) & (chances < lost_passes[on])] = 0
    return own.take(np.argsort(own["ends_at"], kind="stable"))


@contextlib.asynccontextmanager
async def _by_sdk(workers: list[str], on_saved: OnSaved) -> AsyncIterator[Send]:
    """Each machine has a reporter and a connection of its own."""

    def on_rollouts(rollouts: list[ReportedRollout], refused: list[Refusal]) -> None:
        unsaved = {refusal.index for refusal in refused}
        for index, one in enumerate(rollouts):
            if index not in unsaved:
                on_saved(one.job, one.shard, one.rollout)

    def send(one: Ended) -> None:
        reporters[one.worker].report_rollout(
            *one[:4], seconds=one.seconds, attempt=one.attempt, lost=one.lost
        )

    clients = {worker: AsyncClient() for worker in workers}
    reporters = {
        worker: client.reporter(worker, spool=False, wait_for_job_s=WAIT_FOR_JOB_S, on_rollouts=on_rollouts)
        for worker, client in clients.items()
    }
    for client in clients.values():
        await client.connect()
    yield send
    for client in clients.values():
        with contextlib.suppress(Undelivered):  # the audit finds what a result lacks
            await client.close(0)


@contextlib.asynccontextmanager
async def _by_http(workers: list[str], on_saved: OnSaved) -> AsyncIterator[Send]:
    """Each rollout is a request of its own, on kept-alive connections. A machine keeps to one node."""
    addresses, posting = Access.of(None, None, None).addresses(), set[asyncio.Task[None]]()
    node_of, loop = {worker: number for number, worker in enumerate(workers)}, asyncio.get_running_loop()

    async def post(one: Ended) -> None:
        body, began = msgspec.json.encode(one._asdict()), loop.time()
        for tries, node in enumerate(itertools.count(node_of[one.worker])):
            to = addresses[node % len(addresses)]
            url = f"{to.url.rstrip('/')}/v1/rollouts"
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with session.post(url, data=body, headers=to.headers, ssl=to.tls or True) as answer:
                    text, node_of[one.worker] = await answer.read(), node
                if answer.ok:
                    if not msgspec.json.decode(text, type=Receipt).refused:
                        on_saved(*one[:3])
                    return
                if answer.status == HTTPStatus.UNPROCESSABLE_ENTITY and loop.time() > began + WAIT_FOR_JOB_S:
                    return
            await asyncio.sleep(RESEND_S * min(tries, 10))

    def send(one: Ended) -> None:
        posting.add(task := asyncio.create_task(post(one)))
        task.add_done_callback(posting.discard)

    connections = aiohttp.TCPConnector(limit=CONNECTIONS_PER_MACHINE * len(workers))
    timeout = aiohttp.ClientTimeout(sock_connect=TRY_S, sock_read=TRY_S)
    async with aiohttp.ClientSession(connector=connections, timeout=timeout) as session:
        yield send
        for task in posting:
            task.cancel()
