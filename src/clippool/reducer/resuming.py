"""The lost draws that a job takes over from its `from_job`."""

from msgspec.structs import replace

from clippool.model import limits
from clippool.model.censoring import Redos
from clippool.model.spec import Spec
from clippool.protocol.job.redo_history import after_redos
from clippool.protocol.reports.values import Closed, Reports

SINCE_ALL = limits.MAX_GENERATION + 1  # as the generation of a redo


class Resumed:
    """Leaving workers out is one more redo of the earlier job. Shards that are left out start afresh."""

    def __init__(self, spec: Spec, old: Closed) -> None:
        self._old, redos = old, old.redos or Redos()
        self._redos = replace(
            redos, workers=redos.workers | dict.fromkeys(spec.without_workers or (), SINCE_ALL)
        )

    def rows(self, reports: Reports) -> Reports:
        return after_redos(reports, self._redos) if self._old.spec.task else reports
