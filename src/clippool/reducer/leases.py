"""Finds the leased tables for native code, which can fetch many from a list at once but not from a dict."""

from clippool.reducer._cells import add_leased
from clippool.reducer.held import HeldJob
from clippool.reducer.table import Table

HOOKS = 2**16


class Leases:
    """A table hangs on the hook that its job's key picks. If it loses the hook, its lease goes unused."""

    def __init__(self) -> None:
        self._hooks: list[Table | None] = [None] * HOOKS

    def grant(self, job: HeldJob, now: float) -> None:
        job.lease(now)
        self._hooks[job.key % HOOKS] = job.table

    def forget(self, job: HeldJob) -> None:
        if self._hooks[job.key % HOOKS] is job.table:
            self._hooks[job.key % HOOKS] = None

    def add(self, keys: list[int], runs: list[bytes], stamp: int, now: float) -> list[int | None]:
        """Merge each run that a lease covers, and give the lease's vote. Else give None."""
        return add_leased(self._hooks, keys, runs, stamp, now)
