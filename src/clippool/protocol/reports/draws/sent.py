"""Turns packed rollouts into sent rows, and back. `model.draws` says what a sent row is.

A rollout is packed in a frame, among a closed job's late reports, and in whatever a release before format 14
stored. Nothing is lost either way, so the digest of what such a release held can be worked out again.
"""

from collections.abc import Mapping
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.causes import Cause
from clippool.model.draws import (
    DRAW,
    DrawRows,
    Draws,
    Runner,
    Sent,
    Stage,
    are_sent,
    stamps_of_sent,
    text_sizes,
)
from clippool.model.draws import merged as merged_of_leaders
from clippool.model.provenance import LostDraw, Provenance, Source, plain, source_key, stamped
from clippool.model.rollouts import AVERAGED, SCORED, UNSCORED, Layout
from clippool.model.rows import Rows
from clippool.model.spans import Ints
from clippool.model.text_spans import gather_text
from clippool.protocol.reports.draws._rows import Rows as HeldRows
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.scans import kinds_of
from clippool.protocol.reports.uris import sizes_of, tags_for, tags_of
from clippool.protocol.reports.values import CONFLICTING, Reports, row_dtype

LOSS = np.dtype([("age_s", "<f8"), ("cause", "u1")])  # each lost draw in a sent row's trace
MAX_LISTED = 4096  # in a trace. A longer list came from a whole report, and stays in its runner's source

Flags = NDArray[np.bool_]
Keys = NDArray[np.uint64]

_CAUSES: list[Any] = [cause.name.lower() for cause in Cause]
_CODES = {name: code for code, name in enumerate(_CAUSES)}


class _Sender(NamedTuple):
    """What a source gives each of its rows."""

    key: int
    runner: Runner
    flags: int
    uri: bytes = b""
    losses: bytes = b""


@lru_cache(maxsize=65_536)
def _plain_sender(worker: str, token: str, is_told: bool) -> _Sender:
    runner = Runner(worker, token, token)
    return _Sender(runner.key, runner, Sent.ROW | Sent.TOLD * is_told)


def _plain_source(worker: str, token: str, lost: tuple[LostDraw, ...] | None) -> Source:
    return stamped(worker, token) if lost is None else Provenance(worker, (), token, lost)


def _sender_of(source: Source) -> _Sender:
    if isinstance(source, str):
        return _plain_sender(source, "", False)
    worker, token, lost, uri = source.worker, source.token, source.lost, source.uri.encode()
    sender = _plain_sender(worker, token, lost is not None)
    if source != Provenance(worker, (), token, lost and tuple(map(plain, lost[:MAX_LISTED])), uri=source.uri):
        runner = Runner(worker, (*source.teams, token)[0], token, source=replace(source, uri=""))
        return _Sender(runner.key, runner, sender.flags | Sent.OUTDATED * source.is_outdated, uri)
    if not (lost or uri):
        return sender
    losses = np.array([(one.age_s, _CODES[one.cause]) for one in lost or ()], LOSS).tobytes()
    return _Sender(sender.key, sender.runner, sender.flags, uri, losses)


def _detail(metrics: int) -> np.dtype[np.void]:
    return np.dtype([("sample", "<u8"), ("squares", "<f8", (metrics,))])


def sent_rows(
    packed: Rows,
    numbers: NDArray[np.integer],
    are_pending: Flags,
    workers: Keys,
    stamps: Keys,
    names: Mapping[int, Source],
    uris: bytes,
) -> Draws:
    """A row for each of these packed rollouts, in their order. `workers` has the keys of their sources."""
    values, rows = packed["values"], np.zeros(len(packed), DRAW)
    if (workers == workers[0]).all():
        keys, places = workers[:1], np.zeros(len(workers), np.intp)
    else:
        places = (keys := distinct(workers)).searchsorted(workers)
    senders = [_sender_of(names[key]) for key in keys.tolist()]
    runner_keys, runners, flags, own_uris, losses = zip(*senders, strict=True)
    rows["runner"], rows["rollout"] = np.array(runner_keys, np.uint64).take(places), numbers
    rows["draw"], rows["generation"] = packed["attempt"] & (CONFLICTING - 1), packed["generation"]
    rows["epoch"], rows["session"] = stamps, stamps >> np.uint64(32)
    rows["seconds"].view("<u4")[:] = packed["unscored"]
    rows["stage"] = np.where(are_pending, np.uint8(Stage.DENIED), np.uint8(Stage.SCORED))
    are_averaged = (values[:, :, 2] == AVERAGED).any(axis=1)
    has_squares = are_averaged | (are_pending & (values[:, 0, 1] != 0))  # 0.15 could leave a likeness there
    are_detailed, uri_sizes = has_squares | (packed["sample"] > 0), sizes_of(tags_of(packed))
    bits = np.array(flags, np.uint8).take(places) | (packed["attempt"] >= CONFLICTING)
    rows["suspect"] = bits | are_averaged * np.uint8(Sent.AVERAGED) | are_detailed * np.uint8(Sent.DETAILED)
    rows["uri_bytes"], text, metrics = uri_sizes, uris, values.shape[1]
    if any(own_uris) or any(losses) or are_detailed.any():
        details = np.zeros(np.count_nonzero(are_detailed), _detail(metrics))
        details["sample"] = packed["sample"][are_detailed]
        details["squares"] = np.where(has_squares[:, None], values[:, :, 1], 0)[are_detailed]
        own_sizes, loss_sizes = (np.fromiter(map(len, some), np.intp) for some in (own_uris, losses))
        sizes = [uri_sizes, own_sizes, are_detailed * details.itemsize, loss_sizes]
        starts = np.split((every := np.concatenate(sizes)).cumsum() - every, np.cumsum(list(map(len, sizes))))
        for at in 1, 3:  # these are by source
            sizes[at], starts[at] = sizes[at].take(places), starts[at].take(places)
        parts = b"".join([uris, *own_uris, details.tobytes(), *losses])
        text = gather_text(parts, np.stack(starts[:4], axis=1).ravel(), np.stack(sizes, axis=1).ravel())
        rows["uri_bytes"], rows["trace_bytes"] = sizes[0] + sizes[1], sizes[2] + sizes[3]
    scores = np.where(values[:, :, 2] == UNSCORED, np.nan, values[:, :, 0])
    return Draws(
        rows.tobytes(), scores.tobytes(), text, dict(zip(runner_keys, runners, strict=True)), metrics
    )


def as_rows(layout: Layout, reports: Reports) -> tuple[Reports, Draws]:
    """Its whole reports, and its packed rollouts as sent rows. It leaves out the draws that it has."""
    packed, whole = reports.array, replace(reports, draws=Draws())
    if not (layout.per_shard and (are_single := packed["shard"] >= layout.shards).any()):
        return whole, Draws(metrics=reports.metrics)
    singles = whole.where(are_single & (packed["shard"] < layout.cells))
    whole, packed = whole.where(~are_single), singles.array
    if not len(packed):
        return whole, Draws(metrics=reports.metrics)
    are_pending, numbers = np.divmod(packed["shard"] - layout.shards, layout.rollouts)
    stamps = np.frombuffer(singles.stamps or bytes(8 * len(packed)), np.uint64)
    workers = np.ascontiguousarray(packed["worker"])
    return whole, sent_rows(packed, numbers, are_pending > 0, workers, stamps, singles.names, singles.uris)


def have_flag(rows: DrawRows, flag: Sent) -> Flags:
    found: Flags = rows["suspect"] & np.uint8(Sent.ROW | flag) == Sent.ROW | flag
    return found


def listed_losses(draws: Draws, places: Ints) -> tuple[Ints, NDArray[np.void]]:
    """How many lost draws the trace of each of these sent rows lists, and all of those as LOSS."""
    rows = draws.array
    sizes = rows["trace_bytes"][places].astype(np.intp)
    if not len(at := sizes.astype(bool).nonzero()[0]):
        return sizes, np.zeros(0, LOSS)
    places = places.take(at)
    own = sizes.take(at) - _detail(draws.metrics).itemsize * (
        rows["suspect"][places] & int(Sent.DETAILED) > 0
    )
    ends, sizes[at] = text_sizes(rows).cumsum().take(places), own // LOSS.itemsize
    return sizes, np.frombuffer(gather_text(draws.text, ends - own, own), LOSS)


def as_packed(layout: Layout, draws: Draws, *, with_uris: bool = True) -> Reports:
    """Its sent rows with their stamps: the scores in their order, and then the pending lists."""
    rows, metrics = draws.array, draws.metrics
    sent, is_scored = are_sent(rows), rows["stage"] == int(Stage.SCORED)
    places = np.append((sent & is_scored).nonzero()[0], (sent & ~is_scored).nonzero()[0])
    own, scores = rows.take(places), draws.score_matrix.take(places, axis=0)
    packed, has_score = np.zeros(len(own), row_dtype(metrics)), scores == scores
    packed["shard"] = own["rollout"] + np.where(is_scored.take(places), layout.shards, layout.losses_from)
    packed["attempt"] = own["draw"] | have_flag(own, Sent.CONFLICTING) * np.uint32(CONFLICTING)
    packed["generation"], packed["unscored"] = own["generation"], own["seconds"].view("<u4")
    values, marks = packed["values"], np.where(have_flag(own, Sent.AVERAGED), AVERAGED, SCORED)
    values[:, :, 0], values[:, :, 2] = (
        np.where(has_score, scores, 0),
        np.where(has_score, marks[:, None], UNSCORED),
    )
    names, uris = _sources(layout, draws, places, packed), b""
    if not draws.text:
        return Reports(packed.tobytes(), names, metrics, stamps_of_sent(own).tobytes())
    sizes, uri_sizes = text_sizes(rows), own["uri_bytes"].astype(np.intp)
    starts = (sizes.cumsum() - sizes).take(places)
    if len(at := have_flag(own, Sent.DETAILED).nonzero()[0]):
        dtype = _detail(metrics)
        text = gather_text(draws.text, (starts + uri_sizes).take(at), np.full(len(at), dtype.itemsize))
        packed["sample"][at] = (details := np.frombuffer(text, dtype))["sample"]
        values[at, :, 1] = details["squares"]
    if with_uris and len(at := uri_sizes.nonzero()[0]):
        spans = map(slice, starts.take(at).tolist(), (starts + uri_sizes).take(at).tolist())
        tags = tags_for(list(map(draws.text.__getitem__, spans)))
        values.view(np.uint64)[at, 0, 1], uris = tags, gather_text(draws.text, starts, uri_sizes)
    return Reports(packed.tobytes(), names, metrics, stamps_of_sent(own).tobytes(), uris=uris)


def _sources(layout: Layout, draws: Draws, places: Ints, packed: Rows) -> dict[int, Source]:
    """Give these packed rollouts their keys. Only one that has lost a draw gets a source of its own."""
    own, (counts, losses) = draws.array.take(places), listed_losses(draws, places)
    are_told, names = have_flag(own, Sent.TOLD), dict[int, Source]()

    def key_of(runner_key: int, lost: tuple[LostDraw, ...] | None) -> int:
        runner = draws.runners[runner_key]
        source = runner.source or _plain_source(runner.name, runner.token, lost)
        if runner.source and runner.source.lost is None:  # a restore may have marked its row as TOLD
            source = replace(runner.source, lost=lost)
        names[key := source_key(source)] = source
        return key

    for lost, are_such in (None, ~are_told), ((), are_told & (counts == 0)):
        keys = distinct(runners := own["runner"][are_such])
        shared = np.array([key_of(key, lost) for key in keys.tolist()], np.uint64)
        packed["worker"][are_such] = shared.take(keys.searchsorted(runners))
    if len(at := counts.nonzero()[0]):
        indexes, causes = (own["rollout"] % layout.per_shard).repeat(counts), losses["cause"].tolist()
        every = tuple(
            map(LostDraw, indexes.tolist(), map(_CAUSES.__getitem__, causes), losses["age_s"].tolist())
        )
        ends = counts.cumsum().take(at)
        lists = map(every.__getitem__, map(slice, (ends - counts.take(at)).tolist(), ends.tolist()))
        packed["worker"][at] = np.fromiter(map(key_of, own["runner"][at].tolist(), lists), np.uint64)
    return names


def has_sent(draws: Draws) -> bool:
    return bool(draws.rows) and bool(are_sent(kinds_of(draws.array).rows).any())


def only(draws: Draws, are_kept: Flags) -> Draws:
    return draws if are_kept.all() else draws.take(are_kept.nonzero()[0])


def of_leaders(draws: Draws) -> Draws:
    return only(draws, ~are_sent(draws.array))


def with_sent_packed(layout: Layout, reports: Reports, *, with_uris: bool = True) -> Reports:
    """The same, with its sent rows among its `rows`, which were whole reports. Rivals stay out of order."""
    if not has_sent(reports.draws):
        return reports
    singles, rest = as_packed(layout, reports.draws, with_uris=with_uris), of_leaders(reports.draws)
    return Reports(
        reports.rows + singles.rows,
        {**reports.names, **singles.names},
        singles.metrics,
        (reports.stamps or bytes(8 * len(reports.array))) + singles.stamps,
        rest if rest.rows else Draws(),
        singles.uris,
    )


def as_stored_before_rows(layout: Layout, sealed: Reports) -> Reports:
    """As a release before format 14 would have sealed them. Its log may have voted for their digest."""
    return replace(with_sent_packed(layout, sealed).with_uris_in_sources(), stamps=b"", draws=Draws())


def merged_draws(*sets: Draws) -> Draws:
    """Of one job, as a reader gets them from a table that has had them all."""
    unlike = [one for at, one in enumerate(sets) if one.rows and one not in sets[:at]]
    if not any(map(has_sent, unlike)):
        return merged_of_leaders(*sets)
    if len(unlike) == 1:
        return unlike[0]
    runners = {key: runner for one in unlike for key, runner in one.runners.items()}
    rows, scores, text = map(
        b"".join, zip(*((one.rows, one.scores, one.text) for one in unlike), strict=True)
    )
    joined = Draws(rows, scores, text, runners, metrics := unlike[0].metrics)
    ends = np.array([one.array["rollout"][[0, -1]] for one in unlike]).ravel()
    if (ends[2::2] > ends[1:-1:2]).all():
        return joined
    sent, numbers = only(joined, are_sent(joined.array)), distinct(joined.array["rollout"])
    table = HeldRows(int(numbers[-1]) + 1, np.array([(-np.inf, np.inf)] * metrics).tobytes())
    table.merge(sent.rows, sent.scores, sent.text, b"", runners, 0, 0)
    best = table.gather(numbers.tobytes(), b"", True, False, True)
    rest = merged_of_leaders(of_leaders(joined))
    both = Draws(best[0] + rest.rows, best[1] + rest.scores, best[2] + rest.text, runners, metrics)
    return both.take(both.array["rollout"].argsort(kind="stable")) if rest.rows else both
