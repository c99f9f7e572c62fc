"""Backs closed jobs up into one file, and restores them into any running cluster.

A closed job never changes, so a backup needs no pause and no snapshot. It takes the jobs of a majority of
each partition's replicas, and merges their late reports. Open jobs are left out.
"""

import asyncio
import time
from array import array
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

from clippool.ledger.partitions import read_map
from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.model.provenance import PROVENANCE_FORMAT, Provenance
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import backup_file, backup_ledger
from clippool.node.backup.backup_file import Writer
from clippool.node.backup.backup_late import LateCopies
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap, majority
from clippool.protocol.reports.late import are_awaited
from clippool.protocol.reports.values import NO_REPORTS, Closed
from clippool.server.supervised import Export, LateTags, Listing, ListJobs, LostLate, Outcome, Restore
from clippool.storage.encoding import CheckedJob, PackedJob, checked, pack_closed, unpack_reports
from clippool.storage.index import Keys
from clippool.storage.late_owed import Debt, debts_in
from clippool.storage.late_tags import tag_of

PAGE_JOBS = 1000
PAGE_DEBTS = 30_000
PAGE_SHARDS = 200_000  # shards in one page of a restore
LIST_TIMEOUT_S = 5
RESTART_TIMEOUT_S = 30  # for reducers that are restarting
RESTART_POLL_S = 0.5

Home = tuple[Node, int]


class Summary(msgspec.Struct):
    jobs: int = 0
    open: list[str] = []  # in a backup: left out, as they had not closed
    without_reports: list[str] = []  # their reports had not expired, yet no good copy was found
    conflicting: list[str] = []  # in a restore: left alone, as the cluster has another job by that id
    without_late: list[str] = []  # too few replicas could give the backup their late reports
    too_new: list[str] = []  # in a restore: left out, as some node runs a release that cannot read them
    tokens_off: list[str] = []  # in a restore: named tokens that wait for an operator to confirm them
    damaged: int = 0  # jobs of which no good copy was found


async def _cluster(operator: Operator) -> tuple[dict[str, Home], PartitionMap]:
    homes = reducers_of(await operator.nodes())
    if not (partition_map := await read_map(operator.ledger)):
        raise Unavailable("no reducer has started yet")
    return homes, partition_map


def _expired_before_ms(operator: Operator) -> float:
    return (time.time() - operator.config.settings.tuning.keep_reports_s) * 1000


def _has_expired(operator: Operator, closed: Closed) -> bool:
    return closed.closed_ms < _expired_before_ms(operator)


def _lacks_reports(operator: Operator, job: CheckedJob) -> bool:
    return not (job.packed.counted or job.closed.digest == NO_REPORTS or _has_expired(operator, job.closed))


def _checked(jobs: dict[int, PackedJob | None]) -> dict[int, CheckedJob | None]:
    return {key: job and checked(job) for key, job in jobs.items()}


def _as_first_closed(job: CheckedJob) -> PackedJob:
    if not job.closed.is_from_backup:
        return job.packed
    closed = msgspec.structs.replace(job.closed, late_before_ns=0, is_restored=False)
    return job.packed._replace(closed=pack_closed(closed))


async def back_up(operator: Operator, path: Path) -> Summary:
    with backup_file.writing(path) as writer:
        summary = await _Backup(operator, writer).run()
        writer.header.ledger = await backup_ledger.read(operator.ledger)
        return summary


class _Backup:
    def __init__(self, operator: Operator, writer: Writer) -> None:
        self._operator, self._writer = operator, writer
        # Ascending: the jobs that are saved, or are in `_incomplete`.
        self._seen: Keys = np.zeros(0, np.uint64)
        self._incomplete: set[int] = set()  # the copies so far were bad, or had no reports
        self._open: dict[int, str] = {}
        self._written = array("Q")  # the key of each row of the file
        self._closed_ms = array("Q")  # when each closed
        self._has_counted = array("B")  # so it had not expired, whatever the operator's setting and clock say
        # Whether its counted reports are whole. If not, a `from_job` is refused whatever the late ones are.
        self._is_usable = array("B")
        self._late_before_ns = array("Q")  # not in the file, since each restore sets it anew
        self._late = LateCopies()

    async def run(self) -> Summary:
        copied: dict[str, set[int]] = {}  # by reducer, the partitions that were copied from it
        give_up_at = None
        while True:
            homes, partition_map = await _cluster(self._operator)
            trouble, votes = "they are catching up", Counter(p for some in copied.values() for p in some)
            short = {p for p in range(PARTITIONS) if votes[p] < partition_map.placement(p).quorum}
            if not short:
                break
            if give_up_at:
                await asyncio.sleep(RESTART_POLL_S)
            for name, home in homes.items():
                if name in copied and not any(
                    name in partition_map.placement(p).reducers for p in short - copied[name]
                ):
                    continue
                try:
                    copied[name] = copied.get(name, set()) | await self._copy_from(name, home)
                except Unavailable as error:
                    trouble = str(error)
            if give_up_at and time.monotonic() > give_up_at:
                raise Unavailable(f"too few replicas of {len(short)} partitions can answer: {trouble}")
            give_up_at = give_up_at or time.monotonic() + RESTART_TIMEOUT_S
        summary = await self._finish([homes[name] for name in copied if name in homes])
        summary.without_late = await self._copy_late(homes, partition_map)
        return summary

    def _add(self, jobs: dict[int, CheckedJob]) -> None:
        self._writer.add([_as_first_closed(job) for job in jobs.values()])
        self._written.extend(jobs)
        for closed, packed, *_ in jobs.values():
            self._closed_ms.append(closed.closed_ms)
            self._has_counted.append(bool(packed.counted))
            self._late_before_ns.append(closed.late_before_ns)
            self._is_usable.append(bool(packed.counted) or closed.digest == NO_REPORTS)

    async def _copy_late(self, homes: dict[str, Home], partition_map: PartitionMap) -> list[str]:
        """Merge in what each replica has beyond the first. Returns the jobs for which too few could."""
        written = np.frombuffer(self._written, np.uint64)
        order = written.argsort()
        ascending = written.take(order)
        for name in self._late.reducers() if len(written) else ():
            keys = self._late.wanted_from(name, ascending)
            with suppress(Unavailable):
                while len(keys) and name in homes:
                    page = await self._fetch(homes[name], keys[:PAGE_JOBS].tolist())
                    numbers = order.take(ascending.searchsorted(keys[: len(page)])) + 1
                    for number, job in zip(numbers.tolist(), page.values(), strict=True):
                        if job and job.late:
                            self._writer.add_late(number, job.late)
                        elif job and not job.counted:  # it may have expired since the first copy
                            self._has_counted[number - 1] = False
                    self._note_late(name, _checked(page))
                    keys = keys[len(page) :]
        closed_ms = np.frombuffer(self._closed_ms, np.uint64).take(order)
        has_counted = np.frombuffer(self._has_counted, np.bool_).take(order)
        is_usable = np.frombuffer(self._is_usable, np.bool_).take(order)
        before_ns = np.frombuffer(self._late_before_ns, np.uint64).take(order)
        is_kept = has_counted & (closed_ms >= self._late.latest_from_ms())
        has_expired = (closed_ms < _expired_before_ms(self._operator)) & ~is_kept
        is_short = self._late.are_short(ascending, closed_ms, partition_map)
        for at in np.flatnonzero(before_ns).tolist():  # its restore may have been cut short
            is_short[at] |= are_awaited(int(before_ns[at]), self._writer.late(int(order[at]) + 1))
        # The cluster that restores an expired job may keep reports for longer.
        is_lacking, header = is_short & (is_usable | ~has_expired), self._writer.header
        header.lacking_late = (order[is_lacking] + 1).tolist()
        digests, lacked = self._late.digests_of(ascending, closed_ms), dict[int, list[int]]()
        jobs = ascending.searchsorted(digests["key"])
        for key, _, tag in debts_in(digests[is_lacking.take(jobs)]):
            lacked.setdefault(key, []).append(tag)
        # Rows that were merged from differing copies, or that came after the listing, have another digest.
        unproven = np.array(list(self._late.unproven), np.uint64)
        differs = (np.bincount(jobs).take(jobs) > 1) | np.isin(digests["key"], unproven)
        for at in np.flatnonzero(differs & ~is_short.take(jobs)).tolist():
            digests["tag"][at] = tag_of(self._writer.late(int(order[jobs[at]]) + 1)) or digests["tag"][at]
        self._writer.add_digests(digests)
        tags = self._late.unproven | lacked
        rows = order.take(ascending.searchsorted(np.fromiter(tags, np.uint64, len(tags)))) + 1
        header.late_tags = dict(zip(rows.tolist(), tags.values(), strict=True))
        return [
            self._writer.closed(number).summary.id for number in (order[is_short & ~has_expired] + 1).tolist()
        ]

    def _note_late(self, name: str, jobs: dict[int, CheckedJob | None]) -> None:
        for key, job in jobs.items():
            if job and (job.packed.late or self._late.may_have_none(name)):
                self._late.note_copied(name, key, job.packed.late)

    async def _copy_from(self, name: str, home: Home) -> set[int]:
        pages: list[Listing] = []
        while not pages or pages[-1].keys:
            start = int.from_bytes(pages[-1].keys[-8:], "little") + 1 if pages else 0
            pages.append(
                await self._operator.link.call(home[0], ListJobs(home[1], start), Listing, LIST_TIMEOUT_S)
            )
        self._open |= pages[0].open
        keys = np.frombuffer(b"".join(page.keys for page in pages), np.uint64)
        places = np.frombuffer(b"".join(page.places for page in pages), np.uint64)
        voting = set(pages[0].partitions).intersection(*(page.partitions for page in pages))
        self._late.note_listing(name, keys, pages, voting, max(int(_expired_before_ms(self._operator)), 0))
        is_new = ~np.isin(keys, self._seen, assume_unique=True)
        keys, done = keys[is_new][places[is_new].argsort()], 0
        fetching = asyncio.create_task(self._fetch(home, keys[:PAGE_JOBS].tolist()))
        try:
            while done < len(keys):
                jobs = await fetching
                after = keys[done + len(jobs) : done + len(jobs) + PAGE_JOBS]
                fetching = asyncio.create_task(self._fetch(home, after.tolist()))
                page = await asyncio.to_thread(_checked, jobs)
                whole = {k: s for k, s in page.items() if s and not _lacks_reports(self._operator, s)}
                self._add(whole)
                self._note_late(name, {key: page[key] for key in whole})
                self._incomplete |= page.keys() - whole.keys()
                done += len(page)
        finally:
            fetching.cancel()
            self._seen = np.sort(np.append(self._seen, keys[:done]))
        return voting

    async def _fetch(self, home: Home, keys: list[int]) -> dict[int, PackedJob | None]:
        """Export these jobs from one reducer. It may return only the first few."""
        if not keys:
            return {}
        answer = await self._operator.link.call(home[0], Export(home[1], keys), list[PackedJob | None])
        return dict(zip(keys, answer, strict=False))

    async def _finish(self, homes: list[Home]) -> Summary:
        """Ask every reducer for the jobs that have no good copy yet."""
        summary, incomplete = Summary(), sorted(self._incomplete)
        for at in range(0, len(incomplete), PAGE_JOBS):
            best = await self._best_copies(homes, incomplete[at : at + PAGE_JOBS])
            found = [saved for saved in best.values() if saved]
            self._add({key: saved for key, saved in best.items() if saved})
            summary.damaged += len(best) - len(found)
            summary.without_reports += [
                s.closed.summary.id for s in found if _lacks_reports(self._operator, s)
            ]
        keys = np.fromiter(self._open, np.uint64, len(self._open))
        summary.open = sorted(self._open[key] for key in keys[~np.isin(keys, self._seen)].tolist())
        summary.jobs = self._writer.header.jobs
        return summary

    async def _best_copies(self, homes: list[Home], keys: list[int]) -> dict[int, CheckedJob | None]:
        """A silent reducer is waited for, since its silence does not show that a job is damaged."""
        best: dict[int, CheckedJob | None] = dict.fromkeys(keys)
        unasked, give_up_at = homes[:], time.monotonic() + RESTART_TIMEOUT_S
        while True:
            for home in unasked[:]:
                keys = [key for key, saved in best.items() if not saved or not saved.packed.counted]
                with suppress(Unavailable):
                    while keys:
                        page = _checked(await self._fetch(home, keys))
                        best |= {key: saved for key, saved in page.items() if saved}
                        keys = keys[len(page) :]
                    unasked.remove(home)
            if not unasked or all(saved and saved.packed.counted for saved in best.values()):
                return best
            if time.monotonic() > give_up_at:
                raise Unavailable(f"{unasked[0][0].name} has stopped answering, and may have the only copies")
            await asyncio.sleep(RESTART_POLL_S)


async def restore(operator: Operator, path: Path, is_current: bool = False) -> Summary:
    """Safe to repeat. It replaces no job, and repairs lost reports of those that the cluster already has."""
    summary, silent = Summary(), set[str]()
    settled = array("Q")  # the jobs that come with their late reports, or with word of their loss
    summary.tokens_off = await backup_ledger.restore(
        operator.ledger, backup_file.read_ledger(path), is_current
    )
    homes, partition_map = await _cluster(operator)
    for page in _pages(backup_file.read(path), summary):
        settled.extend(key_of(one.closed.summary.id) for one in page if one.packed.late or one.lacks_late)
        while page:
            groups = _by_replicas(page, partition_map, summary)
            outcomes = await asyncio.gather(
                *(
                    _restore_to(
                        operator,
                        {n: homes[n] for n in names if n in homes},
                        majority(len(names)),
                        jobs,
                        silent,
                    )
                    for names, jobs in groups.items()
                )
            )
            (homes, partition_map), page = await _cluster(operator), []
            for (names, jobs), some in zip(groups.items(), outcomes, strict=True):
                for saved, outcome in zip(jobs, some, strict=True):
                    if _replicas_of(saved, partition_map) == names:
                        _count(operator, saved, outcome, summary)
                    else:  # what went straight into archives may have gone to replicas that had left
                        page.append(saved)
    digests = backup_file.read_digests(path)
    digests = digests[~np.isin(digests["key"], np.array(settled, np.uint64))]
    for at in range(0, len(digests), PAGE_DEBTS):
        await _send_debts(operator, debts_in(digests[at : at + PAGE_DEBTS]), silent)
    return summary


async def _send_debts(operator: Operator, debts: list[Debt], silent: set[str]) -> None:
    """Of late reports that had expired, or whose job the file has lost. An older backup may lack some."""
    (homes, partition_map), groups = await _cluster(operator), dict[tuple[str, ...], list[Debt]]()
    for debt in debts:
        groups.setdefault(partition_map.placement_of(debt[0]).reducers, []).append(debt)
    for names, some in groups.items():
        replicas = {name: homes[name] for name in names if name in homes}
        await _send(operator, replicas, majority(len(names)), [], {}, {}, silent, some)


def _replicas_of(saved: CheckedJob, partition_map: PartitionMap) -> tuple[str, ...]:
    return partition_map.placement_of(key_of(saved.closed.summary.id)).reducers


def _has_provenance(saved: CheckedJob) -> bool:
    """Or any other part of that format. A job from before it may have got such reports after the upgrade."""
    sets = map(unpack_reports, filter(None, (saved.packed.counted, saved.packed.late)))
    return saved.closed.format >= PROVENANCE_FORMAT or any(
        Provenance in map(type, one.names.values()) for one in sets
    )


def _by_replicas(
    page: list[CheckedJob], partition_map: PartitionMap, summary: Summary
) -> dict[tuple[str, ...], list[CheckedJob]]:
    """Less the jobs that must wait for an upgrade, which `summary` gets."""
    groups: dict[tuple[str, ...], list[CheckedJob]] = {}
    for saved in page:
        would_forget = partition_map.known_format < PROVENANCE_FORMAT and _has_provenance(saved)
        if would_forget or not partition_map.all_know(saved.closed.spec):
            summary.too_new.append(saved.closed.summary.id)
        else:
            groups.setdefault(_replicas_of(saved, partition_map), []).append(saved)
    return groups


def _count(operator: Operator, saved: CheckedJob, outcome: Outcome, summary: Summary) -> None:
    if outcome == "conflicts":
        summary.conflicting.append(saved.closed.summary.id)
        return
    summary.jobs += 1
    if (saved.lacks_late or outcome == "lacks") and not _has_expired(operator, saved.closed):
        summary.without_late.append(saved.closed.summary.id)
    if _lacks_reports(operator, saved):
        summary.without_reports.append(saved.closed.summary.id)


def _pages(jobs: Iterator[CheckedJob | None], summary: Summary) -> Iterator[list[CheckedJob]]:
    page, shards = [], 0
    for saved in jobs:
        if not saved:
            summary.damaged += 1
            continue
        page.append(saved)
        shards += saved.closed.summary.shards
        if len(page) >= PAGE_JOBS or shards >= PAGE_SHARDS:
            yield page
            page, shards = [], 0
    if page:
        yield page


async def _restore_to(
    operator: Operator, homes: dict[str, Home], quorum: int, jobs: list[CheckedJob], silent: set[str]
) -> list[Outcome]:
    """A loss of late reports is noted before its job exists, so that the job is never seen without it.

    Some of a job's late reports would pass for all, so they are left out.
    """
    lacking = (one.closed for one in jobs if one.lacks_late)
    lost = {key_of(closed.summary.id): (closed.closed_ms, closed.nonce) for closed in lacking}
    tags = {key_of(one.closed.summary.id): one.late_tags for one in jobs if one.late_tags}
    if lost:
        await _send(operator, homes, quorum, [], lost, tags, silent)
    packed = [one.packed._replace(late=None) if one.lacks_late else one.packed for one in jobs]
    return await _send(operator, homes, quorum, packed, lost, tags, silent)


async def _send(
    operator: Operator,
    homes: dict[str, Home],
    quorum: int,
    jobs: list[PackedJob],
    lost_late: LostLate,
    tags: LateTags,
    silent: set[str],
    debts: Sequence[Debt] = (),
) -> list[Outcome]:
    """Restore through any one replica, and repeat on the others what went straight into its archive.

    That must reach a quorum. Replicas that were `silent` before are asked last, and only if they are needed.
    A job `lacks` late reports if fewer than a quorum have them whole afterwards.
    """
    outcomes: list[Outcome] = []
    places, lacking = list(range(len(jobs))), Counter[int]()
    unasked, failure = list(homes), Unavailable("a partition has too few replicas among the cluster's nodes")
    give_up_at = time.monotonic() + RESTART_TIMEOUT_S
    while True:
        for name in sorted(unasked, key=silent.__contains__):
            if name in silent and len(homes) - len(unasked) >= quorum:
                break
            node, index = homes[name]
            try:
                request = Restore(
                    index,
                    [jobs[at] for at in places],
                    lost_late,
                    takes_lacks=True,
                    late_tags=tags,
                    debts=list(debts),
                )
                some = await operator.link.call(node, request, list[Outcome])
            except Unavailable as error:
                failure = error
                silent.add(name)
                continue
            silent.discard(name)
            unasked.remove(name)
            lacking.update(at for at, how in zip(places, some, strict=True) if how == "lacks")
            if not outcomes:
                outcomes, places = some, [at for at, how in enumerate(some) if how in ("mended", "lacks")]
            if not places and not lost_late and not debts:
                return outcomes
        if len(homes) - len(unasked) >= quorum:
            for at, count in lacking.items():
                outcomes[at] = "lacks" if len(homes) - count < quorum else "mended"
            return outcomes
        if time.monotonic() > give_up_at:
            raise failure
        await asyncio.sleep(RESTART_POLL_S)
