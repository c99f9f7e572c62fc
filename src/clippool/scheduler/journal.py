"""Collects a turn's changes to the jobs' tables, and tracks how far they are saved."""

import math
import struct
from collections import deque

import numpy as np

from clippool.model.changes import Changes
from clippool.model.draws import AGE, DRAW, Runner, Stage
from clippool.model.note import Note
from clippool.scheduler.columns import NO_ROWS, Array, distinct, sizes_of, where
from clippool.scheduler.tables import ACTIVE, OPEN, DrawTable, JobTable, WorkerTable

NO_SCORE = struct.pack("<d", math.nan)
NO_DRAW = 2**32 - 1
STUCK_S, STUCK_SAVES = 1.0, 4  # a job cannot save once it has waited so long, and so many usual saves
TIMED_CHANGES = 1024


class Journal:
    def __init__(self, draws: DrawTable, jobs: JobTable, workers: WorkerTable, leader_id: int) -> None:
        self._draws, self._jobs, self._workers, self._leader_id = draws, jobs, workers, leader_id
        self.number = 1  # of the changes that it is collecting
        self.runners: dict[int, Runner] = {}
        self.save_s = 0.0  # how long a save usually takes
        self._row_jobs: list[Array] = []
        self._rows: list[Array] = []
        self._scores: list[bytes] = []
        self._text: list[bytes] = []
        self._probed = NO_ROWS
        self._notes: list[tuple[int, Note]] = []
        self._times = deque[float](maxlen=TIMED_CHANGES)  # of the latest changes
        self._silent_since = math.inf  # when the first changes were made since anything was saved

    def write(
        self, rows: Array, stage: Stage, scores: list[bytes] | None = None, text: list[bytes] | None = None
    ) -> Array:
        """Returns the draws' new rows of DRAW, in which the caller fills in how they ended."""
        draws, written = self._draws, np.zeros(len(rows), DRAW)
        written["runner"], written["stage"] = self._workers.key[draws.worker[rows]], stage
        written["rollout"], written["draw"] = draws.rollout[rows], draws.draw[rows]
        written["session"], written["generation"] = draws.session[rows], draws.generation[rows]
        draws.number[rows] = self.number
        self._row_jobs.append(jobs := draws.job[rows])
        self._rows.append(written)
        if stage == Stage.SCORED:
            self._jobs.has_scores[jobs] = True
        self._scores += [NO_SCORE * int(self._jobs.metrics[jobs].sum())] if scores is None else scores
        if text is not None:
            written["uri_bytes"] = draws.uri_bytes[rows]
            written["trace_bytes"] = sizes_of(text) - written["uri_bytes"]
            self._text += text
        return written

    def probe(self, jobs: Array) -> None:
        """Write something to these jobs. Once that is saved, no other leader had them before this turn."""
        self._probed = np.concatenate([self._probed, jobs])

    def note(self, job: int, note: Note) -> None:
        """It is saved with this turn's rows."""
        self._notes.append((job, note))

    def count_runs(self, jobs: Array, counts: int | Array = 1) -> None:
        """These jobs pay for so many runs that have no row."""
        np.add.at(self._jobs.runs, jobs, counts)
        for job in distinct(jobs).tolist():
            key = self._leader_id + self._jobs.serial.item(job)
            self.note(job, Note(rollouts_run={key: self._jobs.runs.item(job)}))

    def take(self, now: float) -> Changes | None:
        draws, jobs = self._draws, self._jobs
        aged = draws.aged.take(may_repeat=True)
        aged = aged.compress(draws.phase.take(aged) == OPEN)
        over = where((jobs.left == 0) & (jobs.stage == ACTIVE) & ~(jobs.is_over | jobs.is_held))
        notes = [(jobs.token.item(job), note) for job, note in self._notes if jobs.stage[job] == ACTIVE]
        self._notes = []
        if not (self._rows or len(aged) or len(over) or len(self._probed) or notes):
            return None
        jobs.is_over[over] = True
        ages = np.zeros(len(aged) + len(self._probed), AGE)
        for field, column in ("rollout", draws.rollout), ("draw", draws.draw), ("seconds", draws.age):
            ages[field][: len(aged)] = column.take(aged)
        ages["draw"][len(aged) :] = NO_DRAW
        written = np.concatenate([NO_ROWS, *self._row_jobs])
        jobs.saving_since[written[jobs.written[written] <= jobs.saved[written]]] = now
        jobs.written[written] = self.number
        changes = Changes(
            self.number,
            jobs.token[written],
            np.frombuffer(b"".join([one.view(np.uint8).data for one in self._rows]), DRAW),
            np.frombuffer(b"".join(self._scores), "<f8"),
            np.frombuffer(b"".join(self._text), np.uint8),
            self.runners,
            jobs.token.take(np.concatenate([draws.job.take(aged), self._probed])),
            ages,
            jobs.token[over],
            notes,
        )
        self._row_jobs, self._rows, self._scores, self._text, self._probed = [], [], [], [], NO_ROWS
        self._times.append(now)
        self.number, self._silent_since = self.number + 1, min(self._silent_since, now)
        return changes

    def on_saved(self, saved: Array, number: int, now: float) -> None:
        jobs = self._jobs
        saved = saved[jobs.stage[saved] == ACTIVE]
        jobs.saved[saved], jobs.saving_since[saved] = np.maximum(jobs.saved[saved], number), now
        self._silent_since = math.inf
        if 0 < self.number - number <= len(self._times):
            self.save_s += (now - self._times[number - self.number] - self.save_s) / 8

    def are_stuck(self, now: float) -> Array:
        """By job: whether it cannot save. While nothing at all is saved, each waits longer than the last."""
        jobs = self._jobs
        limit_s = np.maximum(jobs.saving_since - self._silent_since, max(STUCK_S, STUCK_SAVES * self.save_s))
        flags: Array = (jobs.written > jobs.saved) & (now - jobs.saving_since > limit_s)
        return flags
