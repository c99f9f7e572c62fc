"""Records that reach the scheduler as fragments, through other workers."""

from clippool.coding.records import Assembly
from clippool.scheduler import tickets
from clippool.scheduler.job import TaskJob
from clippool.scheduler.reports import ShardReport
from clippool.wire.work import Fragment

MAX_ASSEMBLIES = 20_000
MAX_GENERATIONS = 64  # that an unknown attempt may have been dealt in


class Assemblies:
    def __init__(self, secret: str) -> None:
        self._secret = secret
        self._partial: dict[tuple[str, int, int, str], tuple[int, Assembly]] = {}

    def add(self, job: TaskJob, fragment: Fragment) -> ShardReport | None:
        """Returns the report once enough genuine pieces are in."""
        key = _, shard, attempt, worker = fragment.job, fragment.shard, fragment.attempt, fragment.worker
        known = self._partial.pop(key, None)
        if job.policy.kind != "parity" or shard >= job.spec.shards or shard in job.shards.done:
            return None
        oldest = max(job.shards.void_before.get(shard, 0), job.generation - MAX_GENERATIONS)
        fresh = (
            (each, self._assembly(job, fragment, each)) for each in range(job.generation, oldest - 1, -1)
        )
        for generation, assembly in [known] if known else fresh:
            if values := assembly.add(fragment.piece):
                unscored = int(values[0]) if 0 <= values[0] < 2**31 else 0
                return ShardReport(shard, attempt, generation, unscored, values[1:], worker)
            if assembly.pieces:
                self._partial[key] = generation, assembly
                break
        if len(self._partial) > MAX_ASSEMBLIES:
            del self._partial[next(iter(self._partial))]
        return None

    def _assembly(self, job: TaskJob, fragment: Fragment, generation: int) -> Assembly:
        ticket = tickets.sign(
            self._secret, job.key, fragment.shard, fragment.attempt, fragment.worker, generation
        )
        return Assembly(ticket, job.policy.data, job.policy.parity, width=1 + 3 * max(len(job.metrics), 1))
