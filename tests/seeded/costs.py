"""What work costs in virtual time. The jobs are tiny, so each schedule says how large they count as."""

import asyncio
from contextlib import contextmanager
from dataclasses import dataclass
from random import Random
from unittest.mock import patch

from clippool.protocol.consensus import proposer
from clippool.protocol.job import costs
from clippool.reducer import pooler


@dataclass
class Costs:
    """The defaults make all work free."""

    frame_s_per_byte: float = 0  # of the receiver's event loop
    log_s_per_byte: float = 0
    light_pooling_s: float = 0
    heavy_pooling_s: float = 0
    heavy_shards: tuple[int, ...] = ()  # the sizes of job that are heavy
    foreseen_share: float = 1  # of a heavy pooling's time, since machines differ
    sealed_work_s: float = proposer.MAX_SEALED_WORK_S  # less makes due jobs queue for their seal
    _thread_s: float | None = None

    @classmethod
    def drawn(cls, seed):
        random = Random(f"costs {seed}")
        return cls(
            frame_s_per_byte=random.choice((0, 1e-7, 3e-6)),
            log_s_per_byte=random.choice((0, 1e-6, 2e-5)),
            light_pooling_s=random.choice((0.001, 0.01, 0.04)),
            heavy_pooling_s=random.choice((0.1, 1, 3)),
            heavy_shards=random.choice(((), (8, 20), (1, 5, 8, 12, 20))),
            foreseen_share=random.choice((0.15, 0.5, 2)),
            sealed_work_s=random.choice((5e-4, proposer.MAX_SEALED_WORK_S)),
        )

    def in_thread(self, work):
        """The outcome of work that runs beside the event loop, and how long it takes."""
        self._thread_s = 0
        try:
            return work(), self._thread_s
        finally:
            self._thread_s = None

    @contextmanager
    def charged(self, world):
        def conclude(sealed, closed_ms):
            is_heavy = sealed.entry.spec.shards in self.heavy_shards and sealed.cause != "cancelled"
            work_s = self.heavy_pooling_s if is_heavy else self.light_pooling_s
            world.counts["heavy poolings" if is_heavy else "light poolings"] += 1
            if self._thread_s is None:
                asyncio.get_running_loop().spend(work_s)
            else:
                self._thread_s += work_s
            return real(sealed, closed_ms)

        def foreseen_s(spec, reports):
            return self.heavy_pooling_s * self.foreseen_share if spec.shards in self.heavy_shards else 1e-3

        real = pooler.conclude
        with (
            patch.object(pooler, "conclude", conclude),
            patch.object(costs, "pooling_s", foreseen_s),
            patch.object(proposer, "MAX_SEALED_WORK_S", self.sealed_work_s),
        ):
            yield
