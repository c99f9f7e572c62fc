"""Gets one leader's changes onto a quorum of each job's replicas. `proofs/epochs.pml` is the model.

A *batch* has the unsaved changes of many jobs, and goes out as one `Write` for each reducer. A job is in one
batch at a time, so a slow disk makes batches larger and never more. A try that fails is repeated, with all
that has changed since. So a replica that takes a job's ages also has its scores, or else a quorum has them.
Ages are kept until they are saved too. Rows that must go without them make the replicas forget the old ones.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import filterfalse
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.changes import Changes, Tokens
from clippool.model.draws import AGE, draw_keys
from clippool.model.index import Index
from clippool.model.note import Note
from clippool.model.spans import Ints
from clippool.protocol.draws.backlog import Backlog, Flags
from clippool.protocol.draws.routing import Routes
from clippool.protocol.messages import Write
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.reports.draws.batches import HEAD, Outcome
from clippool.protocol.reports.names import distinct
from clippool.protocol.timing import CALL_TIMEOUT_S, FAILURE_TIMEOUT_S, RETRY_S, TAKEOVER_S

MAX_BATCH_BYTES = 4 * 2**20  # of rows, unless one turn's changes have more
CLOGGED_BYTES = MAX_BATCH_BYTES // 4
RECONCILE_FROM_FAILURE = 2
BARE_FROM_FAILURE = 3  # if one replica has no room for a job's text, and another stays silent
PATIENCE = 4  # usual saves, before a repeat. An overloaded cluster would otherwise get everything twice
NOT_OVER = np.iinfo(np.intp).max
FIRST_JOBS = 8

_JOB = np.dtype(
    [
        ("head", HEAD),
        ("token", np.uint64),
        ("claim", np.intp),  # counts this writer's claims from 1, or is 0 while the handle is free
        ("saved", np.intp),  # the number of its last saved changes
        ("sent", np.intp),  # likewise of its last batch
        ("over_in", np.intp),  # the number of the changes that ended it, until those are saved
        ("batch", np.intp),  # the serial of the one that it waits for, or 0
        ("due_at", np.float64),  # when it may be sent again
        ("failures", np.intp),
        ("is_bare", bool),  # its replicas have no room for its text
    ]
)


@dataclass
class Batch:
    """Send each of `writes`, and give every answer to `on_written`. Its arrays are by job."""

    serial: int
    handles: Ints
    claims: Ints
    through: Ints  # the number of the job's last changes in it
    writes: dict[str, Write]
    parts: dict[str, Ints]  # the places of each write's jobs
    needed: Ints  # votes, for a quorum
    spare: Ints  # how many more replicas may decline
    sent_at: float
    is_open: Flags = field(init=False)
    lacks_room: Flags = field(init=False)  # at some replica
    may_lag: Ints = field(init=False)  # at 0, no quorum has adopted its epoch, as after an upgrade or a loss

    def __post_init__(self) -> None:
        self.is_open, self.lacks_room = np.ones(len(self.handles), bool), np.zeros(len(self.handles), bool)
        self.may_lag = self.needed.copy()


class News(NamedTuple):
    saved: list[tuple[Tokens, int]]  # jobs, and the number through which their changes are saved
    lost: list[tuple[int, Outcome]]  # by token. The writer has dropped them
    stuck: list[int]  # the keys of the jobs whose replicas may have to catch up with each other


class Writer:
    def __init__(self) -> None:
        self._jobs = np.zeros(FIRST_JOBS, _JOB)
        self._handles = Index()  # by token. 0 is no handle
        self._free = list(reversed(range(1, FIRST_JOBS)))
        self._dropped: list[int] = []  # handles, which are free once their changes are gone
        self._backlog, self._runners = Backlog(), dict[int, bytes]()
        self._ages, self._aged = np.zeros(0, AGE), np.zeros(0, np.intp)
        self._age_numbers = np.zeros(0, np.intp)  # each is needed until these changes of its job are saved
        self._notes: list[tuple[int, int, Note]] = []  # each with its job's handle and its changes' number
        self._number = self._serial = self._claims = 0
        self._has_saved = False  # some of what it holds, since it last dropped that
        self._routes: Routes | None = None
        self._save_s = 0.0  # how long a save has lately taken

    def add(self, token: int, key: int, nonce: int, epoch: int, generation: int, metrics: int) -> None:
        """A job whose replicas have adopted this epoch."""
        self.drop(token)
        if not self._free:
            self._free = list(reversed(range(len(self._jobs), 2 * len(self._jobs))))
            self._jobs = np.concatenate([self._jobs, np.zeros_like(self._jobs)])
        handle = self._handles[token] = self._free.pop()
        head, self._claims = (key, nonce, epoch, generation, 0, 0, 0, metrics, False), self._claims + 1
        self._jobs[handle] = head, token, self._claims, self._number, 0, NOT_OVER, 0, 0, 0, False

    def drop(self, token: int) -> None:
        """Its unsaved changes may or may not be saved."""
        if (handle := self._handles.pop(token, None)) is not None:
            self._jobs["claim"][handle] = self._jobs["token"][handle] = self._jobs["is_bare"][handle] = 0
            self._jobs["saved"][handle], self._has_saved = NOT_OVER, True
            self._dropped.append(handle)

    def epoch_of(self, token: int) -> int:
        """Or 0, if it does not have that job."""
        handle = self._handles.get(token)
        return int(self._jobs["head"]["epoch"][handle]) if handle else 0

    def write(self, changes: Changes) -> None:
        """Of jobs that it has."""
        self._drop_saved()
        handles, heads, self._number = self._handles_of(changes.jobs), self._jobs["head"], changes.number
        rows, metrics = changes.rows.copy(), heads["metrics"].take(handles).astype(np.intp)
        rows["epoch"] = heads["epoch"].take(handles)
        if metrics.sum() != len(changes.scores):
            raise ValueError("each row must have one score for each of its job's metrics")
        if not len(self._backlog.rows) and len(self._runners) > 2 * len(changes.runners):
            self._runners = {}  # most have gone
        for key in filterfalse(self._runners.__contains__, distinct(rows["runner"]).tolist()):
            self._runners[key] = changes.runners[key].packed
        numbers = np.full(len(rows), changes.number)
        self._backlog = self._backlog.plus(
            Backlog(rows, handles, metrics, numbers, changes.scores, changes.text)
        )
        self._ages = np.concatenate([self._ages, changes.ages]) if len(self._ages) else changes.ages
        self._aged = np.concatenate([self._aged, self._handles_of(changes.aged_jobs)])
        self._age_numbers = np.concatenate([self._age_numbers, np.full(len(changes.ages), changes.number)])
        np.minimum.at(self._jobs["over_in"], self._handles_of(changes.over), changes.number)
        self._notes += [(self._handles[token], changes.number, note) for token, note in changes.notes]

    def _handles_of(self, tokens: Tokens) -> Ints:
        if not (handles := self._handles.rows_of(tokens, self._jobs["token"].copy())).all():
            raise ValueError("changes to a job that was not loaded, or was dropped")
        return handles

    def _drop_saved(self) -> None:
        """Once for all the answers to a batch, since it copies what is left."""
        if self._has_saved:
            saved, self._has_saved = self._jobs["saved"].copy(), False
            self._backlog = self._backlog.only(self._backlog.numbers > saved.take(self._backlog.handles))
            self._keep_ages(self._age_numbers > saved.take(self._aged))
            self._notes = [one for one in self._notes if one[1] > saved[one[0]]]
            self._free, self._dropped = self._free + self._dropped, []

    def _keep_ages(self, are_kept: Flags) -> None:
        self._ages, self._aged = self._ages.compress(are_kept), self._aged.compress(are_kept)
        self._age_numbers = self._age_numbers.compress(are_kept)

    def _keep_latest_ages(self, of_jobs: Flags) -> None:
        """So that those of a job that cannot save do not pile up."""
        own = of_jobs.take(self._aged).nonzero()[0]
        keys, handles = draw_keys(self._ages.take(own)), self._aged.take(own)
        order, are_kept = np.lexsort((keys, handles)), np.ones(len(self._aged), bool)
        are_last = (np.diff(keys.take(order)) != 0) | (np.diff(handles.take(order)) != 0)
        if not are_last.all():
            are_kept[own.take(order[:-1])] = are_last
            self._keep_ages(are_kept)

    def _are_unsaved(self) -> Flags:
        are_unsaved: Flags = (self._jobs["over_in"] != NOT_OVER) & (self._jobs["claim"] > 0)
        are_unsaved[self._backlog.handles] = are_unsaved[self._aged] = True
        are_unsaved[[handle for handle, _, _ in self._notes]] = True
        return are_unsaved

    def has_unsaved(self) -> bool:
        """If so, call `batch` again soon."""
        self._drop_saved()
        return bool(len(self._backlog.rows)) or bool(self._are_unsaved().any())

    def is_clogged(self) -> bool:
        """Whether much waits for a batch, apart from the jobs that have failed to save.

        With more, batches would be cut, and the ages that they hold back would cost ever more.
        """
        self._drop_saved()
        if (backlog := self._backlog).size_bytes <= CLOGGED_BYTES:
            return False
        sent = np.where(self._jobs["failures"], NOT_OVER, self._jobs["sent"])
        return bool(backlog.sizes() @ (backlog.numbers > sent.take(backlog.handles)) > CLOGGED_BYTES)

    def batch(self, partition_map: PartitionMap, now: float) -> Batch | None:
        """Call until it gives None."""
        self._drop_saved()
        if self._jobs["is_bare"].any():
            self._backlog = self._backlog.without_text(self._jobs["is_bare"].take(self._backlog.handles))
        jobs, backlog = self._jobs, self._backlog
        are_due = self._are_unsaved() & (jobs["due_at"] <= now)
        if not are_due.any():
            return None
        last = backlog.last_number_within(are_due.take(backlog.handles), MAX_BATCH_BYTES)
        through = np.full(len(jobs), self._number if last is None else last)
        early = backlog.early_ends()
        np.minimum.at(through, backlog.handles.take(early), backlog.numbers.take(early) - 1)
        are_sent = are_due.take(backlog.handles) & (backlog.numbers <= through.take(backlog.handles))
        are_whole = np.ones(len(jobs), bool)  # only then may their ages go, or their end
        are_whole[backlog.handles.compress(~are_sent)] = False
        through[are_whole] = self._number
        are_in = are_due & are_whole
        are_in[backlog.handles.compress(are_sent)] = True

        if not self._routes or self._routes.map is not partition_map:
            self._routes = Routes(partition_map)
        handles = are_in.nonzero()[0]
        handles = handles.take(self._routes.order(jobs["head"]["key"].take(handles)))
        heads, places = jobs["head"].take(handles), np.zeros(len(jobs), np.int32)
        heads["is_over"] = jobs["over_in"].take(handles) <= through.take(handles)
        places[handles] = np.arange(len(handles))
        rows = _grouped(places, backlog.handles, are_sent)
        is_cut = not are_whole.take(handles).all()
        if (are_behind := are_in & (~are_whole | (jobs["failures"] > 0) | (jobs["batch"] > 0))).any():
            self._keep_latest_ages(are_behind)
        aged = _grouped(places, self._aged, are_in.take(self._aged))
        ages = self._ages.take(aged)
        if is_cut:
            are_early = ~are_whole.take(self._aged.take(aged))
            ages["seconds"][are_early], self._age_numbers[aged.compress(are_early)] = np.nan, self._number
        heads["rows"] = np.bincount(places.take(backlog.handles.take(rows)), minlength=len(heads))
        heads["ages"] = np.bincount(places.take(self._aged.take(aged)), minlength=len(heads))
        writes, parts, sizes = self._routes.split(heads, backlog.take(rows), ages, self._runners)
        if self._notes:
            self._add_notes(writes, are_in)

        self._serial += 1
        jobs["failures"][handles] += jobs["batch"].take(handles) > 0  # the last try timed out
        jobs["batch"][handles], jobs["sent"][handles] = self._serial, through.take(handles)
        first_s = max(TAKEOVER_S, PATIENCE * self._save_s)
        jobs["due_at"][handles] = now + self._waits_s(handles, first_s, max(first_s, CALL_TIMEOUT_S))
        claims, needed = jobs["claim"].take(handles), sizes // 2 + 1
        return Batch(
            self._serial, handles, claims, through.take(handles), writes, parts, needed, sizes - needed, now
        )

    def _add_notes(self, writes: dict[str, Write], are_in: Flags) -> None:
        """They only add to what is known, so they may go early. A replica skips those of others' jobs."""
        notes = defaultdict[int, list[Note]](list)
        for handle, _, note in self._notes:
            if are_in[handle]:
                notes[self._jobs["head"]["key"].item(handle)].append(note)
        for write in writes.values():
            write.notes = dict(notes)

    def _waits_s(self, handles: Ints, first_s: float, most_s: float) -> NDArray[np.float64]:
        waits_s: NDArray[np.float64] = first_s * 2.0 ** self._jobs["failures"].take(handles).clip(max=10)
        return waits_s.clip(max=most_s)

    def on_written(self, batch: Batch, reducer: str, outcomes: bytes | None, now: float) -> News:
        """`outcomes` is None if that reducer gave none."""
        jobs, places = self._jobs, batch.parts.pop(reducer)
        is_whole = outcomes is not None and len(outcomes) == len(places)
        votes = (
            np.frombuffer(outcomes, np.uint8)
            if outcomes and is_whole
            else np.full(len(places), Outcome.RETRY)
        )
        are_ours = jobs["claim"].take(batch.handles.take(places)) == batch.claims.take(places)
        places, votes = places.compress(are_ours), votes.compress(are_ours)
        batch.needed[places] -= votes == Outcome.TAKEN.value
        batch.spare[places] -= votes != Outcome.TAKEN.value
        batch.lacks_room[places] |= votes == Outcome.NO_ROOM.value
        full = batch.handles.take(places.compress(votes == Outcome.NO_ROOM.value))
        jobs["is_bare"][full] |= jobs["failures"].take(full) >= BARE_FROM_FAILURE
        batch.may_lag[places] -= votes == Outcome.BEHIND.value
        are_lost = (votes > Outcome.RETRY.value) & (votes < Outcome.NO_ROOM.value)
        are_lost |= batch.may_lag.take(places) == 0
        tokens = jobs["token"].take(batch.handles.take(places.compress(are_lost)))
        lost = list(zip(tokens.tolist(), map(Outcome, votes.compress(are_lost).tolist()), strict=True))
        for token, _ in lost:
            self.drop(token)
        places = places.compress(~are_lost & batch.is_open.take(places))
        saved, failed = (places.compress(are) for are in (batch.needed[places] == 0, batch.spare[places] < 0))
        batch.is_open[saved] = batch.is_open[failed] = False
        if len(saved):
            self._save_s += (min(now - batch.sent_at, CALL_TIMEOUT_S) - self._save_s) / 4
        return News(self._on_saved(batch, saved), lost, self._on_failed(batch, failed, now))

    def _on_saved(self, batch: Batch, places: Ints) -> list[tuple[Tokens, int]]:
        if not len(places):
            return []
        jobs, handles, through = self._jobs, batch.handles.take(places), batch.through.take(places)
        are_new = through > jobs["saved"].take(handles)
        jobs["saved"][handles] = np.maximum(jobs["saved"].take(handles), through)
        jobs["over_in"][handles.compress(jobs["over_in"].take(handles) <= through)] = NOT_OVER
        latest = handles.compress(jobs["batch"].take(handles) == batch.serial)
        jobs["batch"][latest] = jobs["due_at"][latest] = jobs["failures"][latest] = 0
        self._has_saved = True
        tokens, through = jobs["token"].take(handles.compress(are_new)), through.compress(are_new)
        return [(tokens.compress(through == number), number) for number in sorted(set(through.tolist()))]

    def _on_failed(self, batch: Batch, places: Ints, now: float) -> list[int]:
        if not len(places):
            return []
        jobs, handles = self._jobs, batch.handles.take(places)
        jobs["is_bare"][handles] |= batch.lacks_room.take(places)
        handles = handles.compress(jobs["batch"].take(handles) == batch.serial)
        jobs["batch"][handles], jobs["due_at"][handles] = (
            0,
            now + self._waits_s(handles, RETRY_S, FAILURE_TIMEOUT_S),
        )
        jobs["failures"][handles] += 1
        keys: list[int] = jobs["head"]["key"][
            handles[jobs["failures"][handles] >= RECONCILE_FROM_FAILURE]
        ].tolist()
        return keys


def _grouped(places: NDArray[np.int32], handles: Ints, are_sent: Flags) -> Ints:
    """Those that are sent, in the order of their jobs' places in the batch."""
    sent = are_sent.nonzero()[0]
    ranks = places.take(handles.take(sent))
    is_small = len(places) <= 2**16  # numpy sorts 16 bits by radix, ten times as fast
    return sent.take((ranks.astype(np.uint16) if is_small else ranks).argsort(kind="stable"))
