"""What a team can do with a job, from any reducer."""

import asyncio
import hashlib
import itertools
from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from functools import partial
from itertools import chain, takewhile
from typing import cast

from msgspec.structs import replace

from clippool.analysis.baselines import check_same_tasks
from clippool.model import limits
from clippool.model.amendments import JobPlace, check_labels
from clippool.model.cluster import Tuning
from clippool.model.errors import (
    Conflict,
    Deleted,
    Expired,
    Invalid,
    NotFound,
    Overloaded,
    OverQuota,
    Unavailable,
)
from clippool.model.job import Failure, Job
from clippool.model.note import Note, RedoRequest, keep_end
from clippool.model.presence import PRESENT, Presence
from clippool.model.provenance import PROVENANCE_FORMAT
from clippool.model.ranges import Ranges, shard_set
from clippool.model.result import Redone
from clippool.model.rollouts import Layout
from clippool.model.spec import FORMAT, Spec, StoredSpec, check_job_id, key_of
from clippool.model.submission import Submission, check_goal, check_rollout_rules
from clippool.model.takeover import adds_rollouts, spec_taking_over
from clippool.protocol.admission.door import Door
from clippool.protocol.admission.pacing import check_fits
from clippool.protocol.consensus.inheriting import as_proved
from clippool.protocol.consensus.state import State
from clippool.protocol.consensus.taking_over import TakenOver, losses_left_out, taken_over, with_all_taken
from clippool.protocol.ingest.validation import out_of_range
from clippool.protocol.job.closing import check_expected
from clippool.protocol.job.costs import Heavy
from clippool.protocol.job.notes import last_asked_ms
from clippool.protocol.job.older_losses import with_older_losses
from clippool.protocol.job.outcome import folded_at_close, redone, task_code_of
from clippool.protocol.job.verdicts import kept_out_among
from clippool.protocol.messages import (
    AddNote,
    Busy,
    Decide,
    Detail,
    Fenced,
    Fetch,
    Fetched,
    JobState,
    ReadJob,
    Submit,
    encode,
)
from clippool.protocol.placement.partitions import OLDEST_PEER_FORMAT
from clippool.protocol.register import Proposal
from clippool.protocol.reports import values
from clippool.protocol.reports.draws.sent import with_sent_packed
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.joining import Joiner
from clippool.protocol.reports.late_failures import apart
from clippool.protocol.reports.redone import fields_of
from clippool.protocol.reports.reruns import FailedShards
from clippool.protocol.reports.singles import has_singles
from clippool.protocol.reports.sources import for_pooling, sources_in, workers_in
from clippool.protocol.reports.values import NO_REPORTS, SLICE_BYTES, Closed, Entry, Reports, Unreadable
from clippool.protocol.timing import (
    CALL_TIMEOUT_S,
    FAILURE_TIMEOUT_S,
    RETRY_S,
    TAKEOVER_S,
    TRANSFER_S_PER_BYTE,
    TRANSFER_S_PER_SHARD,
    backoff_s,
)
from clippool.record.doubts import NOBODY
from clippool.reducer.copies import Copies
from clippool.reducer.deletions import Deletions
from clippool.reducer.late import LateReads
from clippool.reducer.lines import Lines
from clippool.reducer.looking import look
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports
from clippool.reducer.quorum import Call, Quorum
from clippool.reducer.refusals import Refusals, Witnesses
from clippool.reducer.report_rules import EntryCache, ReportRules
from clippool.reducer.resuming import Resumed
from clippool.reducer.sharing import SharedReads
from clippool.reducer.tasks import resolve, within
from clippool.stopping import (
    Scores,
    check_baseline,
    earlier_results,
    hold_the_same_scores,
    with_baseline,
    with_baseline_of,
)

MAX_OFFERS = 4
MAX_INLINE_FOLD_BYTES = 2**17
_ITEM_BYTES = 8  # of a range's end, as JSON. A long name takes no longer to decode


class _Fenced(Unavailable):
    def __init__(self, refused_ms: int, is_in_doubt: bool) -> None:
        super().__init__("a submit of this id was refused meanwhile", 0)
        self.refused_ms, self.is_in_doubt = refused_ms, is_in_doubt


def check_shard(spec: Spec, shard: int) -> None:
    if not 0 <= shard < spec.shards:
        raise Invalid(out_of_range(spec, shard))


def id_of(job: Entry | Closed) -> str:
    return job.summary.id if isinstance(job, Closed) else job.id


def owner_of(job: Entry | Closed) -> str | None:
    return job.summary.owner if isinstance(job, Closed) else job.owner


def place_of(job: Entry | Closed) -> JobPlace:
    return job.accepted_ms, key_of(id_of(job))


def _deleted(job_id: str) -> Deleted:
    return Deleted(f"job {job_id} was deleted, and its id cannot be used again")


def format_of(job: Entry | Closed) -> int:
    """Of the release that accepted it."""
    return job.format if isinstance(job, Closed) else job.stored.format


def _transfer_s(spec: Spec) -> float:
    return (spec.shards + Layout.of(spec).rollouts) * TRANSFER_S_PER_SHARD


def _from_backup(closed: Closed, reports: Reports | None) -> tuple[int, Proposal]:
    return closed.key, Proposal(closed, reports or Reports())


class Jobs:
    def __init__(
        self,
        state: State,
        quorum: Quorum,
        late: LateReads,
        maps: Maps,
        peers: Peers,
        ports: Ports,
        tuning: Tuning,
    ) -> None:
        self._state, self._quorum, self._maps, self._peers, self._tuning = state, quorum, maps, peers, tuning
        self._clock, self._random, self._offload = ports.clock, ports.random, ports.offload
        self._entries = EntryCache(self._epoch)  # of other partitions
        self.rules = ReportRules(EntryCache(self._epoch), self.known, self.with_key)
        self._redo_polls = SharedReads[Closed | list[JobState]]()
        self.amendments, self.deletions = state.amendments, Deletions(state, quorum, peers, ports)
        self.deletions.on_deleted = self._entries.forget
        self._decodings: dict[bytes, asyncio.Task[Job]] = {}
        self._decoding_turn = asyncio.Lock()
        self._late, self._refusals = late, Refusals(ports.clock)
        self.door, self.lines, self.copies = Door(), Lines(ports.clock.now), Copies(state, peers)
        peers.on_heartbeat = self._refusals.hear

    # Finding

    async def find(self, job_id: str) -> Entry | Closed:
        """The job's result, or else its `Entry`. An `Entry` does not prove that the job is still open."""
        try:
            found = await self.find_even_deleted(job_id)
        except NotFound:  # a backup may have the deletion and not the tombstone
            if key_of(job_id) in self.amendments.deleted:
                raise _deleted(job_id) from None
            raise
        self.check_not_deleted(found)
        return found

    async def find_even_deleted(self, job_id: str) -> Entry | Closed:
        if not (found := await self.with_key(key_of(check_job_id(job_id)))) or id_of(found) != job_id:
            raise NotFound(f"no job has the id {job_id}")
        return found

    def check_not_deleted(self, job: Entry | Closed) -> None:
        if self.amendments.is_deleted(key_of(job_id := id_of(job)), job):
            raise _deleted(job_id)

    async def _confirm_not_deleted(self, job: Entry | Closed) -> None:
        if isinstance(job, Closed):
            await self.deletions.learn_about([job.key])
        self.check_not_deleted(job)

    async def learn_if_deleted(self, job_ids: Sequence[str]) -> None:
        """Call it once for each request that names jobs. `find` then knows of every earlier deletion."""
        if not self.deletions.are_current():
            found = [await self.with_key(key_of(check_job_id(one))) for one in job_ids]
            await self.deletions.learn_about(one.key for one in found if isinstance(one, Closed))

    async def check_may_show(self, job: Entry | Closed, *, only_result: bool = False) -> None:
        """Call it once an answer about the job is ready. A bare result needs no lease on deletions."""
        is_sure = await self.deletions.learn_about([key_of(id_of(job))])
        self.check_not_deleted(job)
        if not (is_sure or (only_result and job.spec.params is None and not job.spec.labels)):
            raise Unavailable(
                f"this node cannot confirm with the others that job {id_of(job)} is not deleted"
            )

    async def with_key(self, key: int) -> Entry | Closed | None:
        return self.known(key) or await self._look_up(key)

    def known(self, key: int) -> Entry | Closed | None:
        """The job, if this reducer has it at hand."""
        if job := self._state.jobs.get(key):
            return job.entry
        with suppress(Unreadable):
            if (
                self._peers.name in self._quorum.placement(key).reducers
                and self.amendments.are_read
                and (closed := self._state.closed(key))
            ):
                return closed
        return self._entries.get(key)

    def _epoch(self, key: int) -> int:
        return self._maps.current.epoch(self._quorum.placement(key))

    def _remember(self, key: int, found: Entry | Closed | None) -> None:
        if isinstance(found, Entry) and key not in self._state.jobs:
            self._entries.put(key, found)
        else:
            self._entries.forget(key)

    async def _look_up(self, key: int) -> Entry | Closed | None:
        answer = await self._quorum.ask(
            key,
            lambda version: ReadJob(version, key, "entry"),
            lambda one: not one.step,
        )
        found = answer if isinstance(answer, Closed) else answer[0].entry
        self._remember(key, found)
        return found

    async def look(self, key: int, detail: Detail, shard: int | None = None) -> Closed | list[JobState]:
        """The job's result, or the states of a quorum of replicas that are at the same step."""
        return await look(self._quorum, key, detail, shard)

    async def decoded(self, closed: Closed) -> Job:
        """A result of very many items is decoded in a process, since that holds the GIL throughout.

        One runs at a time, for all the calls that wait for it, so that other jobs' work gets its threads.
        """
        if closed.body.count(b",") * _ITEM_BYTES <= values.SLICE_BYTES:
            return closed.job
        if not (decoding := self._decodings.get(closed.body)):
            decoding = self._decodings[closed.body] = asyncio.create_task(self._decode_in_turn(closed))
        return await asyncio.shield(decoding)

    async def _decode_in_turn(self, closed: Closed) -> Job:
        try:
            async with self._decoding_turn:
                job: Job = await self._offload(Heavy(getattr, closed, "job"))
                return job
        finally:
            del self._decodings[closed.body]

    async def wait(self, job_id: str, wait_s: float) -> Closed | None:
        found = await self.find(job_id)
        return found if isinstance(found, Closed) else await self._quorum.wait_closed(key_of(job_id), wait_s)

    # Submitting

    async def submit(
        self,
        job_id: str,
        asked: Submission,
        owner: str | None = None,
        nonce: int | None = None,
        presence: Presence = PRESENT,
        *,
        is_first: bool = False,
        room_for: Callable[[int, int], AbstractAsyncContextManager[None]] | None = None,
    ) -> tuple[bool, Entry | Closed]:
        """Whether this call or one with the same nonce created the job, and the job as `find` gives it.

        If it `is_first`, its client has no unanswered try before it, so a refusal need rule out no other.
        """
        key, nonce = key_of(check_job_id(job_id)), nonce or self._random.getrandbits(63)
        if key in self.amendments.deleted:
            await self.find(job_id)
        if not (found := self.known(key)):
            if (job := self._state.jobs.get(key)) and job.carried_bytes > SLICE_BYTES:
                raise Unavailable(
                    f"job {job_id} is still taking over its reports", 1
                )  # do not send them again
            # No refusal over quota is stored, so only the caller knows if another try got one.
            presence, source = presence.thoroughly() if room_for else presence, asked.spec.from_job
            task = None if source else asked.spec.task  # taking a job over is slow, whatever the queues
            try:
                with self.copies.making(source) if source else nullcontext():
                    async with self.lines.turn(owner, task, is_first=is_first) if task else nullcontext():
                        proposal = await self._proposal(job_id, asked, owner, nonce)
                        entry = cast(Entry, proposal.value)
                        async with room_for(key, entry.spec.shards) if room_for else nullcontext():
                            found = await self._offer(key, proposal, presence, is_first)
            except (Expired, Invalid, OverQuota):  # a repeat of an existing job must not be refused
                if not (found := await self._look_up(key)):
                    raise
            self._remember(key, found)
        await self._confirm_not_deleted(found)
        if found.nonce != nonce:
            if id_of(found) != job_id:
                raise Conflict(
                    f"job id {job_id} has the same 64-bit hash as job {id_of(found)}; choose another id"
                )
            asked.check_same(job_id, found.spec, format_of(found))
        return found.nonce == nonce, found

    async def restore(self, closed: Closed, reports: Reports | None) -> Entry | Closed:
        """Add a closed job from a backup, unless its id is taken. Returns the job that has the id."""
        return await self._decide_first(*_from_backup(closed, reports))

    async def restore_all(self, jobs: Sequence[tuple[Closed, Reports | None]]) -> list[Entry | Closed]:
        found = await self._decide_own([_from_backup(*job) for job in jobs])
        rest = [at for at in range(len(jobs)) if at not in found]
        found |= zip(rest, await asyncio.gather(*(self.restore(*jobs[at]) for at in rest)), strict=True)
        return [found[at] for at in range(len(jobs))]

    async def _decide_own(self, jobs: Sequence[tuple[int, Proposal]]) -> dict[int, Entry | Closed]:
        """One try at those of which this is the first replica, with one wait for all. Gives them by place."""
        answers, ended = dict[int, object](), asyncio.get_running_loop().create_future()

        def is_own(key: int) -> bool:
            reducers = self._quorum.placement(key).reducers
            return reducers[0] == self._peers.name and all(map(self._peers.is_live, reducers))

        def take(at: int, answer: object) -> None:
            answers[at] = answer.value if isinstance(answer, Decide) else None
            if len(answers) == len(own):
                resolve(ended)

        if own := [at for at, (key, _) in enumerate(jobs) if is_own(key)]:
            for at in own:
                self._peers.ask(
                    self._peers.name, Submit(self._maps.current.version, *jobs[at]), partial(take, at)
                )
            await within(TAKEOVER_S, ended)
        return {at: value for at, value in answers.items() if isinstance(value, Entry | Closed)}

    async def _proposal(self, job_id: str, asked: Submission, owner: str | None, nonce: int) -> Proposal:
        spec, taken, task_code, doubted = (
            await self._take_over(asked) if asked.spec.from_job else (asked.spec, TakenOver(), {}, NOBODY)
        )
        if spec.seed is None:
            spec = replace(spec, seed=self._random.getrandbits(53))
        check_goal(spec)
        check_rollout_rules(spec)
        failed, is_untracked = FailedShards(), False
        old = None
        if spec.from_job:
            old = await self.decoded(closed := await self._closed(spec.from_job, "from_job"))
            spec = replace(spec, earlier_results=earlier_results(spec, old))
            failed.merge(taken.failed)
            doubted = taken.workers & doubted.union(old.result.doubted_workers if old.result else ())
            if old.result and closed.format < PROVENANCE_FORMAT:
                # It kept no record of starts, so its scheduler may have begun any shard that it lacks.
                failed.add(
                    old.result.missing if old.spec.task else (one.shard for one in old.result.failures)
                )
            was_untracked = closed.format < PROVENANCE_FORMAT or (old.result and old.result.untracked_draws)
            is_untracked = bool(was_untracked and taken.shards)
        check_labels(spec.labels or {}, (old and old.spec.labels) or {})
        if spec.stop and spec.stop.baseline:
            carried = await self._offload(partial(with_baseline_of, spec, old.spec)) if old else None
            try:
                spec = await self._with_baseline(spec, spec.stop.baseline, owner, carried)
            except (Invalid, Expired):
                if not carried:
                    raise
                spec = carried
        # While older nodes remain, the job takes only the reports that they can pool too.
        stored = StoredSpec.of(spec, min(FORMAT, max(self._maps.current.known_format, OLDEST_PEER_FORMAT)))
        check_fits(stored, self._tuning)
        count, now_ms = int(taken.shards), self._clock.wall_ns() // 10**6
        entry = Entry(
            job_id,
            stored,
            now_ms,
            nonce,
            owner,
            taken.digest,
            task_code,
            count,
        )
        if spec.from_job:
            entry = replace(
                entry,
                failed=failed.packed,
                doubted=tuple(sorted(doubted)),
                untracked_draws=is_untracked,
            )
        if old and old.result:
            entry = replace(entry, unvouched=sorted(taken.workers.intersection(old.result.unvouched_workers)))
        if old and old.result and old.result.task_versions:
            entry = replace(entry, versions=sorted(task_code))
        if old and old.result and old.result.spent:
            entry = replace(entry, spent=old.result.spent, unmetered_draws=old.result.unmetered_draws or 0)
        if taken.has_outdated:
            entry = replace(entry, has_outdated=True)
        if taken.shards != count:
            entry = replace(entry, arrived=taken.shards)
        return Proposal(entry, taken.reports, list(taken.packed))

    async def _closed(self, job_id: str, field: str) -> Closed:
        found = await self.look(key_of(job_id), "count")
        if not isinstance(found, Closed):
            why = "is still running; wait for it or cancel it" if found[0].step else "does not exist"
            raise Invalid(f"{field}: job {job_id} {why}")
        await self._confirm_not_deleted(found)
        return found

    async def _with_baseline(self, spec: Spec, job_id: str, owner: str | None, carried: Spec | None) -> Spec:
        """`carried` has its `from_job`'s reading. That stands if the id has since gone to another job."""
        closed = await self._closed(job_id, "stop.baseline")
        check_baseline(spec, baseline := closed.job)
        await self._offload(partial(check_same_tasks, spec, job_id, baseline.spec))
        doubted = self._state.doubts.in_job(baseline.owner, sources_in(reports := await self.counted(closed)))
        doubted |= self._state.rulings.barred_from(baseline.owner or owner).names
        rows, _, provenance = await self._offload(partial(for_pooling, baseline.spec, reports, closed.failed))
        scores = Scores.of_rows(baseline.spec, rows, provenance)
        if carried:
            again = await self._offload(partial(with_baseline, carried, baseline, scores, NOBODY))
            if not await self._offload(partial(hold_the_same_scores, carried, again)):
                return carried
        return await self._offload(partial(with_baseline, spec, baseline, scores, doubted))

    async def _take_over(
        self, asked: Submission
    ) -> tuple[Spec, TakenOver, dict[str, list[str]], frozenset[str]]:
        """The new spec, its reports, their task's code, and the workers now in doubt for the old job."""
        old_id = asked.spec.from_job or ""
        old = await self.look(key_of(old_id), "count")
        if not isinstance(old, Closed):
            why = "is still running; cancel it first" if old[0].step else "does not exist"
            raise Invalid(f"from_job: job {old_id} {why}")
        await self._confirm_not_deleted(old)
        stored, (late, failed_late) = await self.stored(old), await self._with_failures(old)
        self.check_not_deleted(old)  # or its late reports may have been erased meanwhile

        def take() -> tuple[Spec, TakenOver, dict[str, list[str]]]:
            counted = replace(with_sent_packed(Layout.of(old.spec), stored), stamps=b"")
            on_offer = workers_in(counted) | workers_in(late) if asked.spec.without_workers else set()
            spec = spec_taking_over(asked, old.spec, on_offer, old.format)
            tops_up = adds_rollouts(spec, old.spec, [counted.array, late.array])
            spec = as_proved(replace(spec, top_ups=old.spec.top_ups + tops_up), counted.draws)
            (failed := FailedShards()).merge(old.failed)
            failed.add(failed_late)
            without = kept_out_among(counted, old) | kept_out_among(late, old) if old.spec.task else set()
            taking = replace(spec, without_workers=sorted(without.union(spec.without_workers or ())) or None)
            listed, unknown = with_older_losses(old, counted)
            rows = (resumed := Resumed(taking, old)).rows(listed), resumed.rows(late)
            failed.add([*unknown, *losses_left_out(taking, old.spec, rows[0])])
            taking, taken = with_all_taken(
                taking,
                old.spec,
                lambda one: taken_over(one, *rows, Outdated(old.outdated), old.spec, failed.packed),
                self._maps.current.known_format,
            )
            spec = replace(spec, rows_per_shard=taking.rows_per_shard)
            taken = taken._replace(failed=failed.packed if taken.failed is None else taken.failed)
            return spec, taken, task_code_of(old, taken.workers)

        return *await self._offload(take), self._state.doubts.in_job(old.summary.owner, sources_in(stored))

    async def _offer(
        self, key: int, proposal: Proposal, presence: Presence, is_first: bool
    ) -> Entry | Closed:
        """Stamp the proposal while its caller waits, and again whenever a refusal of its id is later."""
        entry = cast(Entry, proposal.value)
        if is_first and self.door.is_in_use(now := self._clock.now()):
            replicas = self._quorum.in_turn(key)
            needed = self._peers.name, *replicas[: self._quorum.placement(key).quorum]
            lag_s = max(map(self._peers.lag_s, needed))
            if busy := self.door.refusal(replicas[0], entry, now, lag_s):
                raise Overloaded(busy.detail, busy.retry_after_s)
        await self._refusals.gather(self._peers.lag_s(self._peers.name))
        stamp_ms, is_in_doubt = self._peers.clock.ms(), False
        is_suspect = self._refusals.may_have_overtaken(stamp_ms)
        for offers in range(MAX_OFFERS):
            await presence.confirm(is_thorough=is_suspect)
            entry = replace(entry, asked_ms=stamp_ms)
            try:
                stamped = replace(proposal, value=entry)
                return await self._decide_first(key, stamped, is_in_doubt, offers > 0, is_first)
            except _Fenced as fenced:
                stamp_ms, is_suspect = max(self._peers.clock.ms(), fenced.refused_ms), True
                is_in_doubt |= fenced.is_in_doubt
        raise Unavailable("other submits of this id are being refused", 0)

    def _witnesses(self, key: int, stamp_ms: int) -> Witnesses:
        self._quorum.placement(key)  # raises until there is a map
        return Witnesses(self._peers, self._refusals, self._maps.current, key, stamp_ms)

    async def _decide_first(
        self,
        key: int,
        proposal: Proposal,
        is_in_doubt: bool = False,
        is_renewed: bool = False,
        is_first: bool = False,
    ) -> Entry | Closed:
        stamp_ms = proposal.value.stamp_ms if isinstance(proposal.value, Entry) else 0
        witnesses = self._witnesses(key, stamp_ms)
        now = self._clock.now()
        untold = self.door.take_untold(self._quorum.in_turn(key)[0], now) if self.door.has_untold else 0
        call = Call(
            self._quorum,
            key,
            lambda version: Submit(version, key, proposal, is_in_doubt, untold),
            in_turn=True,
            size_s=proposal.carried_bytes * TRANSFER_S_PER_BYTE,
            is_patient=self._refusals.are_likely,
        )
        # Asking ahead fences the id, so two copies that did it at each renewal would fence each other off.
        if self._refusals.are_likely and not (is_in_doubt or is_renewed or is_first):
            witnesses.ask_beside(call)
        answers = [first := await call.answer()]
        if isinstance(first, Fenced):
            raise _Fenced(first.refused_ms, is_in_doubt or call.may_have_acted or bool(call.poll.awaited))
        if isinstance(first, Busy):  # 429 promises that no job was made, so every replica asked must refuse
            self._refusals.note()
            if isinstance(entry := proposal.value, Entry):
                self.door.note(self._quorum.in_turn(key)[0], entry, first, self._clock.now())
            async for answer in call.poll:
                answers.append(answer)
                if isinstance(answer, Decide):
                    break
        if isinstance(last := answers[-1], Decide) and isinstance(last.value, Entry | Closed):
            return last.value
        if is_in_doubt or call.poll.awaited:
            raise Unavailable(first.detail, first.retry_after_s)
        if not call.may_have_acted and None not in answers:
            if is_first or await witnesses.confirm_beside(call):
                raise Overloaded(first.detail, first.retry_after_s)
            if found := await self._refuse(key, stamp_ms, first, call.silence_s):
                return found
        return await self._decide_first(key, proposal, is_in_doubt=True)  # it cannot be refused now

    async def _refuse(self, key: int, stamp_ms: int, why: Busy, silence_s: float) -> Entry | Closed | None:
        """Raises, unless the job exists, or with None, another submit of it is under way."""
        give_up_at = self._clock.now() + CALL_TIMEOUT_S
        for tries in itertools.count(1):
            witnesses = self._witnesses(key, stamp_ms)
            if await witnesses.confirm_with_all(tries * silence_s):
                raise Overloaded(why.detail, why.retry_after_s)
            if witnesses.know_a_submit:
                return None
            if witnesses.know_the_job or witnesses.are_too_few or self._clock.now() > give_up_at:
                break
            await asyncio.sleep(backoff_s(tries))
        if not (found := await self._look_up(key)):
            raise Unavailable(f"{why.detail}, and too few replicas answer to rule out an earlier submit", 1)
        return found

    # Notes

    async def note(self, key: int, note: Note, generation: int = 0) -> Closed | None:
        """Returns once a quorum has it, or the job is closed."""
        answer = await self._add(key, note, generation)
        return answer if isinstance(answer, Closed) else None

    async def _add(self, key: int, note: Note, generation: int) -> Closed | int:
        """Returns the job's generation. Since every message names one, no copy can act after a redo."""
        named = replace(note, generation=generation)
        answer = await self._quorum.ask(key, lambda version: AddNote(version, key, named, True))
        return answer if isinstance(answer, Closed) else int(max(one.generation for one in answer))

    async def _note_in(
        self, key: int, note: Note, generation: int | None, presence: Presence
    ) -> Closed | int | None:
        """Returns the job if it has closed, or its generation if that is past the one that a client named."""
        named = generation or 0
        if generation != 0:
            if isinstance(states := await self.look(key, "count"), Closed):
                return states
            present = len(redone(states[0].redos))
            if (named := present if generation is None else generation) > present:
                raise Invalid(f"generation is {generation}, and the job's is only {present}")
        await presence.confirm(is_thorough=generation is None)
        found = await self._add(key, note, named)
        return found if isinstance(found, Closed) or (generation is not None and found > generation) else None

    async def generation_at(self, job_id: str, at_ms: int) -> int:
        """How many redos the job had at that Unix time, or 0 if it has closed."""
        if isinstance(states := await self.look(key_of(job_id), "count"), Closed):
            return 0
        shared_ms = at_ms + self._peers.clock.ms() - self._clock.wall_ns() // 10**6
        return len(redone(list(takewhile(lambda redo: redo.asked_ms < shared_ms, states[0].redos))))

    async def end_map(
        self,
        job_id: str,
        expect: int | Ranges | None = None,
        generation: int | None = None,
        presence: Presence = PRESENT,
    ) -> int | None:
        found = await self.find(job_id)
        check_expected(expect, found.spec.shards)
        if isinstance(found, Closed):
            return None
        later = await self._note_in(key_of(job_id), Note(map_ended=True, expect=expect), generation, presence)
        return None if isinstance(later, Closed) else later

    async def record_failure(
        self,
        job_id: str,
        failure: Failure,
        generation: int | None = None,
        *,
        dry_run: bool = False,
        presence: Presence = PRESENT,
    ) -> Closed | int | None:
        check_shard((await self.find(job_id)).spec, failure.shard)
        if not 0 <= failure.attempt <= limits.MAX_ATTEMPT:
            raise Invalid(f"attempt must be from 0 to {limits.MAX_ATTEMPT}, not {failure.attempt}")
        failure = replace(
            failure, error=keep_end(failure.error), worker=failure.worker[: limits.MAX_WORKER_CHARS]
        )
        if dry_run:
            return await self._note_in(key_of(job_id), Note(), generation, PRESENT)
        return await self._note_in(key_of(job_id), Note(failures=[failure]), generation, presence)

    async def cancel(self, job_id: str, presence: Presence = PRESENT) -> Closed:
        key, spec = key_of(job_id), (await self.find(job_id)).spec
        await presence.confirm()
        closed = await self.note(key, Note(cancelled=True))
        if closed := closed or await self._quorum.wait_closed(key, CALL_TIMEOUT_S + _transfer_s(spec)):
            return closed
        raise self._quorum.unavailable(key)

    async def lengthen(self, job_id: str, deadline_s: float, presence: Presence = PRESENT) -> float:
        """Returns the deadline that then holds, which is the longest that anyone has asked for."""
        key, found = key_of(job_id), await self.find(job_id)
        states = found if isinstance(found, Closed) else await self.look(key, "progress", 0)
        if not isinstance(states, Closed):
            deadline_s = max(deadline_s, found.spec.deadline_s, *(one.note.deadline_s for one in states))
            await presence.confirm()
            if not await self.note(key, Note(deadline_s=deadline_s)):
                return deadline_s
        raise Conflict(f"job {job_id} is closed; submit another with from_job to carry it on")

    async def allow_version(self, job_id: str, version: str, presence: Presence = PRESENT) -> list[str]:
        """Returns all the versions that anyone has allowed."""
        key, found = key_of(job_id), await self.find(job_id)
        if not found.spec.task:
            raise Invalid(f"job {job_id} has no task, so no worker runs it")
        if declared := found.spec.task_version:
            raise Conflict(f"job {job_id} declares the task_version {declared!r}, and counts no other")
        states = found if isinstance(found, Closed) else await self.look(key, "progress", 0)
        if not isinstance(states, Closed):
            versions = sorted({version}.union(*(one.note.versions for one in states)))
            if len(versions) > limits.MAX_VERSIONS:
                raise Invalid(f"version: a job may be allowed {limits.MAX_VERSIONS} versions at most")
            await presence.confirm()
            if not await self.note(key, Note(versions=versions)):
                return versions
        raise Conflict(f"job {job_id} is closed; submit another with from_job to carry it on")

    async def _check_workers(self, job_id: str, workers: Sequence[str]) -> None:
        """A mistyped name would quietly keep the very reports that the team meant to discard."""
        key, names = key_of(job_id), list(workers)
        states = await self._quorum.ask(key, lambda version: ReadJob(version, key, "count", workers=names))
        if not isinstance(states, Closed) and not any(
            one.knows_workers or any(not set(redo.without).isdisjoint(names) for redo in one.redos)
            for one in states
        ):
            raise Invalid(f"workers: job {job_id} has no report from {names[0][:200]!r}")

    async def _request_for(self, key: int, asked: RedoRequest) -> str:
        """For a redo that has none. Any copy of the call that is under way by then has the same."""
        alike = hashlib.blake2b(encode(asked), digest_size=12).hexdigest()
        if isinstance(states := await self.look(key, "count"), Closed):
            return alike
        return f"{alike} {sum(one.request.startswith(alike) for one in states[0].redos)}"

    async def redo(
        self,
        job_id: str,
        shards: Ranges,
        workers: Sequence[str],
        request: str = "",
        presence: Presence = PRESENT,
    ) -> Redone:
        key, spec = key_of(job_id), (await self.find_even_deleted(job_id)).spec
        if not shards and not workers:
            raise Invalid("redo needs shards or workers")
        ranges, packed = fields_of(shard_set(shards, spec.shards, "shards"))
        # With a task, naming a worker also keeps it from the job's later shards.
        if not shards and not spec.task:
            await self._check_workers(job_id, workers)
        asked = RedoRequest(request, ranges, list(workers), packed)
        if not request:
            asked = replace(asked, request=await self._request_for(key, asked))
            await presence.confirm()

        async def ask(after_ms: int = 0) -> Closed | None:
            nonlocal asked
            asked = replace(asked, asked_ms=max(self._peers.clock.ms(), after_ms))
            await presence.confirm(is_thorough=False)
            return await self.note(key, Note(redos=[asked]))

        async def poll() -> Closed | list[JobState]:
            await asyncio.sleep(RETRY_S)
            return await self.look(key, "count")

        answer: Closed | list[JobState] | None = await ask()
        give_up_at = self._clock.now() + CALL_TIMEOUT_S + _transfer_s(spec)
        while not isinstance(answer, Closed):
            redos = answer[0].redos if answer else []
            for generation, redo in enumerate((one for one in redos if one.request), 1):
                if redo.request == asked.request:
                    return replace(redone([redo])[0], generation=generation)
            if self._clock.now() > give_up_at:
                raise self._quorum.unavailable(key)
            has_lapsed = 0 < asked.asked_ms < (latest_ms := last_asked_ms(redos))
            answer = (has_lapsed and await ask(latest_ms)) or await self._redo_polls.get(key, poll)
        if asked.request in answer.redo_requests and (result := answer.job.result):
            return result.redone[answer.redo_requests.index(asked.request)]
        raise Conflict(
            f"job {job_id} is closed; submit another with from_job, and without_workers or without_shards"
        )

    # A closed job's reports

    def _has_expired(self, closed: Closed) -> bool:
        return self._clock.wall_ns() / 1e9 - closed.closed_ms / 1000 > self._tuning.keep_reports_s

    def check_kept(self, closed: Closed) -> None:
        if closed.digest != NO_REPORTS and self._has_expired(closed):
            job_id = closed.summary.id
            raise Expired(f"the counted reports of job {job_id} are past the cluster's keep_reports_s")

    async def counted(self, closed: Closed) -> Reports:
        """The reports that its result was pooled from, with those past its stop."""
        if not has_singles(reports := await self.stored(closed), closed.summary.shards):
            return reports
        work = partial(folded_at_close, closed, reports)
        return await self._offload(work) if reports.size_bytes > MAX_INLINE_FOLD_BYTES else work()

    async def stored(self, closed: Closed) -> Reports:
        """The rows that it was sealed with: whole reports, and single rollouts."""
        job_id, key = closed.summary.id, key_of(closed.summary.id)
        self.check_not_deleted(closed)
        if closed.digest == NO_REPORTS:
            return Reports()
        self.check_kept(closed)
        placement = self._quorum.placement(key)
        holders = list(dict.fromkeys(chain(placement.reducers, *(slot.keepers for slot in placement.slots))))
        holders.sort(
            key=lambda name: (
                not self._peers.is_live(name),
                name != self._peers.name,
                self._peers.is_slow(name),
            )
        )
        # Try twice: a replica may have accepted the result and not yet seen it decided.
        for pause_s in 0, FAILURE_TIMEOUT_S:
            await asyncio.sleep(pause_s)
            lacking = 0
            for holder in holders:
                if not self._peers.is_lost(holder):
                    first = await self._fetch(holder, closed, Fetch(key, late=False))
                    if first and (reports := await self._rest_of(first, holder, closed)):
                        self.check_not_deleted(closed)  # or they may have been erased meanwhile
                        return reports
                    lacking += bool(first and not first.reports)
        # A replica says that it lacks them only if it knows the job as closed.
        if lacking == len(holders):
            raise Expired(f"no replica has the counted reports of job {job_id} any more; a backup may")
        raise Unavailable(f"no reducer that answers has the reports of job {job_id}")

    async def _rest_of(self, first: Fetched, holder: str, closed: Closed) -> Reports | None:
        key = key_of(closed.summary.id)
        if not first.reports or first.reports.length >= first.total_bytes:
            return first.reports
        joiner = Joiner(first.total_bytes)
        joiner.add(first.reports)
        while joiner.length < first.total_bytes:
            more = await self._fetch(holder, closed, Fetch(key, late=False, start=joiner.length))
            if not more or not more.reports:
                return None
            joiner.add(more.reports)
        return joiner.whole()

    async def late(self, closed: Closed, shard: int | None = None) -> Reports:
        """The job's late reports, `ranked`, from a quorum. Each was saved on one before it was answered."""
        return (await self._with_failures(closed, shard))[0]

    async def _with_failures(self, closed: Closed, shard: int | None = None) -> tuple[Reports, list[int]]:
        """The same, and the shards of its late failures."""
        job_id = closed.summary.id
        if self._has_expired(closed):
            raise Expired(f"any late reports of job {job_id} are past the cluster's keep_reports_s")
        late = await self._late.read(key_of(job_id), closed, shard)
        work = partial(apart, closed.spec, late)
        return await self._offload(work) if len(late.rows) > MAX_INLINE_FOLD_BYTES else work()

    async def _fetch(self, holder: str, closed: Closed, fetch: Fetch) -> Fetched | None:
        timeout_s = CALL_TIMEOUT_S + _transfer_s(closed.spec)
        answer = await self._peers.call(holder, fetch, timeout_s)
        return answer if isinstance(answer, Fetched) else None
