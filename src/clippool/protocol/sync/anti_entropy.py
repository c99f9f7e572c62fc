"""Anti-entropy: replicas compare fingerprints of open jobs, and pull the reports that differ.

Safety does not depend on this. It lets a replica that missed a frame see that its job is complete, and
answer a reader that has seen the frame elsewhere.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterable, Mapping

from clippool.protocol.consensus.replica import Replica, next_slice
from clippool.protocol.job.comparing import agreeing, from_bitmap, hints, to_bitmap
from clippool.protocol.job.job import JobReplica
from clippool.protocol.messages import Copy, Decide, Fingerprints, Prepare, Pull, Reconcile
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.reports import values
from clippool.protocol.reports.values import Unreadable
from clippool.protocol.timing import FAILURE_TIMEOUT_S, TRANSFER_S_PER_SHARD

PULL_AGAIN_S = FAILURE_TIMEOUT_S
MAX_PULLED_SHARDS = 200_000  # at a time; the rest wait for the next comparison
MAX_FILLED_SLICES = 16  # a proposer sends all that a promise lacks at once, and a link holds only so much
MAX_WANTED_JOBS = 500  # the same, since one batch of reports can name 50,000 jobs that do not exist


class Gaps:
    def __init__(self, replica: Replica) -> None:
        self._replica, self._state, self._out = replica, replica.state, replica.out
        self._told: dict[int, tuple[int, int]] = {}  # key -> the table's edit and the fingerprint last sent
        self._pulled_until: dict[int, float] = {}
        self._pulled_at_count: dict[int, int] = {}  # how many reports each job had at its last pull
        self._copied_at: dict[int, float] = {}

    def forget(self, key: int) -> None:
        self._told.pop(key, None)
        self._pulled_at_count.pop(key, None)
        self._copied_at.pop(key, None)

    def tell(self, keys: Iterable[int], now: float, quiet_s: float, *, again: bool) -> None:
        """Send fingerprints of the jobs that were quiet for `quiet_s`; only changed ones, unless `again`.

        Busy jobs are skipped, because their replicas always differ by the frames in flight. But a replica may
        have missed the redo of a worker, and should not rank rivals for long without it.

        With `again`, a job whose last change was a sibling's copy is quiet. Otherwise a replica that is
        behind could make the others pull from it just before each of their turns, and never hear from them.
        """
        told: dict[str, list[tuple[int, int, int]]] = defaultdict(list)
        redone: dict[str, list[int]] = defaultdict(list)
        for key in keys:
            job = self._state.jobs.get(key)
            if not job or not job.entry:
                continue
            changed_at = max(job.table.changed_at, job.noted_at)
            if now - changed_at < quiet_s and not (again and changed_at == self._copied_at.get(key)):
                for name in self._replica.siblings(key) if job.table.outdated.generations else ():
                    redone[name].append(key)
                continue
            if (fingerprint := self._fingerprint(job)) is None:
                continue
            if self._told.get(key) == (job.table.edit, fingerprint) and not again:
                continue
            self._told[key] = job.table.edit, fingerprint
            for name in self._replica.siblings(key):
                told[name].append((key, job.step, fingerprint))
        self._out.messages += [(name, Fingerprints(jobs)) for name, jobs in told.items()]
        self._out.messages += [(name, Reconcile(some)) for name, some in redone.items()]
        self._pulled_until = {key: until for key, until in self._pulled_until.items() if until > now}

    def on_fingerprints(self, sender: str, message: Fingerprints, now: float) -> None:
        wanted = []
        for key, step, fingerprint in message.jobs:
            job = self._state.jobs.get(key)
            if not job:
                if not self._tell_result(sender, key):
                    wanted.append(key)
            elif job.step < step or (
                job.step == step and not job.is_sealed and self._fingerprint(job) not in (fingerprint, None)
            ):
                wanted.append(key)
        self.pull_from(sender, wanted, now)

    def _fingerprint(self, job: JobReplica) -> int | None:
        """None until a large table's checksum is ready. Fingerprints are sent again until the job closes."""
        if not job.table.has_quick_checksum:
            self._out.to_sum[job.key] = job
            return None
        return job.fingerprint()

    def _tell_result(self, to: str, key: int) -> bool:
        try:
            if closed := self._state.closed(key):
                self._out.messages.append((to, Decide(key, 0, closed)))
        except Unreadable:
            return True
        return bool(closed)

    def on_reconcile(self, _sender: str, message: Reconcile, now: float) -> None:
        for key in message.keys:
            if message.with_rows and (job := self._state.jobs.get(key)) and job.entry and not job.is_sealed:
                self._pull({key: self._replica.siblings(key)}, now, with_rows=True)
            else:
                self._out.wanted.add(key)

    def pull_wanted(self, now: float) -> None:
        jobs = self._state.jobs
        first = heapq.nsmallest(MAX_WANTED_JOBS, self._out.wanted, lambda key: (key not in jobs, key))
        wanted = sorted(filter(self._replica.needs_job, first))
        self._out.wanted.clear()
        # A replica that has lost its slot may pull too.
        own, placement_of = self._replica.name, self._replica.map.placement_of
        sources = {key: [name for name in placement_of(key).reducers if name != own] for key in wanted}
        self._pull(sources, now, with_rows=False)

    def pull_from(self, donor: str, keys: Iterable[int], now: float) -> None:
        """Ask for all that the donor has of these jobs, and this replica lacks."""
        self._pull(dict.fromkeys(keys, (donor,)), now, with_rows=True)

    def pull_before_promising(self, sender: str, prepare: Prepare, now: float) -> int:
        """How many of the proposer's reports it still lacks, or 0 if the proposer may send them all."""
        job = self._state.jobs.get(prepare.key)
        if not job or not job.entry or job.step != prepare.step:
            return 0
        table = job.table
        most = MAX_FILLED_SLICES * values.SLICE_BYTES // table.row_bytes()
        if table.shards - table.count <= most:
            return 0
        if (lacking := int((from_bitmap(prepare.have, table.shards) > table.seen()).sum())) <= most:
            return 0
        self._pull({job.key: (sender,)}, now, with_rows=True)
        return lacking

    def _pull(self, sources: Mapping[int, Iterable[str]], now: float, *, with_rows: bool) -> None:
        pulls: dict[str, list[tuple[int, int, bytes]]] = defaultdict(list)
        shards, hinted, sums = 0, dict[int, bytes](), dict[int, bytes]()
        adopted: dict[int, tuple[int, int, int]] = {}
        for key, names in sources.items():
            if self._pulled_until.get(key, now) > now or shards > MAX_PULLED_SHARDS:
                continue
            job = self._state.jobs.get(key)
            # Recovery brings the reports once, and paced. Until then, only ask what became of a known job.
            is_recovering = self._replica.abstains >> partition_of(key) & 1
            if is_recovering and (with_rows or not job or not job.entry):
                continue
            if job and job.entry and job.spec.task and not is_recovering:
                begun = (job.adoption.adopted, job.adoption.next_rollout) if job.adoption else (0, 0)
                adopted[key] = job.table.draws.adopted, *begun
            if job and job.entry and job.table.draws.count and (with_rows or key in adopted):
                sums[key] = job.table.draws.sums()
            have, size = (
                (to_bitmap(job.table.seen()), job.table.cells)
                if with_rows and job and job.entry
                else (b"", 0)
            )
            if job and have:
                # The last pull brought no new shard, so some report may differ. Hints read the whole table.
                if self._pulled_at_count.get(key) == job.table.count > 0:
                    hinted[key] = hints(job.table, job.table.seen())
                self._pulled_at_count[key] = job.table.count
            shards += size and size - self._state.jobs[key].table.count
            self._pulled_until[key] = now + PULL_AGAIN_S + size * TRANSFER_S_PER_SHARD / 10
            for name in names:
                pulls[name].append((key, job.step if job else 0, have))
        self._out.messages += [(name, Pull(jobs, hinted, sums, adopted)) for name, jobs in pulls.items()]

    def on_pull(self, sender: str, pull: Pull, now: float) -> None:
        for key, step, have in pull.jobs:
            job = self._state.jobs.get(key)
            if not job:
                self._tell_result(sender, key)
            elif job.entry and (copy := self._lacked(job, step, have, pull, now)):
                self._out.messages.append((sender, copy))

    def _lacked(self, job: JobReplica, step: int, have: bytes, pull: Pull, now: float) -> Copy | None:
        table, sums = job.table, pull.draw_sums.get(job.key, b"")
        adopted, begun, rollout = pull.adopted.get(job.key, (table.draws.adopted, 0, 0))
        if job.step < step + (not have) and table.draws.adopted <= adopted:
            return None
        have = agreeing(table, have, pull.hints.get(job.key, b"")) if have and job.step == step else b""
        wanted = table.seen() > from_bitmap(have, table.shards)
        start = table.shards + rollout if rollout and begun == table.draws.adopted else 0
        end = table.cut_for_draws(start, next_slice(wanted, start, table.row_bytes()), sums)
        return job.copy(self._state.names, now, but=have, their_sums=sums, part=slice(start, end or None))

    def on_claimed(self, keys: Iterable[int]) -> None:
        """Their leader waits until a quorum agrees, so the next pull may go at once."""
        for key in self._pulled_until.keys() & keys:
            del self._pulled_until[key]

    def on_copy(self, sender: str, copy: Copy, now: float) -> None:
        """A pull is answered with one slice, so a full one that brought new reports calls for the next."""
        held = self._count(copy.key)
        self._replica.on_copy(copy, now)
        if copy.key in self._state.jobs:
            self._copied_at[copy.key] = now
        is_full = 2 * copy.reports.size_bytes > values.SLICE_BYTES  # its size is an estimate
        if is_full and self._count(copy.key) > held and copy.key in self._pulled_until:
            del self._pulled_until[copy.key]
            self._pull({copy.key: (sender,)}, now, with_rows=True)

    def _count(self, key: int) -> int:
        job = self._state.jobs.get(key)
        return job.table.count + job.table.draws.changes if job and job.entry else 0
