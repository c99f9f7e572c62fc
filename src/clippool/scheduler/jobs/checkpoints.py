"""Checkpoints: what a later scheduler must know of each open shard, kept by the job's replicas.

A checkpoint lists the shard's attempts that may have a draw which is not saved, and the draws that it has
lost. It is a write-ahead log. A worker is told to start an attempt only once a saved checkpoint lists it,
and to forget one only once its end is saved. So no rollout can run again without a trace.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.censoring import Redos
from clippool.model.note import Note, Tenure
from clippool.model.provenance import LostDraw
from clippool.model.rollouts import ReportedRollout
from clippool.scheduler.identities import subject_of
from clippool.scheduler.jobs.attempts import LIVE, Attempt, Listed
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.watching import Watch, Watcher

HELD_FORMAT, LAST_SCORES_FORMAT = 11, 13
RETRY_S = 0.25
TIDY_S = 1.5  # the longest that deletions wait for a write to go with
# A version has, from its highest bits down: a count of tenures, some of the run's id, and a count of writes.
RUN_BITS, WRITE_BITS = 12, 28
SLOWER_FROM_S = 2**22  # the first count keeps up with the job's age, but must fit 23 bits for a year


class Checkpoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    job_key: int  # a job with a `from_job` starts with that job's checkpoints
    next_attempt: int
    attempts: list[Listed]
    losses: list[LostDraw]  # of attempts that are no longer listed
    watch: Watch | None = None  # of the whole job. One checkpoint of each write has it
    draws_differ: bool = False  # two draws of a rollout have, so the job is not `seeded`
    generation: int | None = None  # its `losses` allow for the redos up to this one. None before 0.14
    last_scores: list[ReportedRollout] = []  # they count, but would close a job that waits for a cross-check

    def after(self, redos: Redos, shard: int, job_key: int) -> "Checkpoint":
        """What that job's later redos leave of it. One that the job took over is older than them all."""
        is_own, own = self.job_key == job_key, self.generation
        if own is None:
            own = min((each.generation for each in self.attempts), default=limits.MAX_GENERATION)
        attempts = [
            replace(each, lost=redos.outlasting(_named(each), shard, each.generation * is_own))
            for each in self.attempts
            if not redos.has_voided(subject_of(each.worker)[0], each.generation * is_own)
        ]
        return replace(self, attempts=attempts, losses=[*redos.outlasting(self.losses, shard, own * is_own)])


def _named(listed: Listed) -> Iterable[LostDraw]:
    """Before 0.14, an attempt's lost draws did not name its worker."""
    name, team = subject_of(listed.worker)
    return (replace(loss, lost_by=(name, team or "")) for loss in listed.lost)


class WriteCheckpoints(NamedTuple):
    note: Note


encode = msgspec.msgpack.Encoder(enc_hook=float).encode
decode = msgspec.msgpack.Decoder(Checkpoint).decode


def _passed(shard: OpenShard, attempt: Attempt) -> tuple[int, float]:
    """As in a `Listed`. A draw that is held makes its shard's checkpoint due, so this is then current."""
    drawn_s = attempt.drawn_s
    for draw in reversed(attempt.draws) if len(shard.attempts) > 1 else ():
        if (saved := shard.counted.get(draw.rollout)) is None or saved.attempt != attempt.number:
            return draw.rollout + 1, float(drawn_s)
        drawn_s -= draw.seconds
    return 0, 0.0


def _listed(
    shard: OpenShard, attempt: Attempt, unsaved: Collection[int], accepted_at: float, has_older_readers: bool
) -> Listed | None:
    """None if the attempt has ended, and the saved rollouts say all that there is to say of it."""
    if attempt.listed and attempt.state in LIVE:
        return attempt.listed

    def is_open(rollout: int) -> bool:
        return rollout not in shard.counted or rollout in unsaved

    end = min(attempt.end, shard.size) if attempt.state in LIVE or attempt.record else attempt.steps
    lost = tuple(loss for _, loss in attempt.lost if is_open(loss.rollout))
    if not (lost or any(map(is_open, range(attempt.first, end)))):
        return None
    worker = attempt.worker
    return Listed(
        attempt.number,
        attempt.generation,
        worker.id,
        worker.info.run_id,
        attempt.first,
        end,
        attempt.may_be_batch or (has_older_readers and attempt.grant.held_to > attempt.first),
        attempt.state != "dealt",
        lost,
        float(attempt.dealt_at - accepted_at) if attempt.began_s is None else attempt.began_s,
        attempt.state in LIVE,
        *attempt.grant,
        float(attempt.waited_s),
        attempt.ignores_reach,
        worker.info.token_id,
        *_passed(shard, attempt),
    )


class Checkpointer:
    """Writes one job's checkpoints. One write is in flight, and the next takes all changes since."""

    def __init__(self, job_key: int, run_id: int) -> None:
        self.is_failing = self.draws_differ = False
        self._job_key, self._run_id = job_key, run_id
        # A host of 0.12 or before may take the job. It ignores `held_to`, but lists all the draws of a batch.
        self.has_older_readers = False
        self.takes_last_scores = False
        self.generation = 0  # as in a `Checkpoint`
        self.accepted_at = 0.0  # by this scheduler's clock, the time at which the job's age was 0
        self.watcher = Watcher()
        self.running: Iterable[OpenShard] = ()  # a view of the shards that have live attempts
        self._tenure: Tenure | None = None  # until the job has been loaded
        self._changed: dict[int, OpenShard] = {}
        self._writing: dict[int, OpenShard] | None = None
        self._counting: dict[int, OpenShard] = {}  # the shards that may have scores which are not saved
        self._last_scores: dict[int, list[ReportedRollout]] = {}  # by shard
        self._needless: set[int] = set()  # shards. The next write deletes their checkpoints
        self._await_next: list[Callable[[bool], None]] = []
        self._await_this: list[Callable[[bool], None]] = []
        self._retry_at = self._written_at = float("-inf")

    @property
    def has_changes(self) -> bool:
        return bool(self._changed or self._await_next)

    @property
    def is_awaited(self) -> bool:
        return bool(self._await_next)

    def follow(self, version: int, age_s: float) -> None:
        """Start to write, with higher versions than this one, which is the highest that was read."""
        by_age = int(min(age_s, SLOWER_FROM_S + (age_s - SLOWER_FROM_S) / 8))
        tenures = max((version >> RUN_BITS + WRITE_BITS) + 1, by_age)
        first = (tenures << RUN_BITS | self._run_id % 2**RUN_BITS) << WRITE_BITS
        self._tenure = Tenure(version, first, first)

    def is_superseded_by(self, version: int) -> bool:
        return bool(self._tenure and not self._tenure.follows(version))

    def note_change(self, shard: OpenShard) -> None:
        self._changed[shard.index] = shard
        self._needless.discard(shard.index)

    def note_counted(self, shard: OpenShard) -> None:
        self._counting[shard.index] = shard

    def keep(self, unsaved: Mapping[int, Mapping[int, ReportedRollout]]) -> None:
        """These rollouts may not go to the replicas yet, so their shards' checkpoints have them meanwhile."""
        kept = {at: [one for one in own.values() if not one.is_pending] for at, own in unsaved.items()}
        for index, own in kept.items() if self.takes_last_scores else ():
            if own != self._last_scores.get(index, []) and (shard := self._counting.get(index)):
                self._last_scores[index] = own
                self.note_change(shard)

    def save_watch(self, unless_since: float) -> None:
        if self._writing is None and self._written_at < unless_since:
            self._carry_watch()

    def _carry_watch(self) -> OpenShard | None:
        """Add a running shard to the next write. The shard that last had the watch may be deleted by it."""
        if shard := next(iter(self.running), None):
            self.note_change(shard)
        return shard

    def delete(self, index: int) -> None:
        """All of the shard is saved."""
        for by_shard in self._changed, self._counting, self._last_scores:
            by_shard.pop(index, None)
        self._needless.add(index)

    def is_behind(self, index: int) -> bool:
        return index in self._changed or index in (self._writing or ())

    def after_saved(self, callback: Callable[[bool], None]) -> None:
        """Call back with True once every change so far is saved, perhaps now. False means a failure."""
        if self._changed:
            self._await_next.append(callback)
        elif self._writing is not None:
            self._await_this.append(callback)
        else:
            callback(True)

    def abandon(self) -> None:
        """The job has closed, or its scheduler is moving."""
        waiting, self._await_this, self._await_next = self._await_this + self._await_next, [], []
        for callback in waiting:
            callback(False)

    def next_write(self, unsaved: Mapping[int, Collection[int]], now: float) -> WriteCheckpoints | None:
        """`unsaved` has the counted rollouts that are still on their way, by shard. Answer with `written`."""
        is_due = self.has_changes or (self._needless and now > self._written_at + TIDY_S)
        if not is_due or self._writing is not None or not self._tenure or now < self._retry_at:
            return None
        self._tenure = self._tenure._replace(latest=(version := self._tenure.latest + 1))
        carrier = self._carry_watch()
        checkpoints = dict.fromkeys(self._needless, (version, b""))
        for index, shard in self._changed.items():
            watch = self.watcher.to_save(self.accepted_at) if shard is carrier else None
            checkpoints[index] = version, self._encoded(shard, unsaved.get(index, ()), watch)
        self._writing, self._changed, self._needless = self._changed, {}, set()
        self._await_this, self._await_next = self._await_next, []
        return WriteCheckpoints(
            Note(checkpoints=checkpoints, checkpoints_version=version, tenure=self._tenure)
        )

    def _encoded(self, shard: OpenShard, unsaved: Collection[int], watch: Watch | None) -> bytes:
        listed = (
            _listed(shard, each, unsaved, self.accepted_at, self.has_older_readers)
            for each in shard.attempts.values()
            if each.state != "void"
        )
        attempts = [each for each in listed if each]
        return encode(
            Checkpoint(
                self._job_key,
                shard.next_attempt,
                attempts,
                [*shard.carried.draws],
                watch,
                self.draws_differ,
                self.generation,
                [
                    one
                    for one in self._last_scores.get(shard.index, ())
                    if one.rollout in unsaved and shard.counted.get(one.rollout) == one
                ],
            )
        )

    def written(self, write: WriteCheckpoints, is_saved: bool, now: float) -> None:
        writing, waiting = self._writing or {}, self._await_this
        self._writing, self._await_this, self.is_failing = None, [], not is_saved
        self._written_at = now
        if is_saved:
            self._tenure = self._tenure and self._tenure._replace(known=write.note.checkpoints_version)
        else:
            self._retry_at = now + RETRY_S
            self._changed = {
                at: each for at, each in writing.items() if at not in self._needless
            } | self._changed
            self._needless |= write.note.checkpoints.keys() - self._changed.keys()
        for callback in waiting:
            callback(is_saved)
