"""Rows for the draws that an earlier release listed by shard. No leader made them, so their epoch is 0."""

from collections import Counter
from collections.abc import Mapping, Sequence

import numpy as np

from clippool.model import limits
from clippool.model.causes import SUSPICIONS, Cause
from clippool.model.draws import DRAW, Draws, Runner, Stage, draw_keys
from clippool.model.provenance import EVERY_ROLLOUT, LostDraw
from clippool.model.rollouts import Layout, ReportedRollout, why_no_single_rollouts
from clippool.model.spec import Spec

Lists = dict[int, list[LostDraw]]  # by the number of their rollout


def by_rollout(spec: Spec, losses: Mapping[int, Sequence[LostDraw]]) -> tuple[Lists, list[int]]:
    """From lists by shard. Also gives the shards that lost draws and have no rows for single rollouts."""
    if why_no_single_rollouts(spec):
        return {}, [shard for shard, lost in losses.items() if lost]
    size, lists = Layout.of(spec).per_shard, Lists()
    for shard, lost in losses.items():
        for loss in lost:
            for at in range(size) if loss.rollout == EVERY_ROLLOUT else range(size)[loss.rollout :][:1]:
                lists.setdefault(shard * size + at, []).append(loss)
    return lists, []


def as_draws(spec: Spec, generation: int, lists: Lists, scored: Sequence[ReportedRollout] = ()) -> Draws:
    """Each score follows its rollout's lost draws."""
    size, names, runners = Layout.of(spec).per_shard, spec.metric_names, dict[int, Runner]()
    rows, scores, text, counts = [], [], [], Counter[int]()

    def add(number: int, runner: Runner, seconds: float, uri: bytes, *ending: object) -> None:
        runners[key := runner.key] = runner
        rows.append((key, number, counts[number], 0, 0, generation, seconds, len(uri), 0, *ending))
        counts[number] += 1
        text.append(uri)

    for number, lost in lists.items():
        for one in lost[: limits.MAX_LOST_DRAWS]:
            why = Cause[one.cause.upper()], bool(one.cut_short), SUSPICIONS.index(one.suspect or None)
            add(number, Runner(*(one.lost_by or [""])), one.age_s, b"", Stage.LOST, *why)
            scores.append([np.nan] * (len(names) or 1))
    for last in scored:
        runner, seconds = Runner(last.worker, last.team or "", last.token), last.seconds or 0
        add(last.shard * size + last.rollout, runner, seconds, last.uri.encode(), Stage.SCORED, 0, False, 0)
        scores.append(_by_sorted_name(spec, last))
    table = np.array(rows, DRAW)
    draws = Draws(
        table.tobytes(), np.array(scores, "<f8").tobytes(), b"".join(text), runners, len(names) or 1
    )
    return draws.take(draw_keys(table).argsort())


def _by_sorted_name(spec: Spec, one: ReportedRollout) -> list[float]:
    declared = list(spec.metrics or [""])
    own = one.scores if isinstance(one.scores, tuple | list) else [one.scores] * len(declared)
    pairs = sorted(zip(declared, own, strict=True), key=lambda pair: pair[0])
    return [score if isinstance(score, int | float) else np.nan for _, score in pairs]
