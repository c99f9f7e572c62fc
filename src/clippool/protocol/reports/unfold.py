"""Turns whole reports into single rollouts, so that a later job can add to them, or a team can list them."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.coverage import rollouts_run, with_plan
from clippool.model.provenance import (
    EVERY_ROLLOUT,
    RETRIED,
    LostDraw,
    Provenance,
    Source,
    source_key,
    workers_of,
)
from clippool.model.rollouts import AVERAGED, SCORED, UNSCORED, Layout
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.protocol.reports.singles import Flags, Ints
from clippool.protocol.reports.values import Reports

# A lost draw of all of a report's rollouts is copied to each. These bound the copies, in all and for each.
MAX_COPIED_DRAWS, ALWAYS_COPIED = 20_000, 8


def sizes_of_reports(spec: Spec, rows: Rows) -> Ints:
    """How many rollouts each of this job's whole reports stands for, scored or not."""
    n, first = (
        rows["values"][:, :, 2],
        spec.metric_names.index(next(iter(spec.metrics))) if spec.metrics else 0,
    )
    unscored = with_plan(n, rows["unscored"], spec.planned_rollouts, first)
    return rollouts_run(n, unscored, first).clip(max=2**40).astype(np.int64)


def are_listed(rows: Rows, names: Mapping[int, Source], most: int) -> Flags:
    """Whether each whole report lists the very scores that it sums up, and at most so many."""
    return np.array([_scores_of(row, names, most) is not None for row in rows], bool)


def _scores_of(row: np.void, names: Mapping[int, Source], most: int) -> NDArray[np.float64] | None:
    source, values = names[int(row["worker"])], row["values"]
    if isinstance(source, str) or not 0 < len(source.scores) <= 8 * most * len(values):
        return None
    scores = np.frombuffer(source.scores, "<f8").reshape(-1, len(values))
    has, (estimate, _, n) = scores == scores, values.T
    known = np.where(has, scores, 0)
    is_close = np.abs(known.sum(axis=0) - estimate * n) <= 1e-9 * np.abs(known).sum(axis=0)
    return scores if (is_close & (has.sum(axis=0) == n)).all() else None


def unfolded(layout: Layout, rows: Rows, sizes: Ints, names: Mapping[int, Source]) -> Reports:
    """A row in `layout` for each of these reports' `sizes` rollouts.

    Those of a report that does not list its scores are `AVERAGED`: together they keep its mean and spread.
    """
    starts = sizes.cumsum() - sizes
    singles, rollouts = rows.repeat(sizes), np.arange(sizes.sum()) - starts.repeat(sizes)
    singles["shard"] = layout.shards + singles["shard"].astype(np.int64) * layout.per_shard + rollouts
    values, seconds = singles["values"], singles["unscored"].view("<f4")
    is_scored, n = rollouts[:, None] < values[:, :, 2], rows["values"][:, :, 2]
    values[:, :, 0], values[:, :, 1], seconds[:] = np.where(is_scored, values[:, :, 0], 0), 0, np.nan
    with np.errstate(over="ignore"):
        values[starts, :, 1] = np.minimum(n * (n - 1).clip(0) / rows["values"][:, :, 1], 1e300)
    values[:, :, 2] = np.where(is_scored, AVERAGED, UNSCORED)
    keys, known = dict[Source, int](), dict[int, Source]()
    for at, key in enumerate(rows["worker"].tolist()):
        source = names[key]
        if isinstance(source, str) or not (source.scores or source.lost or source.seconds):
            known[key] = source
            continue
        start, size, ran_by, uris = starts.item(at), sizes.item(at), b"", tuple[str, ...]()
        if (scores := _scores_of(rows[at], names, size)) is not None:
            own, has, ran_by, uris = (
                values[start : start + size],
                scores == scores,
                source.ran_by,
                source.uris,
            )
            own[:] = 0, 0, UNSCORED
            own[: len(scores), :, 0] = np.where(has, scores, 0)
            own[: len(scores), :, 2] = np.where(has, SCORED, UNSCORED)
            if len(source.seconds) == 4 * len(scores):
                seconds[start : start + len(scores)] = np.frombuffer(source.seconds, "<f4")
        singles["worker"][start : start + size] = [
            keys.get(one) or keys.setdefault(one, source_key(one))
            for one in _sources(source, size, ran_by, uris)
        ]
    return Reports(singles.tobytes(), known | {key: one for one, key in keys.items()}, values.shape[1])


Numbered = list[tuple[int, LostDraw]]  # by their places in a report's `lost`


def _lost_draws(whole: Provenance, size: int) -> tuple[Numbered, dict[int, Numbered]]:
    """Those of all its rollouts, and of each. `RETRIED` stands for any excess, and hides no loss."""
    by_rollout = defaultdict[int, Numbered](list)
    for place, one in enumerate(whole.lost or ()):
        by_rollout[min(one.rollout, size - 1)].append((place, one))
    of_all, most = by_rollout.pop(EVERY_ROLLOUT, []), max(MAX_COPIED_DRAWS // max(size, 1), ALWAYS_COPIED)
    if len(of_all) > most:
        of_all[most - 1 :] = [(of_all[most - 1][0], RETRIED)]
    return of_all, by_rollout


def _sources(whole: Provenance, size: int, ran_by: bytes, uris: tuple[str, ...]) -> Iterator[Provenance]:
    """One for each rollout, or one for all. Without `ran_by`, each keeps all of the report's workers."""
    workers, places = workers_of(whole), np.frombuffer(ran_by.ljust(4 * size, b"\0"), "<u4").tolist()
    of_all, by_rollout = _lost_draws(whole, size)
    for rollout in range(size if ran_by or whole.lost or uris else 1):
        uri = uris[rollout] if rollout < len(uris) else ""
        lost = whole.lost and tuple(
            replace(one, rollout=rollout) for _, one in sorted(of_all + by_rollout.get(rollout, []))
        )
        if ran_by:
            at = places[rollout]
            yield Provenance(
                workers[at],
                (),
                whole.token,
                lost,
                teams=whole.teams[at : at + 1],
                uri=uri,
                is_outdated=whole.is_outdated,
            )
        else:
            yield Provenance(
                whole.worker,
                whole.others,
                whole.token,
                lost,
                teams=whole.teams,
                uri=uri,
                is_outdated=whole.is_outdated,
            )
