"""The lost draws that a job takes over from its `from_job`.

A redo's effect on them is worked out here too, since the earlier job may have closed before any host read it.
"""

from msgspec.structs import replace

from clippool.model import limits
from clippool.model.censoring import Redos
from clippool.model.note import Checkpoints
from clippool.model.ranges import ids_in
from clippool.model.spec import Spec
from clippool.protocol.consensus.taking_over import losses_left_out
from clippool.protocol.job.redo_history import after_redos
from clippool.protocol.reports.drawn_cells import as_resumed
from clippool.protocol.reports.values import Closed, Losses, Reports
from clippool.reducer import stored_checkpoints as checkpoints

SINCE_ALL = limits.MAX_GENERATION + 1  # as the generation of a redo


class Resumed:
    """Leaving workers out is one more redo of the earlier job. Shards that are left out start afresh."""

    def __init__(self, spec: Spec, old: Closed) -> None:
        self._spec, self._old, redos = spec, old, old.redos or Redos()
        self._redos = replace(
            redos, workers=redos.workers | dict.fromkeys(spec.without_workers or (), SINCE_ALL)
        )
        self._left_out = set(ids_in(spec.without_shards or [], spec.shards, "without_shards").tolist())

    def rows(self, reports: Reports) -> Reports:
        reports = as_resumed(self._old.spec, reports, set(self._spec.without_workers or ()))
        return after_redos(reports, self._redos) if self._old.spec.task else reports

    def losses(self, counted: Reports) -> Losses:
        """Those that no row or checkpoint may list. `counted` comes from `rows`."""
        earlier = {
            shard: list(self._redos.of_workers(lost, limits.MAX_GENERATION))
            for shard, lost in (self._old.losses or {}).items()
            if self._keeps(shard)
        }
        return Redos().outlasting_all([earlier, losses_left_out(self._spec, self._old.spec, counted)])

    def checkpoints(self) -> Checkpoints:
        kept, key = {at: one for at, one in self._old.checkpoints.items() if self._keeps(at)}, self._old.key
        if self._redos == Redos():
            return kept
        return {
            shard: (version, checkpoints.encode(checkpoints.decode(encoded).after(self._redos, shard, key)))
            for shard, (version, encoded) in kept.items()
        }

    def _keeps(self, shard: int) -> bool:
        return shard < self._spec.shards and shard not in self._left_out
