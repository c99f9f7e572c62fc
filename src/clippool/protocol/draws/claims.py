"""What a leader makes of a quorum's answers to its `Claim` of one job. `proofs/epochs.pml` is the model.

It may rely on a row only once a quorum has it. So it writes back each row that some of the answers lack.
"""

from collections.abc import Iterator, Sequence

import numpy as np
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
    text_sizes,
)
from clippool.model.rollouts import Layout
from clippool.model.spec import key_of
from clippool.protocol.draws.backlog import Flags
from clippool.protocol.draws.batches import HEAD
from clippool.protocol.job.notes import add_up
from clippool.protocol.job.verdicts import kept_out
from clippool.protocol.messages import HeldDraws, Write
from clippool.protocol.reports import values
from clippool.protocol.reports.draws.ages import runners_ahead, scored, to_forget, without
from clippool.protocol.reports.draws.voiding import void_rows
from clippool.protocol.reports.values import Entry


def _flags(bitmap: bytes, count: int) -> Flags:
    if not bitmap:
        return np.zeros(count, bool)
    return np.unpackbits(np.frombuffer(bitmap, np.uint8), count=count).view(bool)


class Reading:
    """The answers are of one generation. Fetch the rows of `lone_scores`, and save `write_backs` of them."""

    def __init__(self, entry: Entry, epoch: int, held: Sequence[HeldDraws]) -> None:
        self._entry, self._epoch, self._held = entry, epoch, held
        self._layout, self._redos = Layout.of(entry.spec), held[0].redos
        self.generation, self.metrics = len(self._redos), len(entry.spec.metric_names) or 1
        self._firsts = [_flags(one.first_scored, self._layout.rollouts) for one in held]
        self._agree = all(one.others.rows == held[0].others.rows for one in held)
        self._others = held[0].others if self._agree else merged(*(one.others for one in held))
        self._ages = [one.ages for one in held]

    def lone_scores(self) -> list[NDArray[np.uint32]]:
        """For each answer, the rollouts whose first scores are to be fetched from its replica."""
        settled, found = np.logical_and.reduce(self._firsts), []
        for firsts in self._firsts:
            found.append((firsts & ~settled).nonzero()[0].astype("<u4"))
            settled = settled | firsts
        return found

    def write_backs(self, fetched: Sequence[Draws]) -> Iterator[Draws]:
        """In slices, with each rollout's earlier draws first."""
        unsure = list(fetched)
        if not self._agree:
            whole = self._others.array.view((np.void, DRAW.itemsize))
            are_shared = np.ones(len(whole), bool)
            for one in self._held:
                places = draw_keys(self._others.array).searchsorted(draw_keys(one.others.array))
                has = np.zeros(len(whole), bool)
                has[places] = whole.take(places) == one.others.array.view(whole.dtype)
                are_shared &= has
            unsure.append(self._others.take((~are_shared).nonzero()[0]))
        if not unsure:
            return
        rows = (draws := merged(*unsure)).array
        self._doubt_ages(rows)
        slices = (text_sizes(rows) + DRAW.itemsize + 8 * self.metrics).cumsum() // values.SLICE_BYTES
        for places in np.split(np.arange(len(rows)), np.diff(slices).nonzero()[0] + 1):
            if len(places):
                yield draws.take(places)

    def _doubt_ages(self, unsure: DrawRows) -> None:
        """An answer that lacks one of these scores has older ages of that score's runner."""
        for at, (one, firsts) in enumerate(zip(self._held, self._firsts, strict=True)):
            lacked = unsure.compress((unsure["draw"] > 0) | ~firsts.take(unsure["rollout"]))
            self._ages[at] = without(one.ages, self._others.array, runners_ahead(lacked, one.others.array))

    def write_of(self, draws: Draws, version: int) -> Write:
        key, nonce, count = key_of(self._entry.id), self._entry.nonce, len(draws.array)
        ages = to_forget(self._others.array, scored(draws.array)["runner"])
        sizes, runners = (count, len(draws.text), len(ages), self.metrics), packed_runners(draws.runners)
        heads = np.array([(key, nonce, self._epoch, self.generation, *sizes, False)], HEAD).tobytes()
        return Write(version, heads, draws.rows, draws.scores, draws.text, ages.tobytes(), runners)

    def loaded(self) -> Loaded:
        """Once the write-backs are saved."""
        entry, draws, is_done = self._entry, self._others, np.logical_or.reduce(self._firsts)
        if (are_scored := (draws.array["draw"] == 0) & is_done.take(draws.array["rollout"])).any():
            draws = draws.take((~are_scored).nonzero()[0])
        # A report that only some of them have may be missing at the seal.
        is_done |= np.logical_and.reduce([_flags(one.reported, len(is_done)) for one in self._held])
        return Loaded(
            job_token(key_of(entry.id), entry.nonce),
            entry.id,
            entry.spec,
            entry.owner,
            entry.accepted_ms,
            self.generation,
            is_done,
            draws,
            void_rows(draws.array, draws.runners, self._redos, self._layout.per_shard),
            self._ages_of(draws),
            max((one.sample for one in self._held), key=lambda sample: len(sample.rows)),
            frozenset(kept_out(self._redos)),
            inherited=frozenset(entry.versions),
            note=add_up([one.note for one in self._held]),
        )

    def _ages_of(self, draws: Draws) -> NDArray[np.float32]:
        ages_s, keys = np.full(len(draws.array), np.nan, np.float32), draw_keys(draws.array)
        if len(keys):
            ages = np.frombuffer(b"".join(self._ages), AGE)
            places = keys.searchsorted(aged := draw_keys(ages)).clip(max=len(keys) - 1)
            fit = (keys.take(places) == aged) & (draws.array["stage"].take(places) == Stage.GRANTED)
            np.fmax.at(ages_s, places.compress(fit), ages["seconds"].compress(fit))
        return ages_s
