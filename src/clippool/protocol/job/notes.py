"""The sum of a job's notes. Like reports, they merge in any order, and only a redo undoes any."""

from collections.abc import Sequence

from msgspec.structs import replace

from clippool.model.job import Failure
from clippool.model.note import Note, RedoRequest
from clippool.model.spending import Meters, highest
from clippool.protocol.job.failures import Failures
from clippool.protocol.reports.reruns import FailedShards
from clippool.protocol.reports.values import RedoDecision

_NO_NOTE = Note()


def last_asked_ms(decided: Sequence[RedoDecision]) -> int:
    return max((one.asked_ms for one in decided), default=0)


class Notes:
    """The sum of a job's notes, apart from the end of its map phase."""

    def __init__(self) -> None:
        self.cancelled = self.is_over_budget = False
        self.deadline_s: float = 0
        self.versions: frozenset[str] = frozenset()
        self.redos: dict[str, RedoRequest] = {}
        self.failures, self.failed = Failures(), FailedShards()
        self._task_code: dict[str, set[str]] = {}
        self._convicted: set[str] = set()
        self._unvouched: set[str] = set()
        self._rollouts_run: dict[int, int] = {}
        self._spent: Meters = {}

    def add(self, note: Note) -> None:
        self.cancelled |= note.cancelled
        self.deadline_s = max(self.deadline_s, note.deadline_s)
        if note.versions:
            self.versions = self.versions.union(note.versions)
        for redo in note.redos:
            if redo.asked_ms > self.redos.setdefault(redo.request, redo).asked_ms:
                self.redos[redo.request] = redo
        for failure in note.failures:
            self.failures.add(failure)
        self.failed.merge(note.failed)
        for fingerprint, workers in note.task_code.items():
            self._task_code.setdefault(fingerprint, set()).update(workers)
        self._convicted.update(note.convicted_workers)
        self._unvouched.update(note.unvouched_workers)
        for scheduler, count in note.rollouts_run.items():
            self._rollouts_run[scheduler] = max(count, self._rollouts_run.get(scheduler, 0))
        self.is_over_budget |= note.is_over_budget
        for meter, reading in note.spent.items():
            self._spent[meter] = highest(self._spent.get(meter), reading)

    def drop_redos(self, decided: Sequence[RedoDecision]) -> None:
        """Those that are done, and those that would now undo a later one. A caller who waits asks again."""
        if self.redos:
            done, latest_ms = {one.request for one in decided}, last_asked_ms(decided)
            waiting = (one for one in self.redos.values() if one.request not in done)
            self.redos = {one.request: one for one in waiting if not 0 < one.asked_ms < latest_ms}

    def total(self, failures: list[Failure]) -> Note:
        scheduled = self._task_code or self._convicted or self._unvouched or self._rollouts_run
        asked = self.redos or self.versions or self._spent
        if not (failures or self.failed.packed or self.cancelled or asked or scheduled):
            return Note(deadline_s=self.deadline_s) if self.deadline_s else _NO_NOTE
        return Note(
            cancelled=self.cancelled,
            redos=[self.redos[request] for request in sorted(self.redos)],
            failures=failures,
            task_code={code: sorted(workers) for code, workers in sorted(self._task_code.items())},
            convicted_workers=sorted(self._convicted),
            unvouched_workers=sorted(self._unvouched),
            rollouts_run=dict(sorted(self._rollouts_run.items())),
            failed=self.failed.packed,
            deadline_s=self.deadline_s,
            versions=sorted(self.versions),
            spent=self._spent.copy(),
            is_over_budget=self.is_over_budget,
        )


def add_up(notes: list[Note]) -> Note:
    """Merge the notes that several replicas hold in one generation."""
    if notes and all(note == notes[0] for note in notes[1:]):
        return notes[0]
    summed = Notes()
    for note in notes:
        summed.add(note)
    total = summed.total(summed.failures.listed())
    return replace(total, map_ended=any(note.map_ended for note in notes))
