"""Gives a running cluster the open and closed jobs of a backup, whatever it now has by their ids.

| The cluster has | An open job | A closed job |
|---|---|---|
| Nothing | is interrupted | is added |
| That job, open | is topped up | is closed with its result |
| A result of that job | gives it late reports | is mended, or gets another id if the results differ |
| Another job | is interrupted under another id | gets another id |

If a job cannot take all that the backup has of it, the backup's copy is interrupted under another id too.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Set
from functools import partial
from itertools import count
from typing import Literal

import numpy as np

from clippool.ledger.amendments import amend_all, read_after
from clippool.model.amendments import Amendment, JobPlace
from clippool.model.rows import Rows
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import copying, histories, interrupted, namesakes
from clippool.node.backup.closed_early import add_late, covers, export, has_draws
from clippool.node.backup.copying import Summary
from clippool.node.backup.packs import KEPT, Identity, Piece
from clippool.node.backup.reach import Reach, reach
from clippool.node.backup.topping_up import top_up
from clippool.protocol.job.amendments import Amendments
from clippool.protocol.reports.values import Entry
from clippool.storage.encoding import CheckedJob, PackedJob, unpack_closed

OpenJobs = Mapping[Identity, list[Piece]]
_Outcome = Literal["topped up", "closed early", "whole", "short", "displaced", "left alone"]


class Restorer:
    """`vouched` is as in `copying.load`."""

    def __init__(self, operator: Operator, summary: Summary, vouched: Set[JobPlace] | None) -> None:
        self._operator, self._summary, self._vouched = operator, summary, vouched
        self._amendments: Mapping[JobPlace, Amendment] = {}
        self._amended = Amendments()

    async def _read_amendments(self) -> None:
        self._amendments = (await read_after(self._operator.ledger, 0))[1]
        copying.take_all(self._amended, self._amendments)

    async def add_open(self, jobs: OpenJobs, at_ms: int) -> None:
        """Of several jobs by one id, the latest may keep it."""
        entries = _entries_of(jobs)
        latest = {job[0]: job for job in sorted(entries, key=lambda job: entries[job].accepted_ms)}
        outcome, summary = Summary(), self._summary
        closed = interrupted.close_all((jobs[job] for job in latest.values()), at_ms)
        await copying.load(self._operator, closed, [], outcome, self._vouched)
        await self._read_amendments()
        summary.too_new += outcome.too_new
        taken, too_new = set(outcome.conflicting), set(outcome.too_new)
        left = {}
        for job, entry in entries.items():
            if entry.id in too_new or self._amended.is_deleted(job[0], entry):
                continue
            if entry.id in taken or latest[job[0]] != job:
                left[job] = jobs[job]
            else:
                summary.interrupted.append(entry.id)
        summary.open += await self._add_beside(left)
        summary.interrupted.sort()
        if unsure := sorted(one.id for job, one in entries.items() if interrupted.lacks_a_redo(jobs[job])):
            summary.lacks.append(f"the reports from before a lost redo of these jobs: {', '.join(unsure)}")

    async def add_closed(
        self, jobs: Iterator[CheckedJob | None], digests: list[Rows], shared: Set[int], pieces: OpenJobs
    ) -> None:
        """`shared` has the keys with several results, and `pieces` the open jobs whose keys have any."""
        by_key, later, displaced = dict[int, list[Identity]](), list[CheckedJob](), list[CheckedJob]()
        for job in pieces:
            by_key.setdefault(job[0], []).append(job)
        seen, covered = set[Identity](), set[Identity]()

        def without_shared() -> Iterator[CheckedJob | None]:
            for result in jobs:
                for job in by_key.get(result.closed.key, ()) if result else ():
                    seen.add(job)
                    if result and _ends(result, job, pieces[job]):
                        covered.add(job)
                if result and result.closed.key in shared:
                    later.append(result)
                else:
                    yield result

        operator, summary, vouched = self._operator, self._summary, self._vouched
        await copying.load(operator, without_shared(), digests, summary, vouched, displaced=displaced)
        for some in _one_of_each_id(later):
            await copying.load(operator, iter(some), [], summary, vouched, displaced=displaced)
        if displaced or seen - covered:
            await self._read_amendments()
        await self._add_renamed((one, namesakes.other_id(one.closed)) for one in displaced)
        await self._add_beside({job: pieces[job] for job in seen - covered})

    async def _add_beside(self, jobs: OpenJobs) -> list[str]:
        """Open jobs whose ids the cluster has. Returns those that have closed there, and lack nothing."""
        entries = {
            job: one for job, one in _entries_of(jobs).items() if not self._amended.is_deleted(job[0], one)
        }
        if not entries:
            return []
        now, summary = await reach(self._operator.link, await self._operator.nodes()), self._summary
        ids, copies = defaultdict[_Outcome, list[str]](list), list[tuple[CheckedJob, str]]()
        outcomes = dict[str, _Outcome]()  # by the id of each copy
        for job, entry in sorted(entries.items(), key=lambda one: one[1].id):
            while True:
                outcome = await self._add_to_its_own(now, entry, jobs[job])
                if outcome in ("displaced", "left alone"):
                    outcome = outcome if (copy := await self._copy_of(now, entry, jobs[job])) else "short"
                if outcome not in ("short", "displaced", "left alone"):
                    break
                # The job's replicas may have moved or come back since they were surveyed.
                before, now = now, await reach(self._operator.link, now.nodes)
                if (now.map.version, now.answers.keys()) == (before.map.version, before.answers.keys()):
                    break
            ids[outcome].append(entry.id)
            if outcome in ("displaced", "left alone") and copy:
                copies.append(copy)
                outcomes[copy[1]] = outcome
        summary.topped_up = sorted(summary.topped_up + ids["topped up"])
        summary.closed_early = sorted(summary.closed_early + ids["closed early"])
        if ids["short"]:
            summary.lacks.append(
                f"reports or redos that these jobs could not take: {', '.join(ids['short'])}"
            )
        for new_id in await self._add_renamed(copies):
            (summary.interrupted if outcomes[new_id] == "displaced" else summary.beside).append(new_id)
        summary.interrupted.sort()
        return ids["whole"]

    async def _add_to_its_own(self, now: Reach, entry: Entry, pieces: list[Piece]) -> _Outcome:
        operator, key = self._operator, key_of(entry.id)
        taken = [await top_up(operator, now, entry, some) for some in histories.split(entry, pieces)]
        if None not in taken:
            return "short" if not all(taken) else "left alone" if "other code" in taken else "topped up"
        result, answered = await export(operator, now.holders_of(key), key)
        if not (result and result.counted) and answered < now.map.placement_of(key).quorum:
            return "short"
        if not result or (closed := unpack_closed(result.closed)).nonce not in (entry.nonce, entry.nonce ^ 1):
            return "displaced"
        if closed.nonce != entry.nonce:
            return "whole" if is_up_to_date(result, entry, pieces) else "displaced"
        if (is_whole := await add_late(operator, now, entry, pieces, result)) is False:
            return "short"
        if not has_draws(CheckedJob(closed, result), entry, pieces):
            return "left alone"
        return "closed early" if is_whole else "whole"

    async def _copy_of(self, now: Reach, entry: Entry, pieces: list[Piece]) -> tuple[CheckedJob, str] | None:
        """With the first of its other ids that no outdated copy has. None unless a quorum says which."""
        for earlier in count():
            key = key_of(new_id := namesakes.other_id(entry, earlier))
            result, answered = await export(self._operator, now.holders_of(key), key)
            if not result and answered < now.map.placement_of(key).quorum:
                break
            if not result or is_up_to_date(result, entry, pieces):
                return next(interrupted.close_all([pieces], 0)), new_id
        return None

    async def _add_renamed(self, jobs: Iterable[tuple[CheckedJob, str]]) -> list[str]:
        """Returns the new ids. Shares and labels go ahead, so that no team reads a job that was unshared."""
        copies, old_ids, amendments = list[CheckedJob](), dict[str, str](), {}
        for job, new_id in jobs:
            closed = job.closed
            old, new = ((closed.accepted_ms, key) for key in (closed.key, key_of(new_id)))
            if self._amended.is_deleted(old[1], closed) or self._amended.is_deleted(new[1], closed):
                continue
            if amendment := self._amendments.get(old):
                amendments[new] = partial(Amendment.merged, other=amendment)
            copies.append(namesakes.renamed(job, new_id))
            old_ids[new_id] = closed.summary.id
        if copies:
            await amend_all(self._operator.ledger, amendments)
            # Only an earlier restore can have taken such an id.
            await copying.load(self._operator, iter(copies), [], outcome := Summary())
            self._summary.too_new += [old_ids.pop(new_id) for new_id in set(outcome.too_new)]
            self._summary.without_late += outcome.without_late
            self._summary.without_reports += outcome.without_reports
            self._summary.renamed = dict(sorted((self._summary.renamed | old_ids).items()))
        return list(old_ids)


def is_up_to_date(copy: PackedJob, entry: Entry, pieces: list[Piece]) -> bool:
    """Whether a job that an earlier restore interrupted has all of these pieces."""
    old, new = unpack_closed(copy.closed), next(interrupted.close_all([pieces], 0)).closed
    if (old.digest, old.redo_requests, old.failed) == (new.digest, new.redo_requests, new.failed):
        return True
    return covers(CheckedJob(old, copy), entry, pieces)


def _entries_of(jobs: OpenJobs) -> dict[Identity, Entry]:
    return {job: entry for job, pieces in jobs.items() if (entry := interrupted.entry_in(pieces))}


def _ends(result: CheckedJob, job: Identity, pieces: list[Piece]) -> bool:
    """Whether a restore has nothing to add to this result, or made it from these pieces."""
    if result.closed.nonce != job[1]:
        return result.closed.nonce == job[1] ^ 1
    entry = interrupted.entry_in(pieces)
    return not entry or (all(one.replica != KEPT for one in pieces) and covers(result, entry, pieces))


def _one_of_each_id(jobs: list[CheckedJob]) -> Iterator[list[CheckedJob]]:
    """In turns. The latest job by an id goes first, and of one job's results the first that it had."""
    jobs = sorted(jobs, key=lambda one: (-one.closed.accepted_ms, one.closed.closed_ms))
    while jobs:
        firsts = set(np.unique(np.array([one.closed.key for one in jobs], np.uint64), return_index=True)[1])
        yield [one for at, one in enumerate(jobs) if at in firsts]
        jobs = [one for at, one in enumerate(jobs) if at not in firsts]
