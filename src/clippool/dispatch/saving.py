"""Saves what a scheduled job owes its replicas, and loads what they hold."""

import asyncio
from itertools import chain

from msgspec.structs import replace

from clippool.dispatch.port import SchedulingPort
from clippool.model.errors import Conflict, Unavailable
from clippool.model.note import Note
from clippool.model.report import packed
from clippool.protocol.job.verdicts import OWN_REDO, redo_request
from clippool.protocol.reports.reruns import FailedShards
from clippool.scheduler.jobs import saving
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.outbox import EndMap, Read, RedoShards, RedoWorkers, Save, Step


async def take_step(port: SchedulingPort, job: TaskJob, step: Step) -> None:
    """Carry out a step, and tell the job how it ended. Raises `Conflict` or `NotFound` if the job is gone."""
    try:
        await _take_step(port, job, step)
    except Unavailable:
        job.outbox.failed(step, port.now())


async def _take_step(port: SchedulingPort, job: TaskJob, step: Step) -> None:
    if isinstance(step, Save):
        sending = port.save(job.id, [each.source for each in step.reports], _rows(job, step))
        if step.note:
            _, refused = await asyncio.gather(port.note(job.id, _with_begun(step.note, job)), sending)
        else:
            refused = await sending
        if any(refusal.code in ("closed", "unknown_job") for refusal in refused):
            raise Conflict("it has closed")
        saving.saved(job, step, refused, port.now())
    elif isinstance(step, Read):
        seen = await port.so_far(job.id)
        job.keep_out(seen.without)
        saving.read(job, seen.generation, seen.shards, seen.sources, seen.age_s, port.now(), seen.rows)
    elif isinstance(step, RedoShards):
        await port.redo(job.id, [], f"{OWN_REDO}not seeded {job.generation}", step.shards)
        job.outbox.done()
    elif isinstance(step, RedoWorkers):
        await port.redo(job.id, step.workers, redo_request(job.generation, is_verdict=step.is_verdict))
        job.outbox.done()
    else:
        ended = Note(map_ended=True, generation=job.generation)
        await port.note(job.id, ended if isinstance(step, EndMap) else _with_begun(step, job))
        job.outbox.done()


def _with_begun(note: Note, job: TaskJob) -> Note:
    """A count of rollouts goes with the shards that have begun and have no report yet.

    If the job closes without one of them, its draws are lost, and a `from_job`'s rerun stands in for them.
    """
    if not note.rollouts_run:
        return note
    begun, shards = FailedShards(), chain(job.shards.open.values(), job.shards.spent.values())
    begun.add(shard.index for shard in shards if shard.attempts or shard.earlier_losses)
    return replace(note, failed=begun.packed)


def _rows(job: TaskJob, save: Save) -> bytes:
    pack = packed(max(len(job.metrics), 1)).pack
    return b"".join(
        pack(job.key, each.shard, each.attempt, each.generation, each.unscored, 0, *each.values)
        for each in save.reports
    )
