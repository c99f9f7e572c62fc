"""What the scheduler owes a job's replicas. It goes one step at a time, so that no two steps race.

A job closes with its last report. So facts go before reports, and so does a redo, which must also come after
every report that it is meant to void. Only checkpoints go beside the other steps, since slots wait for them.
"""

import math
from collections.abc import Mapping, Sequence
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from clippool.model.codec import to_json
from clippool.model.job import Failure
from clippool.model.note import Note, keep_end
from clippool.model.provenance import Provenance, affects_result
from clippool.model.rollouts import ReportedRollout
from clippool.scheduler.jobs.checkpoints import Checkpointer, WriteCheckpoints
from clippool.scheduler.jobs.draws import OpenShard

MAX_BATCH_REPORTS = 2_000
MAX_FAILURE_BYTES = 2**20  # in one note. Past it a shard is retried as usual, but its reason is not kept
FIRST_RETRY_S, MAX_RETRY_S = 0.05, 1.0
PLAIN_ONLY_S = 0.25
USAGE_EVERY_S = 2.0


def _size_bytes(failure: Failure | None) -> int:
    return len(to_json(failure)) if failure else 0


class ShardReport(NamedTuple):
    shard: int
    attempt: int
    generation: int
    unscored: int
    values: Sequence[float]
    source: Provenance
    draws: OpenShard  # in case it is taken back before it is saved


class RedoWorkers(NamedTuple):
    workers: list[str]
    is_verdict: bool  # or else the job's team has named them in a redo


class RedoShards(NamedTuple):
    """Void these reports, so that they can be saved again with their lost draws."""

    shards: list[int]


class Read(NamedTuple):
    """Read the job's reports so far."""


class Save(NamedTuple):
    """Send the `note` just ahead of the reports, which may close the job, but do not wait in between."""

    reports: list[ShardReport]
    note: Note | None = None
    rollouts: Sequence[ReportedRollout] = ()


class EndMap(NamedTuple):
    pass


Step = Note | RedoWorkers | RedoShards | Read | Save | EndMap | WriteCheckpoints


class JobOutbox:
    def __init__(self, run_id: int = 0, job_key: int = 0) -> None:
        """`run_id` tells this scheduler's count of rollouts from those of earlier ones."""
        self.rollouts = 0  # begun in this scheduler's time, whether or not they count
        self.may_close = False  # the next save may be the job's last
        self.awaits_check = False  # so nothing that could close the job is sent
        self.unsaved: dict[int, ShardReport] = {}  # by shard, until the replicas have answered
        self.unsaved_rollouts: dict[int, dict[int, ReportedRollout]] = {}  # likewise, and by rollout
        self.checkpoints = Checkpointer(job_key, run_id)
        self.to_redo: dict[str, bool] = {}  # by worker: whether for a verdict
        self.to_amend: list[int] = []  # shards
        self.must_read = True
        self.added_s = 0.0  # to the spec's deadline, as the job's replicas have said
        self.must_end_map = False
        self.saved_until = -math.inf  # the scores that counted by then are saved
        self._chosen_at = -math.inf  # of the step in flight
        self.is_failing = False
        self.retry_at = 0.0
        self._note: Note | None = None
        self._failures: dict[int, Failure] = {}  # for the next note, by shard
        self._failure_bytes = 0
        self._repeat: Step | None = None
        self._is_busy = self._has_just_noted = False
        self._retry_s = FIRST_RETRY_S
        self._coded: set[tuple[str, str]] = set()
        self._run_id, self._noted_rollouts, self._noted_at = run_id, 0, -math.inf
        self._plain_until = -math.inf

    @property
    def note(self) -> Note:
        self._note = self._note or Note()  # its lists fill until it is sent
        return self._note

    def holds(self, shard: int) -> bool:
        """Whether some of the shard's counted scores are not saved yet."""
        return shard in self.unsaved or shard in self.unsaved_rollouts

    def drop_rollout(self, rollout: ReportedRollout) -> None:
        if (own := self.unsaved_rollouts.get(rollout.shard)) and own.get(rollout.rollout) is rollout:
            del own[rollout.rollout]
            if not own:
                del self.unsaved_rollouts[rollout.shard]

    def drop_void(self, void_before: Mapping[int, int]) -> None:
        """The replicas would refuse what these shards have from before these generations."""
        for report in list(self.unsaved.values()):
            if report.generation < void_before.get(report.shard, 0):
                del self.unsaved[report.shard]
        for rollout in [one for own in self.unsaved_rollouts.values() for one in own.values()]:
            if rollout.generation < void_before.get(rollout.shard, 0):
                self.drop_rollout(rollout)

    def note_failure(self, failure: Failure, generation: int = 0) -> None:
        failure = replace(failure, error=keep_end(failure.error))
        added_bytes = _size_bytes(failure) - _size_bytes(self._failures.get(failure.shard))
        if self._failure_bytes + added_bytes <= MAX_FAILURE_BYTES:
            self._note = self.note if self._failures else replace(self.note, generation=generation)
            self._failures[failure.shard] = failure
            self._failure_bytes += added_bytes

    def note_code(self, code: str, worker: str) -> None:
        """Record which version of the task's code a worker ran. A later scheduler may see another."""
        if (code, worker) not in self._coded:
            self._coded.add((code, worker))
            self.note.task_code.setdefault(code, []).append(worker)

    def void(self, worker: str, *, is_verdict: bool) -> None:
        """Have a worker's saved reports redone."""
        self.to_redo[worker] = is_verdict
        if is_verdict:
            self.note.convicted_workers.append(worker)

    def next_step(self, now: float) -> Step | None:
        """Ask until there is none, and answer each with `done` or `failed`."""
        if write := self.checkpoints.next_write(self.unsaved_rollouts, now):
            return write
        if self._is_busy or now < self.retry_at:
            return None
        if not self.unsaved and (count := self._count_to_note(now, self.must_end_map)):
            self.note.rollouts_run.update(count)
        step, self._chosen_at = self._choose(now), now
        if isinstance(step, Save) and (count := self._count_to_note(now, self.may_close)):
            step = step._replace(note=Note(rollouts_run=count))
        self._is_busy, self._has_just_noted = step is not None, isinstance(step, Note)
        return step

    def _count_to_note(self, now: float, is_last: bool) -> dict[int, int]:
        is_due = is_last or now > self._noted_at + USAGE_EVERY_S
        if not is_due or self.rollouts <= self._noted_rollouts:
            return {}
        self._noted_rollouts, self._noted_at = self.rollouts, now
        return {self._run_id: self.rollouts}

    def _choose(self, now: float) -> Step | None:
        step: Step | None
        if self._repeat:
            step, self._repeat = self._repeat, None
            return step
        note = self._note
        is_urgent = note and (note.task_code or note.convicted_workers or note.unvouched_workers)
        if note and (is_urgent or not self._has_just_noted):  # a stream of failures must not hold up reports
            return self._take_note()
        if self.to_redo:
            is_verdict, self.must_read = any(self.to_redo.values()), True
            workers = sorted(name for name, why in self.to_redo.items() if why == is_verdict)
            self.to_redo = {name: why for name, why in self.to_redo.items() if why != is_verdict}
            return RedoWorkers(workers, is_verdict)
        if self.to_amend:
            step, self.to_amend, self.must_read = RedoShards(self.to_amend), [], True
            return step
        if self.must_read:
            self.must_read = False
            return Read()
        if self.awaits_check:
            return self._take_note() if note else None
        due = (
            one for one in self.unsaved.values() if now >= self._plain_until or not affects_result(one.source)
        )
        reports = list(islice(due, MAX_BATCH_REPORTS))
        singles = (one for own in self.unsaved_rollouts.values() for one in own.values())
        if (rollouts := tuple(islice(singles, MAX_BATCH_REPORTS))) or reports:
            return Save(reports, None, rollouts)
        if note:
            return self._take_note()
        if self.must_end_map:
            self.must_end_map = False
            return EndMap()
        return None

    def _take_note(self) -> Note:
        note = replace(self.note, failures=list(self._failures.values()))
        self._note, self._failures, self._failure_bytes = None, {}, 0
        return note

    def done(self, step: Step, now: float) -> None:
        if isinstance(step, WriteCheckpoints):
            self.checkpoints.written(step, True, now)
            return
        if isinstance(step, Save):
            self.saved_until = self._chosen_at
        self._is_busy = self.is_failing = False
        self._retry_s = FIRST_RETRY_S

    def failed(self, step: Step, now: float) -> None:
        """During an upgrade, reports that need their provenance cannot be saved. They hold up no other."""
        if isinstance(step, WriteCheckpoints):
            self.checkpoints.written(step, False, now)
            self.must_read = True  # which shows whether another scheduler has the job
            return
        self._is_busy = False
        retry_at, self._retry_s = now + self._retry_s, min(2 * self._retry_s, MAX_RETRY_S)
        if isinstance(step, Save) and any(affects_result(report.source) for report in step.reports):
            self._plain_until = max(retry_at, now + PLAIN_ONLY_S)
        else:
            self.is_failing, self.retry_at = True, retry_at
        if isinstance(step, Note | RedoWorkers | RedoShards):
            self._repeat = step
        if isinstance(step, Save) and step.note:
            self._noted_rollouts = 0
        self.must_read |= isinstance(step, Read)
        self.must_end_map |= isinstance(step, EndMap)
