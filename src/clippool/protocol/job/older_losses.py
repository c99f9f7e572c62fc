"""Turns the lost draws that releases up to 0.15 kept outside a job's reports into rows of its table.

They were in checkpoints, and in the decisions that left reports out. Each replica reads its own. One that
missed a write has a shorter or a vaguer list of a rollout's draws, so its rows give way when they merge.
"""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from clippool.model.censoring import Redos
from clippool.model.draws import Draws
from clippool.model.note import Checkpoints, Note
from clippool.model.provenance import EVERY_ROLLOUT, Provenance
from clippool.model.rollouts import Layout, why_no_single_rollouts
from clippool.model.spec import Spec
from clippool.protocol.job.checkpoints import Checkpoint, Reader, Saved, decode
from clippool.protocol.job.job import JobReplica
from clippool.protocol.job.redo_history import history_of
from clippool.protocol.messages import Copy
from clippool.protocol.reports.draws.listed import as_draws, by_rollout
from clippool.protocol.reports.draws.sent import with_sent_packed
from clippool.protocol.reports.names import Names
from clippool.protocol.reports.reruns import as_forgotten, have_failed
from clippool.protocol.reports.singles import Ranges
from clippool.protocol.reports.tables import with_draws
from clippool.protocol.reports.values import CONFLICTING, Closed, Losses, Reports


def keep_latest(held: Checkpoints, more: Checkpoints) -> None:
    """Each shard keeps its highest version. An empty checkpoint says that all of its shard was saved."""
    held.update({shard: max(one, held.get(shard, one)) for shard, one in more.items()})


def copy_of_losses(job: JobReplica, noted: Checkpoints, names: Names) -> Copy | None:
    """For an open job that no leader of this release has read. `noted` is what its notes had."""
    if not ((entry := job.entry) and entry.spec.task):
        return None
    if (draws := job.table.draws).count > draws.sent_count or draws.promised:
        return None
    keep_latest(noted, entry.checkpoints)
    redos, generation = history_of(job.table.layout, job.redos), job.table.generation
    voided = redos.outlasting_all([entry.losses, *(one.losses for one in job.redos if one.request)])
    if not (noted or voided or job.notes.failed.packed):
        return None
    stored = with_draws(job.table.copy(names), draws.shown(np.arange(draws.rollouts), with_text=False))
    checkpoints, stored = _decoded(noted), with_sent_packed(job.table.layout, stored)
    rows, unknown = _read(
        entry.spec, entry.stored.format, job.key, stored, checkpoints, redos, voided, generation
    )
    are_untold = have_failed(job.notes.failed.packed, entry.spec.shards) & ~job.table.are_complete()
    are_untold[[*checkpoints, *voided]] = False
    note = Note(failed=as_forgotten(entry.spec, [*unknown, *are_untold.nonzero()[0].tolist()]))
    return Copy(job.key, entry, job.redos[:], Reports(metrics=rows.metrics, draws=rows), note, 0)


def with_older_losses(closed: Closed, stored: Reports) -> tuple[Reports, list[int]]:
    """A closed job's reports with those rows, and the shards whose lost draws no row can list."""
    if not (closed.checkpoints or closed.losses):
        return stored, []
    checkpoints, redos = _decoded(closed.checkpoints), closed.redos or Redos()
    rows, unknown = _read(
        closed.spec, closed.format, closed.key, stored, checkpoints, redos, closed.losses or {}
    )
    return replace(stored, metrics=rows.metrics, draws=rows), unknown


def _decoded(stored: Checkpoints) -> dict[int, Checkpoint]:
    return {shard: decode(encoded) for shard, (_, encoded) in sorted(stored.items()) if encoded}


def _read(
    spec: Spec,
    format: int,
    key: int,
    stored: Reports,
    checkpoints: Mapping[int, Checkpoint],
    redos: Redos,
    voided: Losses,
    generation: int | None = None,
) -> tuple[Draws, list[int]]:
    """`generation` is that of an open job. A closed one did not count the scores that were held back."""
    layout, has_singles = Layout.of(spec), not why_no_single_rollouts(spec)
    cells = stored.array["shard"]
    whole, saved, pending = set(cells[cells < spec.shards].tolist()), _saved(layout, stored), {}
    checkpoints = {shard: one for shard, one in checkpoints.items() if shard not in whole}
    last = [
        one
        for shard, checkpoint in checkpoints.items()
        if checkpoint.job_key == key and generation is not None and checkpoint.generation == generation
        for one in checkpoint.last_scores
        if one.rollout not in saved[shard]
    ]
    scored = {shard * layout.per_shard + at for shard, own in saved.items() for at in own}
    for one in last:
        saved[one.shard][one.rollout] = Saved(one.attempt, one.seconds or 0)
    size, saves_singly = layout.per_shard if has_singles else 1, not why_no_single_rollouts(spec, format)
    losses = dict(Reader(key, redos, checkpoints, saved, size, saves_singly).losses())
    for shard in voided.keys() - whole:  # a checkpoint may have some of these
        if EVERY_ROLLOUT not in (known := {loss.rollout for loss in losses.get(shard, ())}):
            losses[shard] = [
                *(loss for loss in voided[shard] if loss.rollout not in known),
                *losses.get(shard, ()),
            ]
    lists, unknown = by_rollout(spec, losses)
    lists |= {one.shard * size + one.rollout: list(one.lost or ()) for one in last}
    if has_singles and stored.rows:
        own = Ranges.of(layout, stored.array).losses
        pending = dict(zip((own["shard"] - layout.losses_from).tolist(), own["worker"].tolist(), strict=True))
    for number in lists.keys() & pending.keys():  # a cell lists the first of them already
        if isinstance(source := stored.names[pending[number]], Provenance):
            del lists[number][: len(source.lost or ())]
    lists = {number: lost for number, lost in lists.items() if number not in scored}
    return as_draws(spec, generation or 0, lists, last), unknown


def _saved(layout: Layout, stored: Reports) -> dict[int, dict[int, Saved]]:
    cells, saved = stored.array, defaultdict[int, dict[int, Saved]](dict)
    cells = cells[(cells["shard"] >= layout.shards) & (cells["shard"] < layout.losses_from)]
    seconds = np.nan_to_num(cells["unscored"].view("<f4"))
    for number, *score in zip(
        *(
            column.tolist()
            for column in (cells["shard"] - layout.shards, cells["attempt"] % CONFLICTING, seconds)
        ),
        strict=True,
    ):
        saved[number // layout.per_shard][number % layout.per_shard] = Saved(*score)
    return saved
