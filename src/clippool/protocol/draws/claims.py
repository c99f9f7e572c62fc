"""What a leader makes of a quorum's answers to its `Claim` of one job. `proofs/epochs.pml` is the model.

It may rely on a row or a meter's reading only once a quorum has it, so the answers must agree.
"""

from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.changes import Loaded
from clippool.model.draws import (
    AGE,
    Draws,
    Stage,
    draw_keys,
    job_token,
    merged,
)
from clippool.model.lengths import LENGTH
from clippool.model.rollouts import Layout
from clippool.model.runner_index import RunnerIndex
from clippool.model.spec import key_of
from clippool.protocol.draws.backlog import Flags
from clippool.protocol.job.notes import add_up
from clippool.protocol.job.verdicts import kept_out
from clippool.protocol.messages import Claimed, HeldDraws
from clippool.protocol.reports.draws.voiding import void_rows
from clippool.protocol.reports.generations import generation_of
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


def agree(held: Sequence[HeldDraws]) -> bool:
    """Of whole answers. Meters have no checksum, and nor do the rows of release 0.16."""
    facts = [(one.first_scored.rstrip(b"\0"), one.others.rows, one.note.spent) for one in held]
    return all(one == facts[0] for one in facts[1:])


class Reading:
    """The answers are of one generation, and `agree`."""

    def __init__(self, entry: Entry, held: Sequence[HeldDraws]) -> None:
        self._entry, self._held = entry, held
        self._layout, self._redos = Layout.of(entry.spec), held[0].redos
        self.generation, self.metrics = generation_of(self._redos), len(entry.spec.metric_names) or 1

    def loaded(self) -> Loaded:
        entry, first = self._entry, self._held[0]
        draws, is_done = first.others, _flags(first.first_scored, self._layout.rollouts)
        # A report that only some of them have may be missing at the seal.
        is_done |= np.logical_and.reduce([_flags(one.reported, len(is_done)) for one in self._held])
        ages_s = _ages_in(draws, [one.ages for one in self._held])
        redone = RunnerIndex.of(draws.runners).named(name for one in self._redos for name in one.without)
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
            first.sample,
            frozenset(kept_out(self._redos)),
            inherited=frozenset(entry.versions),
            watched_s=max(one.watched_s for one in self._held),
            note=add_up([one.note for one in self._held]),
            elapsed_s=max(one.age_s for one in self._held),
            lengths=np.frombuffer(first.lengths, LENGTH),
        )


def _ages_in(draws: Draws, lists: Iterable[bytes]) -> NDArray[np.float32]:
    ages_s, keys = np.full(draws.count, np.nan, np.float32), draw_keys(rows := draws.array)
    if len(keys):
        ages = np.frombuffer(b"".join(dict.fromkeys(lists)), AGE)  # replicas mostly agree
        places = keys[:-1].searchsorted(aged := draw_keys(ages))
        fit = (keys.take(places) == aged) & (rows["stage"][places] == int(Stage.GRANTED))
        np.fmax.at(ages_s, places.compress(fit), ages["seconds"].compress(fit))
    return ages_s
