"""The rollouts that count in a job, as a team reads them."""

from bisect import bisect_left
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.provenance import LostDraw, Source, token_of, worker_of
from clippool.model.rollouts import AVERAGED, UNSCORED, CountedRollout, Layout
from clippool.model.rows import Rows, rounded_seconds
from clippool.model.spec import Spec
from clippool.protocol.reports.drawn import STILL_RUNNING, draws_between
from clippool.protocol.reports.drawn_cells import as_cells, for_listing
from clippool.protocol.reports.draws.sent import has_sent
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.reruns import Failed, have_failed
from clippool.protocol.reports.singles import Flags, Ints, Ranges, losses_of, shards_of_cells
from clippool.protocol.reports.summed import without_absent
from clippool.protocol.reports.unfold import are_listed, sizes_of_reports, unfolded
from clippool.protocol.reports.uris import decoded, sizes_of, tags_of, text_bytes
from clippool.protocol.reports.values import CONFLICTING, Reports


class Listing(NamedTuple):
    """Counted rollouts as columns, by shard and then rollout."""

    spec: Spec
    rows: Rows  # as stored. Each one's `worker` is a key of `names`
    names: Mapping[int, Source]
    lost: dict[int, tuple[LostDraw, ...]]  # by number. It also has those of rollouts that are only pending
    text: bytes = b""  # has the uris that are not in sources
    uri_starts: Ints = np.zeros(0, np.intp)  # in that, for each row

    def uris(self, part: slice = slice(None)) -> list[str]:
        rows = self.rows[part]
        if self.text:
            found = decoded(self.text, self.uri_starts[: len(self.rows)][part], sizes_of(tags_of(rows)))
        else:
            found = [""] * len(rows)
        keys = distinct(rows["worker"]).tolist()
        if own := {key: one.uri for key in keys if not isinstance(one := self.names[key], str) and one.uri}:
            return list(map(own.get, rows["worker"].tolist(), found))
        return found

    @property
    def numbers(self) -> Ints:
        return self.rows["shard"].astype(np.int64) - self.spec.shards

    @property
    def scores(self) -> NDArray[np.float64]:
        """With a column for each metric, by sorted name. NaN is no score."""
        return np.where(self.rows["values"][:, :, 2] == UNSCORED, np.nan, self.rows["values"][:, :, 0])

    @property
    def declared_scores(self) -> NDArray[np.float64]:
        """The same, in the declared order of the metrics."""
        return self.scores[:, list(map(self.spec.metric_names.index, self.spec.metrics or ())) or [0]]

    @property
    def seconds(self) -> NDArray[np.float32]:
        """NaN if unknown."""
        return self.rows["unscored"].view(np.float32)

    @property
    def are_averaged(self) -> Flags:
        found: Flags = (self.rows["values"][:, :, 2] == AVERAGED).any(axis=1)
        return found

    def counted(self) -> list[CountedRollout]:
        spec, rows, per_shard = self.spec, self.rows, Layout.of(self.spec).per_shard
        declared = list(spec.metrics or ())
        return [
            CountedRollout(
                number // per_shard,
                number % per_shard,
                dict(zip(declared, own, strict=True)) if declared else own[0],
                worker_of(source),
                attempt % CONFLICTING,
                generation,
                seconds,
                uri,
                self.lost.get(number, ()),
                attempt >= CONFLICTING,
                is_averaged,
                token_of(source),
            )
            for number, own, source, attempt, generation, seconds, uri, is_averaged in zip(
                self.numbers.tolist(),
                _with_nones(self.declared_scores).tolist(),
                map(self.names.__getitem__, rows["worker"].tolist()),
                rows["attempt"].tolist(),
                rows["generation"].tolist(),
                _with_nones(rounded_seconds(self.seconds)).tolist(),
                self.uris(),
                self.are_averaged.tolist(),
                strict=True,
            )
        ]


def _with_nones(numbers: NDArray[np.floating]) -> NDArray[np.object_]:
    return np.where(numbers == numbers, numbers.astype(object), np.array(None))


def _uri_starts(reports: Reports, rows: Rows) -> Ints:
    """Of these rows, which are in order. Those that have a uri are in the same cells of `reports`."""
    held = reports.array
    if not (reports.uris and len(rows)):
        return np.zeros(len(rows), np.intp)
    first, end = (bisect_left(held["shard"], cell) for cell in (rows["shard"][0], rows["shard"][-1] + 1))
    sizes = sizes_of(tags_of(own := held[first:end]))
    starts = np.append(0, sizes.cumsum()) + text_bytes(held[:first])
    found: Ints = starts.take(own["shard"].searchsorted(rows["shard"]))
    return found


def listing_of(
    spec: Spec, reports: Reports, failed: Failed = None, first: int = 0, end: int | None = None
) -> Listing:
    """The rollouts with these numbers. Those of a whole report are there only if it lists their scores.

    `failed` is the job's `reruns.failed_before`.
    """
    layout = Layout.of(spec)
    draws = draws_between(reports.draws, first, layout.rollouts if end is None else end)
    draws = without_absent(draws) if spec.max_rollouts_per_shard else draws
    if draws.rows and not (reports.rows or failed or has_sent(draws)):
        rows, runners, lost, uri_starts = for_listing(spec, draws)
        return Listing(spec, rows, runners, lost, draws.text, uri_starts)
    names = (reports := as_cells(spec, replace(reports, draws=draws), STILL_RUNNING, with_uris=True)).names
    if not reports.rows:
        return Listing(spec, Reports(metrics=len(spec.metric_names) or 1).array, {}, {})
    ranges = Ranges.of(layout, reports.array, first, end)
    if len(whole := ranges.whole):
        rows, losses = (
            one[~np.isin(shards_of_cells(layout, one["shard"]), whole["shard"])] for one in ranges[1:]
        )
        if len(whole := whole[are_listed(whole, names, layout.per_shard)]):
            listed = unfolded(layout, whole, sizes_of_reports(spec, whole).clip(max=layout.per_shard), names)
            names = {key: names[key] for key in {*rows["worker"].tolist(), *losses["worker"].tolist()}}
            names |= listed.names
            rows = np.concatenate([rows, Ranges.of(layout, listed.array, first, end).scores])
            rows = rows[rows["shard"].argsort()]
        ranges = Ranges(whole, rows, losses)
    rows = ranges.scores
    keys, places = np.unique(rows["worker"], return_inverse=True)
    told = losses_of(spec, ranges, names, keys.tolist(), places)
    listing = Listing(spec, rows, names, lost := told.by_number, reports.uris, _uri_starts(reports, rows))
    if failed and not spec.seeded:  # as `with_reruns` does for the shard's report
        shards = listing.numbers // layout.per_shard
        are_reruns = have_failed(failed, spec.shards)[shards]
        if not spec.task:
            are_reruns &= told.are_untold
        for number in listing.numbers[are_reruns].tolist():
            lost.setdefault(number, (LostDraw(number % layout.per_shard, "retried"),))
    return listing
