"""The rollouts that count in a job, as a team reads them and as a new scheduler needs them."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import LostDraw, Provenance, Source, token_of, worker_of
from clippool.model.rollouts import AVERAGED, UNSCORED, CountedRollout, Layout, ReportedRollout
from clippool.model.rows import Rows, rounded_seconds
from clippool.model.spec import Spec
from clippool.protocol.reports.reruns import Failed, have_failed
from clippool.protocol.reports.singles import Flags, Ints, Ranges, losses_of, shards_of_cells
from clippool.protocol.reports.unfold import are_listed, sizes_of_reports, unfolded
from clippool.protocol.reports.values import CONFLICTING, Reports


class Listing(NamedTuple):
    """Counted rollouts as columns, by shard and then rollout."""

    spec: Spec
    rows: Rows  # as stored. Each one's `worker` is a key of `names`
    names: dict[int, Source]
    lost: dict[int, tuple[LostDraw, ...]]  # by number. It also has those of rollouts that are only pending

    @property
    def numbers(self) -> Ints:
        return self.rows["shard"].astype(np.int64) - self.spec.shards

    @property
    def scores(self) -> NDArray[np.float64]:
        """With a column for each metric, by sorted name. NaN is no score."""
        return np.where(self.rows["values"][:, :, 2] == UNSCORED, np.nan, self.rows["values"][:, :, 0])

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
        scores = self.scores[:, list(map(spec.metric_names.index, declared)) or [0]]
        return [
            CountedRollout(
                number // per_shard,
                number % per_shard,
                dict(zip(declared, own, strict=True)) if declared else own[0],
                worker_of(source),
                attempt % CONFLICTING,
                generation,
                seconds,
                "" if isinstance(source, str) else source.uri,
                self.lost.get(number, ()),
                attempt >= CONFLICTING,
                is_averaged,
                token_of(source),
            )
            for number, own, source, attempt, generation, seconds, is_averaged in zip(
                self.numbers.tolist(),
                _with_nones(scores).tolist(),
                map(self.names.__getitem__, rows["worker"].tolist()),
                rows["attempt"].tolist(),
                rows["generation"].tolist(),
                _with_nones(rounded_seconds(self.seconds)).tolist(),
                self.are_averaged.tolist(),
                strict=True,
            )
        ]


def _with_nones(numbers: NDArray[np.floating]) -> NDArray[np.object_]:
    return np.where(numbers == numbers, numbers.astype(object), np.array(None))


def listing_of(
    spec: Spec, reports: Reports, failed: Failed = None, first: int = 0, end: int | None = None
) -> Listing:
    """The rollouts with these numbers. Those of a whole report are there only if it lists their scores.

    `failed` is the job's `reruns.failed_before`.
    """
    layout, names = Layout.of(spec), reports.names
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
    listing = Listing(spec, rows, names, lost := told.by_number)
    if failed and not spec.seeded:  # as `with_reruns` does for the shard's report
        shards = listing.numbers // layout.per_shard
        are_reruns = have_failed(failed, spec.shards)[shards]
        if not spec.task:
            are_reruns &= told.are_untold
        for number in listing.numbers[are_reruns].tolist():
            lost.setdefault(number, (LostDraw(number % layout.per_shard, "retried"),))
    return listing


class SavedRollouts(Mapping[int, list[ReportedRollout]]):
    """By shard: its single rollouts in order, and then those that are only pending. They are made on demand.

    `reports` has all the rows of these shards, and no others.
    """

    def __init__(self, job_id: str, spec: Spec, reports: Reports) -> None:
        self._job_id, self._spec, self._reports, self._layout = job_id, spec, reports, Layout.of(spec)
        self._has = np.zeros(spec.shards, bool)
        self._has[shards_of_cells(self._layout, reports.array["shard"])] = True

    def __len__(self) -> int:
        return int(np.count_nonzero(self._has))

    def __iter__(self) -> Iterator[int]:
        return iter(self._has.nonzero()[0].tolist())

    def __contains__(self, shard: object) -> bool:
        return (
            isinstance(shard, int | np.integer)
            and 0 <= int(shard) < len(self._has)
            and bool(self._has[shard])
        )

    def __getitem__(self, shard: int) -> list[ReportedRollout]:
        if shard not in self:
            raise KeyError(shard)
        first = shard * self._layout.per_shard
        listing = listing_of(self._spec, self._reports, None, first, first + self._layout.per_shard)
        sources = map(listing.names.__getitem__, listing.rows["worker"].tolist())
        saved = list(map(self._as_reported, listing.counted(), sources))
        for number in sorted(listing.lost.keys() - set(listing.numbers.tolist())):
            lost = listing.lost[number]
            saved.append(ReportedRollout(self._job_id, shard, number - first, lost=lost, is_pending=True))
        return saved

    def _as_reported(self, one: CountedRollout, source: Source) -> ReportedRollout:
        return ReportedRollout(
            self._job_id,
            one.shard,
            one.rollout,
            tuple(one.scores.values()) if isinstance(one.scores, dict) else (one.scores,),
            one.attempt,
            one.generation,
            one.worker,
            one.seconds,
            one.uri,
            one.lost,
            team=source.teams[0] if isinstance(source, Provenance) and source.teams else None,
            token=one.token,
            dealt_to=None if isinstance(source, str) else source.dealt_to,
        )
