"""Tells apart the histories of one open job in a series.

A cluster that has gone back to old disks may decide other redos than those that the series has. Generations
then mean different things, so each piece of reports names the redos that it came after.
"""

import hashlib
import math
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import cache

import msgspec
import numpy as np

from clippool.model.note import Note
from clippool.model.provenance import worker_of, workers_of
from clippool.model.rollouts import Layout
from clippool.model.spec import key_of
from clippool.node.backup.open_draws import (
    are_scored_by,
    draw_hashes,
    in_slices,
    only_draws,
    with_first_scores,
)
from clippool.node.backup.packs import Piece, Standing, only
from clippool.protocol.consensus.state import State
from clippool.protocol.job.verdicts import kept_out
from clippool.protocol.messages import Copy
from clippool.protocol.reports.late import stamps_of
from clippool.protocol.reports.values import Entry, RedoDecision, Reports
from clippool.server.changes import SLICE_CELLS
from clippool.storage.encoding import pack_reports, unpack_reports
from clippool.storage.index import Keys, row_hashes


def mark_of(redos: Sequence[RedoDecision]) -> str:
    """One request may have made other reports void in each history."""
    facts = [(one.request, one.shards, one.packed, one.rollouts) for one in redos if one.request]
    return hashlib.blake2b(msgspec.msgpack.encode(facts), digest_size=8).hexdigest()


def marks_of(redos: Sequence[RedoDecision]) -> frozenset[str]:
    """Of this history, and of each that led to it."""
    return frozenset(mark_of(redos[:count]) for count in range(len(redos) + 1))


def split(entry: Entry, pieces: list[Piece]) -> list[list[Piece]]:
    """The pieces of each history, from the oldest to the latest.

    The reports from before they parted are in all, less any that an abandoned one had made void.
    """
    values = dict.fromkeys(one.value for one in reversed(pieces) if one.kind == "standing")
    redos = {value: msgspec.msgpack.decode(value, type=Standing)[0] for value in values}
    marks = {value: mark_of(some) for value, some in redos.items()}
    by_mark = {marks[value]: some for value, some in redos.items()}
    led_to = {marks_of(some): some for some in by_mark.values()}
    whole = [own for own in led_to if not any(own < other for other in led_to)]
    if len(whole) < 2:
        return [pieces]
    parted_after = len(frozenset.intersection(*whole)) - 1
    reports = [(one, unpack_reports(one.value)) for one in pieces if one.kind == "reports"]
    early = [(one.at_ms, of_generations(some, 0, parted_after)) for one, some in reports]
    for own in whole[1:]:
        later_marks = own - whole[0]
        until_ms = max(one.at_ms for one in pieces if marks.get(one.value) in later_marks)
        seen = [some for at_ms, some in early if at_ms <= until_ms]
        each = (one for some in seen for one in (row_hashes(some.array), draw_hashes(some.draws)))
        hashes = np.concatenate([np.zeros(0, np.uint64), *each])
        redone = kept_out([one for one in led_to[own] if one.request][parted_after:])
        early = [(at_ms, _without(some, hashes, redone)) for at_ms, some in early if at_ms > until_ms]
        early += [(0, some) for some in standing_reports(entry, led_to[own], seen)]

    def pieces_of(own: frozenset[str]) -> Iterator[Piece]:
        for _, some in early:
            yield reports[0][0]._replace(redos=0, value=pack_reports(some, with_stamps=True))
        for piece, some in reports:
            if piece.replica in own or not any(piece.replica in other for other in whole):
                later = of_generations(some, parted_after + 1)
                yield piece._replace(value=pack_reports(later, with_stamps=True))
        yield from (one for one in pieces if one.kind == "entry" or marks.get(one.value) in own)

    return [sorted(pieces_of(own), key=lambda one: one.at_ms) for own in reversed(whole)]


def of_generations(reports: Reports, first: int, last: float = math.inf) -> Reports:
    of_rows, of_draws = reports.array["generation"], reports.draws.array["generation"]
    reports = only(reports, (of_rows >= first) & (of_rows <= last))
    return only_draws(reports, (of_draws >= first) & (of_draws <= last))


def _without(reports: Reports, hashes: Keys, workers: Collection[str]) -> Reports:
    """Old disks still have reports that a redo made void, and their writer saves those too."""
    names = reports.names.items()
    keys = [key for key, one in names if worker_of(one) in workers]
    are_theirs = np.isin(reports.array["worker"], np.array(keys, np.uint64))
    draws = reports.draws
    reports = only_draws(reports, ~are_scored_by(draws, workers) & ~np.isin(draw_hashes(draws), hashes))
    return only(reports, ~are_theirs & ~np.isin(row_hashes(reports.array), hashes))


def reports_in(
    entry: Entry, pieces: Iterable[Piece], redos: Sequence[RedoDecision], shared: float = math.inf
) -> Iterator[Reports]:
    """Less those that a worker sent before its redo, which old disks may have decided without them.

    `shared` is how many of these redos the pieces' own history has.
    """

    @cache
    def asked_ns(known: int) -> dict[str, int]:
        return {name: one.asked_ms * 10**6 or 2**63 for one in redos[known:] for name in one.without}

    losses_from = Layout.of(entry.spec).losses_from
    for piece in (one for one in pieces if one.kind == "reports"):
        reports, until = unpack_reports(piece.value), asked_ns(int(min(piece.redos, shared)))
        rows, are_void = reports.array, np.zeros(len(reports.array), bool)
        for key, source in reports.names.items() if until else ():
            # A replica that hears of the redo late may have taken later ones, which can count.
            if ns := max(until.get(name, 0) for name in workers_of(source)):
                are_void |= (rows["worker"] == key) & (stamps_of([reports]) < ns)
        reports = only_draws(reports, ~are_scored_by(reports.draws, until))
        yield only(reports, ~are_void | (rows["shard"] >= losses_from))


def standing_reports(entry: Entry, redos: list[RedoDecision], reports: Iterable[Reports]) -> list[Reports]:
    """In slices, those that a replica keeps after these redos."""
    state, key = State(lambda key: None), key_of(entry.id)
    job = state.merge(Copy(key, entry, redos, Reports(), Note(), 0), 0)
    for some in with_first_scores(reports):
        state.merge(Copy(key, entry, [], some, Note(), 0), 0)
    if job.table.draws.count:
        return [some for some in in_slices(job.table) if not some.is_empty]
    slices = (slice(at, at + SLICE_CELLS) for at in range(0, job.table.shards, SLICE_CELLS))
    return [some for part in slices if (some := job.table.copy(state.names, part=part)).rows]
