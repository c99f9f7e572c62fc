"""What a team can read of a job: its progress, provisional figures, and what became of a shard."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from clippool.dispatch.port import FleetView
from clippool.model.backlog import Backlog
from clippool.model.coverage import are_short, metric_coverages
from clippool.model.errors import Conflict, Expired, NotFound
from clippool.model.job import Job, Progress
from clippool.model.rollouts import Layout
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec, key_of
from clippool.model.spending import total_of
from clippool.model.views import DoubtedWorkers, Explanation, Wanted
from clippool.protocol.job import costs
from clippool.protocol.job.failures import untimed
from clippool.protocol.job.job import counts_of, headline_column
from clippool.protocol.job.notes import add_up
from clippool.protocol.job.outcome import redone, running
from clippool.protocol.messages import JobState
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.fold import folded, late_as_reports
from clippool.protocol.reports.reruns import Failed, failed_before, have_failed
from clippool.protocol.reports.singles import are_complete, are_partial, seen_in, tally
from clippool.protocol.reports.sources import sources_in
from clippool.protocol.reports.values import Closed, Entry
from clippool.protocol.timing import TICK_S
from clippool.reducer.jobs import MAX_INLINE_FOLD_BYTES, check_shard, owner_of
from clippool.reducer.late import LateLost
from clippool.reducer.looking import failed_in, reports_in
from clippool.reducer.process import Reducer
from clippool.server import explaining
from clippool.server.look_times import Cursor, LookTimes, guess_longest_s
from clippool.server.peeking import Peeks, with_deadline
from clippool.server.wanted import Delays, Loop, are_redone, wanted
from clippool.stopping import looks_of

MAX_INLINE_SHARDS = 100_000  # of a job whose progress is worked out on the event loop
MAX_INLINE_FAILURES = 2_000

NO_FLEET = FleetView()


class JobReader:
    def __init__(
        self,
        reducer: Reducer,
        fleet: Callable[[str, Spec, int | None], Awaitable[FleetView]],
        backlog: Callable[[str, str], Awaitable[Backlog | None]] | None = None,
    ) -> None:
        self._jobs, self._offload, self._fleet = reducer.jobs, reducer.ports.offload, fleet
        self._clock, self._times = reducer.ports.clock, LookTimes()
        self._doubts, self._rollouts = reducer.state.doubts, reducer.rollouts
        self._rulings = reducer.replica.rulings
        self.peek = Peeks(reducer, backlog).get

    async def read(self, job_id: str, wait_s: float = 0) -> Job | Closed:
        found = (await self._jobs.wait(job_id, wait_s) if wait_s else None) or await self._jobs.find(job_id)
        if isinstance(found, Closed):
            return found
        fleet = await self._fleet(job_id, found.spec, None) if found.spec.task else NO_FLEET
        answer = await self._jobs.look(key_of(job_id), "progress")
        if isinstance(answer, Closed):
            self._jobs.check_not_deleted(answer)
            return answer
        if not answer[0].step:
            raise NotFound(f"no job has the id {job_id}")
        work = partial(with_progress, found, answer, fleet)
        cells = max(8 * len(one.seen) - 7 for one in answer)
        is_large = cells > MAX_INLINE_SHARDS or len(answer[0].note.failures) > MAX_INLINE_FAILURES
        return await self._offload(work) if is_large else work()

    async def closed(self, job_id: str) -> Closed:
        """Raises if the job is still running."""
        found = await self._jobs.find(job_id)
        closed = found if isinstance(found, Closed) else await self._jobs.look(key_of(job_id), "count")
        if not isinstance(closed, Closed):
            raise Conflict(f"job {job_id} is still running; its counted reports are fixed when it closes")
        self._jobs.check_not_deleted(closed)
        return closed

    async def with_reports(self, job_id: str) -> Closed:
        """The closed job. Raises if its counted reports have expired."""
        self._jobs.check_kept(closed := await self.closed(job_id))
        return closed

    async def wanted(self, job_id: str, loop: Loop, limit: int, team: str | None = None) -> Wanted:
        spec = (found := await self._jobs.find(job_id)).spec
        answer = await self._jobs.look(key_of(job_id), "reports" if spec.stop else "progress")
        if isinstance(answer, Closed) or isinstance(found, Closed):
            return Wanted(done=True)
        reports, now = reports_in(answer), self._clock.now()
        count = len(reports.array) + reports.draws.count
        quiet_s = min(one.quiet_s for one in answer)
        cursor = Cursor(job_id, loop.start, loop.generation)
        guess_s = guess_longest_s(
            age_s := max(one.age_s for one in answer), with_deadline(spec, answer).deadline_s
        )
        is_overdue = bool(spec.stop) and self._times.is_overdue(cursor, count, quiet_s, now, guess_s)
        delays = Delays(quiet_s, is_overdue, is_overdue and self._times.is_rerun_overdue(cursor, age_s, now))
        doubted = self._doubts.in_job(found.owner, sources_in(reports), found.doubted)
        facts = delays, _failed_before(found, answer), doubted
        listed = await self._offload(
            costs.pooling_work(
                spec, costs.weight_of(spec, reports), wanted, spec, answer, loop, limit, *facts
            )
        )
        if spec.stop:
            to = Loop.at(listed.next, listed.generation)
            self._times.move(
                cursor, Cursor(job_id, to.start, to.generation), looks_of(spec), self._clock.now()
            )
        if (
            listed.failed_by != loop.failed_by
        ):  # so that a retry fails later than that by every reducer's clock
            await asyncio.sleep(TICK_S)
        return (
            replace(listed, avoid=sorted(self._doubts.avoided(found.owner, team)))
            if listed.shards
            else listed
        )

    async def doubted(self, job_id: str, team: str | None) -> DoubtedWorkers:
        """Those that the record doubts today, and those that are banned or convicted."""
        owner = owner_of(await self._jobs.find(job_id))
        barred = self._rulings.barred_from(owner or team).names
        in_record = self._doubts.in_job(owner) | self._doubts.in_job(owner or team)
        return DoubtedWorkers(sorted(in_record.union(barred)))

    async def explain(self, job_id: str, shard: int) -> Explanation:
        spec = (found := await self._jobs.find(job_id)).spec
        check_shard(spec, shard)
        answer = await self._jobs.look(key_of(job_id), "reports", shard)
        if isinstance(answer, Closed):
            result = (job := await self._jobs.decoded(answer)).result
            was_sealed = result and (shard in result.counted or shard in result.unused)
            try:
                read = self._rollouts.reports_with if was_sealed else self._jobs.late
                reports = await read(answer, shard)
            except LateLost:
                raise
            except Expired:
                reports = None
            reports = reports and late_as_reports(spec, reports)
            return explaining.explain_closed(job, shard, reports, Outdated(answer.outdated), answer.failed)
        failures = list(map(untimed, add_up([one.note for one in answer]).failures))
        facts = failures, redone(answer[0].redos), _failed_before(found, answer)

        def work() -> Explanation:
            report = folded(spec, reports_in(answer), only_complete=True)
            return explaining.explain_open(job_id, spec, shard, report, *facts)

        is_large = any(one.reports and one.reports.size_bytes > MAX_INLINE_FOLD_BYTES for one in answer)
        explanation = await self._offload(work) if is_large else work()
        running = (await self._fleet(job_id, spec, shard)).running if spec.task else []
        return replace(explanation, running=running)


def _failed_before(found: Entry | Closed, states: list[JobState]) -> Failed:
    return found.failed if isinstance(found, Closed) else failed_in(found, states)


def with_progress(entry: Entry, states: list[JobState], fleet: FleetView = NO_FLEET) -> Job:
    """The running job, from the `states` of a quorum of its replicas, or from none if it is new."""
    spec, counted, short, void, begun = entry.spec, ShardSet(), ShardSet(), ShardSet(), ShardSet()
    ended = counted  # with the shards that have all of their rollouts, and no score
    redos = redone(states[0].redos) if states else []
    note, first = add_up([one.note for one in states]), headline_column(spec)
    lost = [0.0] * (len(spec.metric_names) or 1)  # by metric: the share of the job that `short` lacks
    if states:
        seen, stored = (
            seen_in(layout := Layout.of(spec), [one.seen for one in states]),
            reports_in(states).array,
        )
        complete, rows = are_complete(layout, seen), stored[stored["shard"] < spec.shards]
        counted = ended = ShardSet.of_sorted(complete.nonzero()[0])
        if redos:
            void = ShardSet.of_sorted((are_redone(spec, redos) & ~complete).nonzero()[0])
        if len(rows := rows[are_short(*counts_of(spec, rows))]):
            short = ShardSet.of_sorted(rows["shard"])
            scored = metric_coverages(*counts_of(spec, rows), spec.shards, first)
            lost = [len(rows) / spec.shards - share for share in scored]
        if len(seen) > spec.shards:
            shards, n, unscored = tally(spec, seen, stored, first)
            singly = int(np.count_nonzero(complete & ~seen[: spec.shards])) / spec.shards
            scored = metric_coverages(n, unscored, spec.shards, first)
            lost = [whole + singly - share for whole, share in zip(lost, scored, strict=True)]
            is_short = complete & ~seen[: spec.shards]
            is_short[shards[~are_short(n, unscored)]], is_short[rows["shard"]] = False, True
            has_score = seen[: spec.shards].copy()
            has_score[shards] = True
            short, begun, counted = (
                ShardSet.of_sorted(one.nonzero()[0])
                for one in (
                    is_short,
                    are_partial(layout, seen) | (complete & ~has_score),
                    complete & has_score,
                )
            )
    count, failed = len(ended), failed_before(entry, note) or entry.failed
    shares = [count / spec.shards - share for share in lost]
    errors = [one.errors for one in states if one.errors]
    done = counted if spec.task else ended  # a task's shard with no score at all has failed
    progress = Progress(
        coverage=len(counted) / spec.shards,
        counted=counted,
        missing=counted.complement(spec.shards),
        map_ended=note.map_ended,
        failures=[untimed(failure) for failure in note.failures if failure.shard not in done],
        slow_workers=fleet.slow_workers,
        workers=fleet.workers,
        rollout_coverage=shares[first],
        short=short,
        generation=len(redos),
        metric_coverage=dict(zip(spec.metric_names, shares, strict=False)),
        void=void,
        partial=begun,
        deadline_s=note.deadline_s or UNSET,
        spent=total_of(note.spent) or UNSET,
        errors=max(errors, key=lambda one: (one.draws, one.scores)) if errors else UNSET,
        ever_failed=ShardSet.of_sorted(have_failed(failed, spec.shards).nonzero()[0])
        if failed
        else ShardSet(),
        waiting_for=max((one.job_error for one in states), default="")
        or (fleet.waiting_for and f"It waits for {fleet.waiting_for}.")
        or explaining.waiting_for(spec, count, shares, note.map_ended, fleet.workers),
    )
    return replace(running(entry), progress=progress)
