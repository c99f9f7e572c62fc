"""Saves what a scheduled job owes its replicas."""

import asyncio

from msgspec.structs import replace

from clippool.dispatch.port import SchedulingPort
from clippool.model.errors import Conflict, Unavailable
from clippool.model.note import Note
from clippool.model.report import Refusal, packed
from clippool.protocol.job.verdicts import OWN_REDO, redo_request
from clippool.scheduler.jobs import saving
from clippool.scheduler.jobs.checkpoints import WriteCheckpoints
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.outbox import EndMap, RedoShards, RedoWorkers, Save, Step


async def take_step(port: SchedulingPort, job: TaskJob, step: Step) -> None:
    """Carry out any step but a `Read`, and tell the job. Raises `Conflict` or `NotFound` if it is gone."""
    try:
        await _take_step(port, job, step)
    except Unavailable:
        job.outbox.failed(step, port.now())


async def _take_step(port: SchedulingPort, job: TaskJob, step: Step) -> None:
    if isinstance(step, Save):
        if step.note:
            _, refused = await asyncio.gather(port.note(job.id, step.note), _save(port, job, step))
        else:
            refused = await _save(port, job, step)
        saving.saved(job, step, refused, port.now())
    else:
        if isinstance(step, RedoShards):
            await port.redo(job.id, [], f"{OWN_REDO}not seeded {job.generation}", step.shards)
        elif isinstance(step, RedoWorkers):
            await port.redo(job.id, step.workers, redo_request(job.generation, is_verdict=step.is_verdict))
        elif isinstance(step, WriteCheckpoints):
            await port.note(job.id, step.note)
        elif isinstance(step, EndMap):
            expect = len(job.shards.done)  # so the replicas need not wait for reports in flight
            await port.note(job.id, Note(map_ended=True, expect=expect, generation=job.generation))
        elif isinstance(step, Note):
            await port.note(job.id, step)
        job.outbox.done(step, port.now())


async def _save(port: SchedulingPort, job: TaskJob, step: Save) -> list[Refusal]:
    """Whole reports go first, since one may overrule single rollouts of its shard."""
    refused = []
    if step.reports:
        refused += await port.save(job.id, [each.source for each in step.reports], _rows(job, step))
    for refusal in await port.save_rollouts(step.rollouts) if step.rollouts else ():
        if refusal.code == "unavailable":
            raise Unavailable(refusal.detail)
        refused.append(replace(refusal, index=len(step.reports) + refusal.index))
    if any(refusal.code in ("closed", "unknown_job") for refusal in refused):
        raise Conflict("it has closed")
    return refused


def _rows(job: TaskJob, save: Save) -> bytes:
    pack = packed(max(len(job.metrics), 1)).pack
    return b"".join(
        pack(job.key, each.shard, each.attempt, each.generation, each.unscored, 0, *each.values)
        for each in save.reports
    )
