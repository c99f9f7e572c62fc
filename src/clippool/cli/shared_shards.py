"""Sends a file's shards that several workers ran as single rollouts, each under its own worker's name.

A job compares workers within tasks by who ran each rollout. A whole report says that only as far as its job
has room for its scores, and a redo of one of its workers voids it all.
"""

import asyncio
from typing import Any

from clippool.client import AsyncClient
from clippool.client.errors import Undelivered, Unsaved
from clippool.client.reporting.reporter import NOBODY
from clippool.model.provenance import EVERY_ROLLOUT, Provenance, unpack_ran_by, workers_of
from clippool.model.rows import Rows

MAX_OPEN_REPORTERS = 64
MAX_WAITING_ROLLOUTS = 20_000


class SharedShards:
    """`worker` is that of the rollouts that name none."""

    def __init__(self, job: str, worker: str | None, generation: int) -> None:
        self._job, self._worker, self._generation = job, worker, generation
        self._by_worker: dict[str, list[tuple[tuple[int, int, Any], dict[str, Any]]]] = {}
        self._waiting = 0
        self.unsaved: dict[int, Unsaved] = {}  # by shard, one of its rollouts that was not saved
        self.conflicting = 0

    @property
    def is_full(self) -> bool:
        return self._waiting >= MAX_WAITING_ROLLOUTS

    def add(self, source: Provenance, rows: Rows, draws: dict[str, Any]) -> None:
        """`draws` has the keywords with which `report_records` would send these rows whole."""
        workers, lost = workers_of(source), draws.get("lost")
        for rollout, runner in enumerate(unpack_ran_by(source.ran_by)):
            told = {
                "uri": draws["uris"] and draws["uris"][rollout],
                "seconds": draws.get("seconds") and draws["seconds"][rollout],
                "lost": lost
                and [(one.cause, one.age_s) for one in lost if one.rollout in (rollout, EVERY_ROLLOUT)],
            }
            self._waiting += len(rows)
            self._by_worker.setdefault(workers[runner], []).extend(
                ((shard, rollout, draws["scores"][rollout]), told | {"attempt": attempt})
                for shard, attempt in zip(rows["shard"].tolist(), rows["attempt"].tolist(), strict=True)
            )

    async def send(self, client: AsyncClient) -> None:
        """Sends what was added, and waits for its receipts."""
        workers = iter(self._by_worker.items())
        self._by_worker, self._waiting = {}, 0

        async def drain() -> None:
            for name, rollouts in workers:
                reporter = client.reporter(name or self._worker or NOBODY, wait_for_job_s=0, spool=False)
                for ids_and_scores, told in rollouts:
                    reporter.report_rollout(self._job, *ids_and_scores, generation=self._generation, **told)
                try:
                    await reporter.close()
                except Undelivered as error:
                    if error.unsent:
                        raise
                    self.unsaved |= {one.shard: one for one in error.refused}
                self.unsaved |= {one.shard: one for one in reporter.late}
                self.conflicting += reporter.conflicting

        await asyncio.gather(*(drain() for _ in range(MAX_OPEN_REPORTERS)))
