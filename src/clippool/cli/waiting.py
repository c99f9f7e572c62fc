"""Waiting for a job, with a progress bar when a person is watching."""

import math
import sys
import time
from typing import TYPE_CHECKING

from clippool.cli.render import printable, say, warning_of_declared
from clippool.model.errors import Unavailable
from clippool.model.job import Job

if TYPE_CHECKING:
    from clippool.client import JobHandle

REDRAW_S = 0.5
NOTE_EVERY_S = 10
OUTAGE = "the cluster is not answering, so the wait goes on"


def wait_for(handle: "JobHandle", timeout_s: float | None) -> Job:
    """The job once it has closed, or as it stands after `timeout_s`."""
    until = time.monotonic() + (math.inf if timeout_s is None else timeout_s)
    if not sys.stderr.isatty():
        return _wait_with_notes(handle, until)
    job = _wait_with_notes(handle, until, once=True)
    return _wait_with_bar(handle, job, until) if job.progress else job


def _look(handle: "JobHandle", wait_s: float, left_s: float) -> Job:
    """One step of a wait. Its answer gets as long as any call's, if the whole wait has that much left."""
    from clippool.client.api.aio import DEFAULT_TIMEOUT_S, LAST_ANSWER_S

    wait_s = min(wait_s, left_s)
    return handle._wait(wait_s, min(DEFAULT_TIMEOUT_S, left_s - wait_s + LAST_ANSWER_S))


def _wait_with_notes(handle: "JobHandle", until: float, once: bool = False) -> Job:
    """Wait, and print once whatever the job needs besides reports, so that a script never hangs silently."""
    said, wait_s, has_warned = None, 0, False
    while True:
        left_s = max(until - time.monotonic(), 0)
        try:
            job = _look(handle, wait_s, left_s)
        except Unavailable as error:
            if time.monotonic() >= until:
                raise
            if said != OUTAGE:
                say(f"{handle.id}: {(said := OUTAGE)}: {error}")
            time.sleep(REDRAW_S)
            continue
        if once or not job.progress or left_s <= wait_s:
            return job
        if wait_s and job.progress.waiting_for not in (None, said):
            said = job.progress.waiting_for
            say(f"{job.id}: {said}")
        if not has_warned and (has_warned := bool(warning := warning_of_declared(job.progress))):
            say(f"{job.id}: so far, {warning}")
        wait_s = NOTE_EVERY_S


def _wait_with_bar(handle: "JobHandle", job: Job, until: float) -> Job:
    from rich.console import Console
    from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

    name, note = (
        TextColumn("{task.description}", markup=False),
        TextColumn("{task.fields[note]}", markup=False),
    )
    columns = (name, BarColumn(), MofNCompleteColumn(), note, TimeElapsedColumn())
    with Progress(*columns, console=Console(stderr=True), transient=True) as bar:
        task = bar.add_task(job.id, total=job.spec.shards, note="shards")
        while job.progress:
            bar.update(task, completed=len(job.progress.counted), refresh=True)
            if (left_s := until - time.monotonic()) <= 0:
                break
            try:
                job = _look(handle, REDRAW_S, left_s)
                why = job.progress and (job.progress.waiting_for or warning_of_declared(job.progress))
                bar.update(task, note=f"shards. {printable(why)}" if why else "shards")
            except Unavailable:
                bar.update(task, note="shards (the cluster is not answering)")
    return job
