"""What a leader makes of a quorum's answers to its `Claim` of one job. `proofs/epochs.pml` is the model.

It may rely on a row only once a quorum has it. So it writes back each row that some of the answers lack,
and likewise each reading of a meter.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.changes import Loaded
from clippool.model.draws import (
    AGE,
    DRAW,
    DrawRows,
    Draws,
    Stage,
    draw_keys,
    job_token,
    merged,
    packed_runners,
)
from clippool.model.lengths import LENGTH
from clippool.model.note import Note
from clippool.model.rollouts import Layout
from clippool.model.runner_index import RunnerIndex
from clippool.model.spec import key_of
from clippool.protocol.draws.backlog import Flags
from clippool.protocol.draws.batches import HEAD
from clippool.protocol.job.notes import add_up
from clippool.protocol.job.verdicts import kept_out
from clippool.protocol.messages import Claimed, HeldDraws, Write
from clippool.protocol.reports.draws.ages import runners_ahead, scored, to_forget, without
from clippool.protocol.reports.draws.voiding import void_rows
from clippool.protocol.reports.generations import generation_of
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.values import Entry


def _flags(bitmap: bytes, count: int) -> Flags:
    if not bitmap:
        return np.zeros(count, bool)
    return np.unpackbits(np.frombuffer(bitmap, np.uint8), count=count).view(bool)


def held_in(claimed: Claimed, keys: Iterable[int], runners: RunnerIndex) -> dict[int, HeldDraws]:
    """Of these jobs, as far as it has them. Their runners go into the index, which they then share."""

    def named(held: HeldDraws) -> HeldDraws:
        others, sample = (replace(one, runners=runners) for one in (held.others, held.sample))
        return replace(held, others=others, sample=sample)

    if found := {key: named(claimed.jobs[key]) for key in keys if key in claimed.jobs}:
        runners.add(claimed.runners)
    return found


def joined(pages: Sequence[HeldDraws]) -> HeldDraws:
    """One replica's."""
    if len(pages) == 1:
        return pages[0]
    others, sample = merged(*(one.others for one in pages)), merged(*(one.sample for one in pages))
    first_scored = b"".join(one.first_scored for one in pages)
    lengths = b"".join(one.lengths for one in pages)
    return replace(pages[-1], first_scored=first_scored, others=others, sample=sample, lengths=lengths)


class Reading:
    """The answers are of one generation. Fetch the `unsure` rollouts, and save each `write_of` them."""

    def __init__(self, entry: Entry, epoch: int, held: Sequence[HeldDraws]) -> None:
        self._entry, self._epoch, self._held = entry, epoch, held
        self._layout, self._redos = Layout.of(entry.spec), held[0].redos
        self.generation, self.metrics = generation_of(self._redos), len(entry.spec.metric_names) or 1
        self._firsts = [_flags(one.first_scored, self._layout.rollouts) for one in held]
        self._agree = all(one.others.rows == held[0].others.rows for one in held)
        self._others = held[0].others if self._agree else merged(*(one.others for one in held))
        self._ahead = [set[int]() for _ in held]  # by answer: the runners of the scores that it lacks
        self._note = add_up([one.note for one in held])
        self.unsure_meters = {  # each write has their readings, so that no score is saved without its cost
            meter: reading
            for meter, reading in self._note.spent.items()
            if any(one.note.spent.get(meter) != reading for one in held)
        }

    @property
    def _open(self) -> DrawRows:
        return self._others.array.compress(self._others.array["stage"] == int(Stage.GRANTED))

    def unsure(self) -> list[NDArray[np.uint32]]:
        """For each answer, the rollouts to fetch from its replica, since it has a row that another lacks."""
        if self._agree and all(one.first_scored == self._held[0].first_scored for one in self._held):
            return [np.zeros(0, "<u4")] * len(self._held)
        settled, found = np.logical_and.reduce(self._firsts), []
        has = [] if self._agree else [self._are_in(one.others.array) for one in self._held]
        are_left = ~np.logical_and.reduce(has)
        for at, firsts in enumerate(self._firsts):
            are_unsure, settled = firsts & ~settled, settled | firsts
            if has:
                are_unsure[self._others.array["rollout"].compress(are_left & has[at])] = True
                are_left &= ~has[at]
            found.append(are_unsure.nonzero()[0].astype("<u4"))
        return found

    def _are_in(self, rows: DrawRows) -> Flags:
        """For each merged row, whether it is one of these."""
        whole = self._others.array.view((np.void, DRAW.itemsize))
        places, are_in = (
            draw_keys(self._others.array).searchsorted(draw_keys(rows)),
            np.zeros(len(whole), bool),
        )
        are_in[places] = whole.take(places) == rows.view(whole.dtype)
        return are_in

    def note_fetched(self, fetched: DrawRows) -> None:
        """An answer that lacks one of these scores has older ages of that score's runner."""
        for one, firsts, ahead in zip(self._held, self._firsts, self._ahead, strict=True):
            if len(lacked := fetched.compress((fetched["draw"] > 0) | ~firsts.take(fetched["rollout"]))):
                rollouts, own = lacked["rollout"], one.others.array
                near = own[
                    bisect_left(own["rollout"], rollouts[0]) : bisect_right(own["rollout"], rollouts[-1])
                ]
                ahead.update(distinct(runners_ahead(lacked, near)).tolist())

    def write_of(self, draws: Draws, version: int) -> Write:
        key, nonce, count = key_of(self._entry.id), self._entry.nonce, len(draws.array)
        ages = to_forget(self._open, scored(draws.array)["runner"])
        sizes, runners = (count, len(draws.text), len(ages), self.metrics), packed_runners(draws.runners)
        heads = np.array([(key, nonce, self._epoch, self.generation, *sizes, False)], HEAD).tobytes()
        write = Write(version, heads, draws.rows, draws.scores, draws.text, ages.tobytes(), runners)
        write.notes = {key: [Note(spent=self.unsure_meters)]} if self.unsure_meters else {}
        return write

    def loaded(self) -> Loaded:
        """Once the write-backs are saved."""
        entry, draws, is_done = self._entry, self._others, np.logical_or.reduce(self._firsts)
        if (are_scored := (draws.array["draw"] == 0) & is_done.take(draws.array["rollout"])).any():
            draws = draws.take((~are_scored).nonzero()[0])
        # A report that only some of them have may be missing at the seal.
        is_done |= np.logical_and.reduce([_flags(one.reported, len(is_done)) for one in self._held])
        ages_s = _ages_in(draws, map(self._believed, self._held, self._ahead))
        # Only the workers of draws whose ages are doubted here may have been heard just now.
        is_doubting = any(self._ahead) and not np.array_equal(
            np.isnan(ages_s), np.isnan(_ages_in(draws, [one.ages for one in self._held]))
        )
        redone = RunnerIndex.of(draws.runners).named(name for one in self._redos for name in one.without)
        fullest = self._held[int(np.argmax(list(map(np.count_nonzero, self._firsts))))]
        return Loaded(
            job_token(key_of(entry.id), entry.nonce),
            entry.id,
            entry.spec,
            entry.owner,
            entry.accepted_ms,
            self.generation,
            is_done,
            draws,
            void_rows(draws.array, redone, self._redos, self._layout.per_shard),
            ages_s,
            fullest.sample,
            frozenset(kept_out(self._redos)),
            inherited=frozenset(entry.versions),
            watched_s=0 if is_doubting else min(one.watched_s for one in self._held),
            note=self._note,
            elapsed_s=max(one.age_s for one in self._held),
            lengths=np.frombuffer(fullest.lengths, LENGTH),
        )

    def _believed(self, held: HeldDraws, ahead: set[int]) -> bytes:
        return without(held.ages, self._open, np.fromiter(ahead, np.uint64)) if ahead else held.ages


def _ages_in(draws: Draws, lists: Iterable[bytes]) -> NDArray[np.float32]:
    ages_s, keys = np.full(draws.count, np.nan, np.float32), draw_keys(rows := draws.array)
    if len(keys):
        ages = np.frombuffer(b"".join(dict.fromkeys(lists)), AGE)  # replicas mostly agree
        places = keys[:-1].searchsorted(aged := draw_keys(ages))
        fit = (keys.take(places) == aged) & (rows["stage"][places] == int(Stage.GRANTED))
        np.fmax.at(ages_s, places.compress(fit), ages["seconds"].compress(fit))
    return ages_s
