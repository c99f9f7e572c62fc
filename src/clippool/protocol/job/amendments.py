"""What one reducer knows of jobs' labels, priorities and deletions. `proofs/deletion.pml` models the last."""

from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from clippool.model.amendments import Amendment, JobPlace
from clippool.model.codec import to_json
from clippool.model.errors import Unavailable
from clippool.model.job import Job, JobSummary, Result
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec
from clippool.protocol.reports.values import NO_REPORTS, Closed, Entry


def tombstone(closed: Closed) -> Closed:
    """What stays of a deleted job. To the protocol it is a result like any other, so the id stays taken."""
    was = closed.summary
    result = Result(coverage=0, counted=ShardSet(), missing=ShardSet().complement(was.shards))
    spec, at = Spec(shards=was.shards, deadline_s=1), was.accepted_at
    job = Job(id=was.id, status="cancelled", spec=spec, accepted_at=at, result=result, owner=was.owner)
    summary = JobSummary(
        id=was.id,
        status=job.status,
        shards=was.shards,
        accepted_at=at,
        coverage=0,
        estimate=None,
        labels=None,
    )
    parts = to_json(job), to_json(replace(summary, owner=was.owner)), NO_REPORTS
    return Closed(*parts, closed.accepted_ms, closed.closed_ms, closed.nonce, is_deleted=True)


class Amendments:
    """The event loop changes it, and any thread may read it."""

    def __init__(self) -> None:
        self.are_read = False  # from the ledger. Until then, any result on this disk may be a deleted one
        self.deleted: dict[int, tuple[int, ...]] = {}  # by key, when each such job was accepted
        self.unerased: set[int] = set()  # those that this reducer's disk may still have
        self.priorities: dict[JobPlace, tuple[int, int]] = {}  # when each was changed, and to what
        self.on_priority: Callable[[JobPlace, int], None] = lambda job, priority: None
        self._labelled: dict[JobPlace, Amendment] = {}
        self._by_label: dict[tuple[str, str | None], set[JobPlace]] = defaultdict(set)

    def take(self, job: JobPlace, amendment: Amendment) -> None:
        """In any order, and any number of times."""
        accepted_ms, key = job
        if accepted_ms in (deleted := self.deleted.get(key, ())):
            return
        if amendment.priority is not None and amendment.priority_ms > self.priorities.get(job, (0, 0))[0]:
            self.priorities[job] = amendment.priority_ms, amendment.priority
            self.on_priority(job, amendment.priority)
        after = (before := self._labelled.get(job, Amendment())).merged(amendment)
        old, new = ((one.labels or one.label_changes or {}).items() for one in (before, after))
        for label in new - old:
            self._by_label[label].add(job)
        for label in old - new:
            self._by_label[label].discard(job)
            if not self._by_label[label]:
                del self._by_label[label]
        if after.is_deleted:
            self.deleted[key] = *deleted, accepted_ms
            self.unerased.add(key)
            self._labelled.pop(job, None)
            self.priorities.pop(job, None)
        elif after.labels is not None or after.label_changes is not None:
            self._labelled[job] = after

    def is_deleted(self, key: int, job: Entry | Closed) -> bool:
        return job.accepted_ms in self.deleted.get(key, ()) or (isinstance(job, Closed) and job.is_deleted)

    def screened(self, key: int, closed: Closed) -> Closed:
        return tombstone(closed) if key in self.deleted and self.is_deleted(key, closed) else closed

    def check_read(self) -> None:
        if not self.are_read:
            raise Unavailable("this node has just started, and has yet to read the changes of labels")

    def labels_of(self, job: JobPlace, in_spec: dict[str, str] | None) -> dict[str, str] | None:
        return amended.labels_over(in_spec) if (amended := self._labelled.get(job)) else in_spec

    def relabelled_with(self, labels: dict[str, str]) -> list[int]:
        """The keys of at least the jobs that have these labels, though their specs do not."""
        return [key for label in labels.items() for _, key in self._by_label.get(label, set()).copy()]
