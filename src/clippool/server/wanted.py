"""Which shards a team's own scheduler should run next. The service keeps no state for a caller's loop."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.result import Redone
from clippool.model.rollouts import Layout
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec
from clippool.model.views import Wanted
from clippool.protocol.job.notes import add_up
from clippool.protocol.job.outcome import redone
from clippool.protocol.messages import JobState
from clippool.protocol.reports.fold import folded
from clippool.protocol.reports.redone import paint
from clippool.protocol.reports.reruns import Failed
from clippool.protocol.reports.singles import are_complete, seen_in
from clippool.protocol.reports.sources import for_pooling
from clippool.reducer.looking import reports_in, saved_only
from clippool.stopping import Advice, Rule, Scores, waiting

_PLACES = 2**20  # over `MAX_SHARDS`
MAX_REDOS_AT_ONCE = 4_095  # so that a position fits a JSON number
MAX_POSITION = _PLACES * _PLACES * (MAX_REDOS_AT_ONCE + 1) - 1

Places = NDArray[np.int64]  # in a job's order


class Loop(NamedTuple):
    """Where a caller stands. It has had the shards before `start`, and the redos up to `generation`.

    If `redos` is not 0, it is partway through that many more, and has had their shards before `redone_to`.
    """

    start: int
    generation: int
    failed_by: int = 0  # as in `Wanted`
    redos: int = 0
    redone_to: int = 0

    @classmethod
    def at(cls, position: int, generation: int, failed_by: int = 0) -> "Loop":
        """From an answer's `next`, `generation` and `failed_by`."""
        rest, start = divmod(position, _PLACES)
        redos, redone_to = divmod(rest, _PLACES)
        if start > limits.MAX_SHARDS or redos > generation or redone_to > start * bool(redos):
            raise Invalid(f"start must be 0 or an answer's `next`, with its `generation`, not {position}")
        return cls(start, generation - redos, failed_by, redos, redone_to)

    def answer(self, shards: list[int], awaited: int, done: bool) -> Wanted:
        position = self.start + _PLACES * (self.redone_to + _PLACES * self.redos)
        generation = self.generation + self.redos
        return Wanted(
            shards=shards,
            next=position,
            generation=generation,
            failed_by=self.failed_by,
            awaited=awaited,
            done=done,
        )


class Delays(NamedTuple):
    quiet_s: float  # since the newest report
    is_overdue: bool  # the look's last shards
    is_rerun_overdue: bool


def are_redone(spec: Spec, redos: list[Redone]) -> NDArray[np.bool_]:
    found = np.zeros(spec.shards, bool)
    for redo in redos:
        paint(found, redo.shards, True)
        if redo.rollouts:
            paint(found, ShardSet.of_edges(redo.rollouts.edges // Layout.of(spec).per_shard), True)
    return found


def wanted(
    spec: Spec,
    states: list[JobState],
    loop: Loop,
    limit: int,
    delays: Delays,
    ever_failed: Failed,
    doubted: frozenset[str],
) -> Wanted:
    """Redone shards come first, and then new ones.

    A met goal waits for its look's redone shards, until they have been handed out and are overdue.
    """
    rule, redos, start = Rule(spec, doubted), redone(states[0].redos), loop.start
    seen = are_complete(layout := Layout.of(spec), seen_in(layout, [one.seen for one in states]))
    failures = [one for one in add_up([one.note for one in states]).failures if not seen[one.shard]]
    if not start:
        loop = loop._replace(failed_by=max((one.at_ms or 0 for one in failures), default=0))
    failed = [one.shard for one in failures if not 0 < (one.at_ms or 0) <= loop.failed_by]
    lacking = np.flatnonzero(~seen[rule.order])  # as places in the order
    awaited = np.setdiff1d(lacking[lacking < start], rule.place[failed])

    # A shard that a still later redo voids again is left for that one.
    through = min(loop.generation + (loop.redos or MAX_REDOS_AT_ONCE), len(redos))
    is_void_later = are_redone(spec, redos[through:])
    is_void = are_redone(spec, redos[loop.generation : through]) & (rule.place >= loop.redone_to)
    deal_to = spec.shards
    if spec.stop:
        is_met, deal_to = _advise(rule, states, failed, awaited, start, delays, ever_failed)
        to_rerun = np.setdiff1d(rule.order[lacking[lacking < deal_to]], failed)
        if delays.is_rerun_overdue:
            to_rerun = to_rerun[(is_void | is_void_later)[to_rerun] | (rule.place[to_rerun] >= start)]
        if is_met and not are_redone(spec, redos)[to_rerun].any():
            loop = loop._replace(generation=min(loop.generation, len(redos)))
            return loop.answer([], len(awaited), spec.close == "hold" or len(lacking) == len(failed))

    again = lacking[(lacking < start) & (is_void & ~is_void_later)[rule.order[lacking]]]
    if len(again) > limit:
        loop = loop._replace(redos=through - loop.generation, redone_to=int(again[limit]))
        return loop.answer(rule.order[again[:limit]].tolist(), len(awaited), False)
    room = max(limit - len(again), 0) if through == len(redos) else 0
    new = lacking[(lacking >= start) & (lacking < deal_to)][:room]
    shards = rule.order[np.concatenate([again, new])].tolist()
    loop = Loop(int(new[-1]) + 1 if len(new) else start, through, loop.failed_by)
    return loop.answer(shards, len(awaited) + len(new), not shards and len(lacking) == len(failed))


def _advise(
    rule: Rule,
    states: list[JobState],
    failed: list[int],
    awaited: Places,
    start: int,
    delays: Delays,
    ever_failed: Failed,
) -> Advice:
    """`awaited` are the places of the shards that the caller has had, with no report or failure yet.

    A look's last few are not waited for if they are overdue, or if the caller is past that look already.
    """
    spec = rule.spec
    reports = folded(spec, saved_only(Layout.of(spec), states, reports_in(states)), only_complete=True)
    age_s = max(one.age_s for one in states)
    for size in reversed([size for size in rule.looks if size < start] + [start] * delays.is_overdue):
        if waiting.are_few(len(stragglers := awaited[awaited < size]), size):
            failed = failed + rule.order[stragglers].tolist()
            break
    rows, _, provenance = for_pooling(spec, reports, ever_failed)
    advice = rule.advise(Scores.of_rows(spec, rows, provenance), failed)
    if (
        advice.is_met
        and spec.close != "hold"
        and min(delays.quiet_s, age_s) > waiting.CLOSING_S
        and not len(awaited)
    ):
        return Advice(False, waiting.look_after(rule.looks, start))
    return advice
