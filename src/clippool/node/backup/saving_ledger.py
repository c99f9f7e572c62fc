"""Keeps a series' copy of the ledger's keys up to date.

A ledger may go back, as when the cluster is recovered from an old disk. So the copy is never replaced. The
ledger's keys are merged into it by the rules of a restore.
"""

from contextlib import suppress

from clippool.ledger.amendments import amendments_in
from clippool.node.backup import backup_ledger
from clippool.node.backup.copying import take_all
from clippool.node.backup.series import LEDGER, Series, value_in
from clippool.protocol.job.amendments import Amendments


class LedgerSaver:
    def __init__(self, series: Series, amended: Amendments) -> None:
        """`amended` gets every deletion that the ledger or the series has."""
        self._series, self._amended = series, amended
        self._copies: dict[str, dict[bytes, bytes] | None] = {}  # by object, with None for a damaged one
        self._saved: tuple[list[str], dict[bytes, bytes]] | None = None  # the last object, and the keys then

    async def save(self, keys: dict[bytes, bytes] | None) -> None:
        """With None, since the ledger does not answer, it only reads what other writers have saved."""
        names = self._series.sizes(LEDGER).keys()
        self._copies = {name: self._copies[name] for name in names & self._copies.keys()}
        for name in names - self._copies.keys():
            with suppress(FileNotFoundError):
                self.check(name)
        if keys is None or (old := sorted(self._copies, reverse=True), keys) == self._saved:
            return
        merged = keys
        for copy in filter(None, map(self._copies.get, old)):
            merged = await backup_ledger.merged(merged, copy)
        wanted = [merged] if merged else []  # so that `find` passes over an unused cluster's series
        if list(self._copies.values()) != wanted:
            self._copies = {self._series.add_value(LEDGER, old, one): one for one in wanted}
            self._series.retire(LEDGER, old, self._copies)
        self._saved = list(self._copies), keys
        take_all(self._amended, amendments_in(keys))

    def check(self, name: str) -> None:
        """Read an object. The next `save` replaces a damaged one."""
        self._copies[name] = copy = value_in(self._series.get(LEDGER, name), dict[bytes, bytes])
        self._saved = None
        take_all(self._amended, amendments_in(copy or {}))
