"""The table of evidence. It outlasts a worker's run, and is stored for the next leader.

An *account* is that of a worker's name and team. Evidence that may convict it only in one owner's jobs has a
further account, whose team is such a scope as `model.scopes` defines. Each metric has a *page*.
"""

import math

import msgspec
import numpy as np

from clippool.model.fleet import Subject, digest_of
from clippool.scheduler.columns import Array, Table, column, where
from clippool.scheduler.ranks import BETS, READINGS

MAX_PAGES = 32
MAX_STORED = 2_000  # accounts. So many are also kept of workers that have gone
_HASTY = "hasty"  # is stored in place of a metric
_AFTER_TEAM = "\0"  # no token's name has it

# By team and name: shards, failures, units, and evidence by the digest of each metric.
_Stored = dict[str, tuple[int, int, float, dict[str, bytes]]]


class Accounts(Table):
    subject = column(object, None)
    used_at = column(np.float64, -math.inf)
    shards = column(np.float64)  # these two are of the runs that have no row among the workers
    failures = column(np.intp)
    units = column(np.float64)  # that were weighed. See `evidence`
    unit = column(np.float64, 1)  # the rollouts in its last
    is_hasty = column(bool)  # as was last shown. See `hasty`
    level = column(np.float32)  # the most evidence on any page and bet, under the kindest reading
    checked = column(np.float32)  # its `level` when a check last found nothing

    def __init__(self) -> None:
        super().__init__()
        self.rows: dict[Subject, int] = {}
        self.pages: list[str] = []  # each one's metric, by its digest
        self.evidence = np.zeros((self.capacity, 0, READINGS, BETS), np.float32)  # each is a CUSUM of logs

    def row(self, subject: Subject) -> int:
        if not (row := self.rows.get(subject, 0)):
            row = self.rows[subject] = self.add(1).item()
            self.subject[row] = subject
            self._fit()
        return row

    def page(self, metric: str, in_use: Array) -> int:
        """Or -1, if all pages are those of other metrics that are `in_use`."""
        if (digest := metric and digest_of(metric)) not in self.pages:
            if len(self.pages) < MAX_PAGES:
                self.pages.append(digest)
                self._fit()
            elif len(spare := np.setdiff1d(np.arange(MAX_PAGES), in_use)):
                page = spare[self.evidence[:, spare].min(2).max((0, 2)).argmin()]
                self.pages[page], self.evidence[:, page] = digest, 0
            else:
                return -1
        return self.pages.index(digest)

    def credit(self, rows: Array, pages: Array, won: Array) -> None:
        """Each pair of a row and a page comes once.

        A bet's readings begin afresh together. Else one could keep what it won while other workers lost
        draws, until another won as this worker did.
        """
        sums = self.evidence[rows, pages] + won
        self.evidence[rows, pages] = sums * (sums.min(1, keepdims=True) > 0)
        self.relevel(rows)

    def relevel(self, rows: Array) -> None:
        self.level[rows] = self.evidence[rows].min(2).max((1, 2), initial=0)
        self.checked[rows] = np.minimum(self.checked[rows], self.level[rows])

    def best(self, row: int) -> tuple[int, int]:
        """The page and the bet that have won the most."""
        page, bet = divmod(int(self.evidence[row].min(1).argmax()), BETS)
        return page, bet

    def clear(self, row: int) -> None:
        self.evidence[row] = self.level[row] = self.checked[row] = 0

    def trim(self, in_use: Array) -> None:
        if self.count > len(in_use) + 2 * MAX_STORED:
            self.used_at[in_use] = self.used_at.max()
            rows = self._latest()[len(in_use) + MAX_STORED :]
            rows = rows[~np.isin(rows, in_use)]
            for subject in self.subject[rows].tolist():
                del self.rows[subject]
            self.evidence[rows] = 0
            self.free(rows)

    def packed(self, shards: Array, failures: Array) -> bytes:
        """These are by account. It names no metric, since a name would outlast its job's deletion."""
        rows, stored = self._latest()[:MAX_STORED], _Stored()
        evidence = self.evidence[rows].min(2).astype("<f2")
        for row, own in zip(rows.tolist(), evidence, strict=True):
            name, team = self.subject[row]
            stored[f"{team or ''}{_AFTER_TEAM}{name}"] = (
                int(shards[row] + 1e-6),
                int(failures[row]),
                self.units.item(row),
                {self.pages[page]: own[page].tobytes() for page in where(own.any(1)).tolist()}
                | ({_HASTY: b""} if self.is_hasty[row] else {}),
            )
        if rest := self.units.sum() - self.units[rows].sum():  # no worker has this name
            stored[_AFTER_TEAM] = 0, 0, stored.get(_AFTER_TEAM, (0, 0, 0))[2] + float(rest), {}
        return msgspec.msgpack.encode(stored)

    def restore(self, packed: bytes, in_use: Array, now: float) -> None:
        try:
            stored = msgspec.msgpack.decode(packed, type=_Stored)
        except msgspec.DecodeError:  # the evidence builds up again
            return
        for id, (shards, failures, units, pages) in stored.items():
            team, _, name = id.partition(_AFTER_TEAM) if _AFTER_TEAM in id else ("", "", id)
            row = self.row((name, team or None))
            self.shards[row] += shards
            self.failures[row] += failures
            self.units[row] += units or shards
            self.is_hasty[row] |= _HASTY in pages
            for metric, logs in pages.items():
                if len(logs) >= 2 * BETS and (page := self.page(metric, in_use)) >= 0:
                    self.evidence[row, page] += np.frombuffer(logs[-2 * BETS :], "<f2")
        self.relevel(np.arange(self.capacity))

    def _latest(self) -> Array:
        rows = np.fromiter(self.rows.values(), np.intp, len(self.rows))
        latest: Array = rows.take((-self.used_at.take(rows)).argsort(kind="stable"))
        return latest

    def _fit(self) -> None:
        rows, pages = self.capacity - len(self.evidence), len(self.pages) - self.evidence.shape[1]
        if rows or pages:
            self.evidence = np.pad(self.evidence, ((0, rows), (0, pages), (0, 0), (0, 0)))
