"""Backs closed jobs up into one file, and restores them into any running cluster.

A closed job never changes, so a backup needs no pause and no snapshot. It takes the jobs of a majority of
each partition's replicas, and merges their late reports. Open jobs are left out. The parts of a continuous
backup are made and restored by the same code.
"""

import asyncio
import random
import time
from array import array
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence, Set
from contextlib import suppress
from functools import cached_property
from itertools import filterfalse
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.ledger.amendments import amend_all, amendments_in, read_after, read_held
from clippool.ledger.partitions import read_map
from clippool.model.amendments import (
    Amendment,
    JobPlace,
)
from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.model.rows import Rows
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import backup_file, backup_ledger
from clippool.node.backup.backup_file import Writer
from clippool.node.backup.backup_late import LateCopies
from clippool.node.backup.reach import Reach, about_short, reach
from clippool.protocol.job.amendments import Amendments
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import OLDEST_PEER_FORMAT, PARTITIONS, PartitionMap, majority
from clippool.protocol.reports.late import are_awaited
from clippool.protocol.reports.values import NO_REPORTS, Closed
from clippool.server.supervised import (
    BrokenLate,
    Export,
    ExportBroken,
    LateTags,
    Listing,
    ListJobs,
    LostLate,
    Outcome,
    Restore,
)
from clippool.storage.encoding import CheckedJob, PackedJob, checked, pack_closed
from clippool.storage.index import Keys
from clippool.storage.late_owed import Debt, debts_in, table_of

PAGE_JOBS = 1000
PAGE_DEBTS = 30_000
PAGE_RESULTS = 2000  # in one page of a restore
PAGE_SHARDS = 400_000  # of its jobs with reports
PAGE_BYTES = 16 * 2**20
PAGES_AT_ONCE = 3  # so that each reducer has its next page waiting
LIST_TIMEOUT_S = 5
RESTART_TIMEOUT_S = 30  # for reducers that are restarting
RESTART_POLL_S = 0.5
WITHOUT_LEDGER = "the latest tokens, shares, limits and bans, since the ledger has no quorum"

Home = tuple[Node, int]


class Summary(msgspec.Struct, dict=True):
    jobs: int = 0
    open: list[
        str
    ] = []  # left out, as they had not closed. In a restore, the cluster has its own by these ids
    without_reports: list[str] = []  # their reports had not expired, yet no good copy was found
    conflicting: list[str] = []  # in a restore: left alone, as the cluster has another job by that id
    without_late: list[str] = []  # too few replicas could give the backup their late reports
    too_new: list[str] = []  # in a restore: left out, as some node runs a release that cannot read them
    tokens_off: list[str] = []  # in a restore: named tokens that wait for an operator to confirm them
    damaged: int = 0  # jobs of which no good copy was found
    lacks: list[str] = []  # in words: what an outage kept out of the backup
    file: str | None = None  # in a backup: where it went
    interrupted: list[str] = []  # in a restore: they were open in the backup, and are now cancelled
    topped_up: list[str] = []  # in a restore: open in the cluster, which now has the backup's reports of them
    # In a restore: they closed on old disks. The backup's other reports of them are now late ones.
    closed_early: list[str] = []
    renamed: dict[str, str] = {}  # in a restore: jobs whose ids were taken, with the old id by the new
    whole_at: str | None = None  # a continuous backup has all that was confirmed by then
    shares_off: int = (
        0  # in a restore: jobs whose shares wait for their owners or an operator to confirm them
    )

    # In a restore: the new ids of the backup's copies of jobs that went on, and could not take its draws.
    beside: list[str] = []

    @cached_property
    def _places(self) -> dict[str, set[JobPlace]]:
        return {}

    def name(self, closed: Closed) -> str:
        """Its id, for a list that `excuse` may shorten."""
        self._places.setdefault(closed.summary.id, set()).add((closed.accepted_ms, closed.key))
        return closed.summary.id

    def excuse(self, amended: Amendments) -> None:
        """A deleted job lacks nothing, though its replicas may have erased it while it was being copied."""

        def is_deleted(job_id: str) -> bool:
            return all(
                accepted_ms in amended.deleted.get(key, ()) for accepted_ms, key in self._places[job_id]
            )

        for ids in self.without_reports, self.without_late:
            ids[:] = filterfalse(is_deleted, ids)


class Copied(NamedTuple):
    summary: Summary
    listed: Keys  # the jobs that some replica has
    tried: Keys  # of those, the ones that there was room for
    written: Keys
    interrupted: list[int]  # of those, the ones whose results a restore made


def take_all(amended: Amendments, news: Mapping[JobPlace, Amendment]) -> Amendments:
    for job, amendment in news.items():
        amended.take(job, amendment)
    return amended


async def _cluster(operator: Operator) -> tuple[dict[str, Home], PartitionMap]:
    homes = reducers_of(await operator.nodes())
    if not (partition_map := await read_map(operator.ledger)):
        raise Unavailable("no reducer has started yet")
    return homes, partition_map


def expired_before_ms(operator: Operator) -> float:
    return (time.time() - operator.config.settings.tuning.keep_reports_s) * 1000


def _has_expired(operator: Operator, closed: Closed) -> bool:
    return closed.closed_ms < expired_before_ms(operator)


def _has_counted(job: PackedJob) -> bool:
    """Also if its export left them out, as `Export.only_late` asked."""
    return job.counted is not None


def _lacks_reports(operator: Operator, job: CheckedJob) -> bool:
    return not (
        _has_counted(job.packed) or job.closed.digest == NO_REPORTS or _has_expired(operator, job.closed)
    )


def _checked(jobs: dict[int, PackedJob | None]) -> dict[int, CheckedJob | None]:
    return {key: job and checked(job) for key, job in jobs.items()}


def _is_interrupted(closed: Closed) -> bool:
    result = closed.job.result if closed.is_restored and b'"interrupted"' in closed.body else None
    return bool(result and result.interrupted)


def _as_first_closed(job: CheckedJob) -> PackedJob:
    if not job.closed.is_from_backup:
        return job.packed
    closed = msgspec.structs.replace(job.closed, late_before_ns=0, is_restored=False)
    return job.packed._replace(closed=pack_closed(closed))


async def back_up(operator: Operator, path: Path) -> Summary:
    """In an outage it saves what it can, under another name."""

    async def read_ledger() -> bool:
        with suppress(Unavailable):
            writer.header.ledger = await backup_ledger.read(operator.ledger)
            take_all(amended, amendments_in(writer.header.ledger))
            return True
        return False

    with backup_file.writing(path) as writer:
        amended = Amendments()
        knows_deletions = await read_ledger()  # of which a reducer that is cut off has not heard
        summary = await _Backup(operator, writer, amended=amended).run(asks_ledger=knows_deletions)
        if not await read_ledger() or not knows_deletions:
            summary.lacks.append(WITHOUT_LEDGER)
        summary.excuse(amended)
        writer.header.lacks = summary.lacks
        summary.file = str(backup_file.incomplete(path) if summary.lacks else path)
        return summary


async def copy_some(
    operator: Operator,
    writer: Writer,
    now: Reach,
    keys: Keys,
    max_bytes: int,
    only_late: Set[int],
    amended: Amendments | None = None,
) -> Copied:
    """Copy these ascending jobs, and wait for no reducer. One that fails is dropped from `now`.

    The caller has the counted reports of the jobs of `only_late`, so those may be left out.
    """
    return await _Backup(operator, writer, keys, max_bytes, only_late, amended).run_once(now)


class _Backup:
    def __init__(
        self,
        operator: Operator,
        writer: Writer,
        only: Keys | None = None,
        max_bytes: float = float("inf"),
        only_late: Set[int] = frozenset(),
        amended: Amendments | None = None,
    ) -> None:
        self._amended, self._summary = amended or Amendments(), Summary()
        self._deleted, self._interrupted = list[int](), list[int]()
        self._operator, self._writer, self._only, self._max_bytes = operator, writer, only, max_bytes
        self._only_late = only_late
        self._listed: Keys = np.zeros(0, np.uint64)  # of `only`
        self._silent: set[str] = set()  # nodes that stopped answering, and may have had better copies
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
        self._nodes: list[Node] = []  # as the reducers know them

    async def run(self, *, asks_ledger: bool = True) -> Summary:
        self._nodes = [] if asks_ledger else self._operator.config.nodes
        copied: dict[str, set[int]] = {}  # by reducer, the partitions that were copied from it
        give_up_at, has_given_up = None, False
        while True:
            homes, partition_map = await self._cluster()
            votes = Counter(p for some in copied.values() for p in some)
            short = {p for p in range(PARTITIONS) if votes[p] < partition_map.placement(p).quorum}
            if not short or has_given_up:
                break
            if give_up_at:
                await asyncio.sleep(RESTART_POLL_S)
            for name, home in homes.items():
                if name in copied and not any(
                    name in partition_map.placement(p).reducers for p in short - copied[name]
                ):
                    continue
                with suppress(Unavailable):
                    voting = await self._copy_from(name, home, await self._list(home))
                    copied[name] = copied.get(name, set()) | voting
            has_given_up = bool(give_up_at and time.monotonic() > give_up_at)
            give_up_at = give_up_at or time.monotonic() + RESTART_TIMEOUT_S
        if not copied:
            raise Unavailable("no reducer can answer")
        summary = await self._finish([homes[name] for name in copied if name in homes])
        summary.without_late = await self._copy_late(homes, partition_map)
        summary.lacks += [about_short(short, partition_map, copied)] if short else []
        return summary

    async def _cluster(self) -> tuple[dict[str, Home], PartitionMap]:
        """Once the ledger has failed to say, the reducers are asked."""
        if not self._nodes:
            with suppress(Unavailable):
                return await _cluster(self._operator)
        now = await reach(self._operator.link, self._nodes or self._operator.config.nodes)
        self._nodes = now.nodes
        return reducers_of(now.nodes), now.map

    async def run_once(self, now: Reach) -> Copied:
        homes = {name: home for name, home in reducers_of(now.nodes).items() if name in now.answers}
        listings = dict[str, list[Listing]]()

        async def list_one(name: str) -> None:
            try:
                listings[name] = await self._list(homes[name])
            except Unavailable:
                del now.answers[name]

        await asyncio.gather(*map(list_one, homes))  # at one moment, so that their late reports seldom differ
        for name in random.sample(list(listings), len(listings)):  # the first does most of the work
            try:
                voting = await self._copy_from(name, homes[name], listings[name])
                now.answers[name].partitions = list(voting.intersection(now.answers[name].partitions))
            except Unavailable:
                del now.answers[name]
        summary = await self._finish([homes[name] for name in now.answers])
        summary.without_late = await self._copy_late(homes, now.map)
        return Copied(
            summary, self._listed, self._seen, np.array(self._written, np.uint64), self._interrupted
        )

    def _add(self, jobs: dict[int, CheckedJob]) -> None:
        jobs = {key: backup_file.screened(job, self._amended) for key, job in jobs.items()}
        self._deleted += [key for key, job in jobs.items() if job.closed.is_deleted]
        self._interrupted += [key for key, job in jobs.items() if _is_interrupted(job.closed)]
        self._writer.add([_as_first_closed(job) for job in jobs.values()])
        self._written.extend(jobs)
        for closed, packed, *_ in jobs.values():
            self._closed_ms.append(closed.closed_ms)
            self._has_counted.append(_has_counted(packed))
            self._late_before_ns.append(closed.late_before_ns)
            self._is_usable.append(_has_counted(packed) or closed.digest == NO_REPORTS)

    async def _copy_late(self, homes: dict[str, Home], partition_map: PartitionMap) -> list[str]:
        """Merge in what each replica has beyond the first. Returns the jobs for which too few could."""
        written = np.frombuffer(self._written, np.uint64)
        order = written.argsort()
        order = order[~np.isin(written.take(order), np.array(self._deleted, np.uint64))]
        ascending, silent = written.take(order), set[str]()
        takes_broken = self._only is not None
        for name in self._late.reducers() if len(ascending) else ():
            keys = self._late.wanted_from(name, ascending)
            with suppress(Unavailable):
                while len(keys) and name in homes:
                    page = await self._fetch(homes[name], keys[:PAGE_JOBS].tolist())
                    numbers = order.take(ascending.searchsorted(keys[: len(page)])) + 1
                    for number, job in zip(numbers.tolist(), page.values(), strict=True):
                        if job and job.late:
                            self._writer.add_late(number, job.late)
                        elif job and not _has_counted(job):  # it may have expired since the first copy
                            self._has_counted[number - 1] = False
                    self._note_late(name, _checked(page))
                    keys = keys[len(page) :]
                if name in homes and takes_broken:
                    keys = self._late.wanted_from(name, ascending)
                    await self._copy_broken(
                        name, homes[name], keys, order.take(ascending.searchsorted(keys)) + 1
                    )
                    keys = keys[:0]
            if len(keys):
                silent.add(name)
        closed_ms = np.frombuffer(self._closed_ms, np.uint64).take(order)
        has_counted = np.frombuffer(self._has_counted, np.bool_).take(order)
        is_usable = np.frombuffer(self._is_usable, np.bool_).take(order)
        before_ns = np.frombuffer(self._late_before_ns, np.uint64).take(order)
        is_kept = has_counted & (closed_ms >= self._late.latest_from_ms())
        has_expired = (closed_ms < expired_before_ms(self._operator)) & ~is_kept
        is_short = self._late.are_short(ascending, closed_ms, partition_map)
        is_awaited = np.zeros(len(ascending), bool)
        for at in np.flatnonzero(before_ns).tolist():  # its restore may have been cut short
            is_awaited[at] = are_awaited(int(before_ns[at]), self._writer.late(int(order[at]) + 1))
        is_short |= is_awaited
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
            digests["tag"][at] = self._writer.late_tag(int(order[jobs[at]]) + 1) or digests["tag"][at]
        self._writer.add_digests(digests)
        tags = self._late.unproven | lacked
        for key in self._deleted:
            tags.pop(key, None)
        if self._only is not None:
            # A series copies these again once a quorum answers, and no tag of this copy need fit that one.
            is_lost = self._late.show_loss(ascending, closed_ms, silent) | is_awaited
            for key in ascending[is_lacking & ~is_lost].tolist():
                tags.pop(key, None)
        rows = order.take(ascending.searchsorted(np.fromiter(tags, np.uint64, len(tags)))) + 1
        header.late_tags = dict(zip(rows.tolist(), tags.values(), strict=True))
        return [
            self._summary.name(self._writer.closed(number))
            for number in (order[is_short & ~has_expired] + 1).tolist()
        ]

    def _note_late(self, name: str, jobs: dict[int, CheckedJob | None]) -> None:
        self._late.note_copied(
            name, {key: job.packed.late for key, job in jobs.items() if job and job.packed.late}
        )

    async def _list(self, home: Home) -> list[Listing]:
        pages: list[Listing] = []
        only = None if self._only is None else self._only.tobytes()
        while not pages or (pages[-1].keys and only is None):
            start = int.from_bytes(pages[-1].keys[-8:], "little") + 1 if pages else 0
            pages.append(
                await self._operator.link.call(
                    home[0], ListJobs(home[1], start, only), Listing, LIST_TIMEOUT_S
                )
            )
        return pages

    async def _copy_from(self, name: str, home: Home, pages: list[Listing]) -> set[int]:
        self._open |= pages[0].open
        keys = np.frombuffer(b"".join(page.keys for page in pages), np.uint64)
        places = np.frombuffer(b"".join(page.places for page in pages), np.uint64)
        voting = set(pages[0].partitions).intersection(*(page.partitions for page in pages))
        self._late.note_listing(name, keys, pages, voting)
        if self._only is not None:
            self._listed = np.union1d(self._listed, keys)
        is_new = ~np.isin(keys, self._seen, assume_unique=True)
        keys, done = keys[is_new][places[is_new].argsort()], 0
        if self._writer.size_bytes >= self._max_bytes:
            return voting
        fetching = asyncio.create_task(self._fetch(home, keys[:PAGE_JOBS].tolist()))
        try:
            while done < len(keys):
                jobs = await fetching
                if self._writer.size_bytes >= self._max_bytes:
                    keys = keys[: done + len(jobs)]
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
        export = Export(home[1], keys, {key for key in keys if key in self._only_late})
        answer = await self._operator.link.call(home[0], export, list[PackedJob | None])
        return dict(zip(keys, answer, strict=False))

    async def _copy_broken(self, name: str, home: Home, keys: Keys, numbers: NDArray[np.integer]) -> None:
        """What is left of late reports that have a hole. With a series' earlier copy, they may be whole."""
        wanted = dict(zip(keys.tolist(), numbers.tolist(), strict=True))
        while wanted and (
            found := await self._operator.link.call(
                home[0], ExportBroken(home[1], list(wanted)), list[BrokenLate]
            )
        ):
            self._late.note_broken(name, [debt for one in found for debt in one.debts])
            for key, rows, _ in found:
                if (number := wanted.pop(key)) and rows:
                    self._writer.add_late(number, rows)

    async def _finish(self, homes: list[Home]) -> Summary:
        """Ask every reducer for the jobs that have no good copy yet."""
        summary, incomplete = self._summary, sorted(self._incomplete)
        for at in range(0, len(incomplete), PAGE_JOBS):
            best = await self._best_copies(homes, incomplete[at : at + PAGE_JOBS])
            found = [saved for saved in best.values() if saved]
            self._add({key: saved for key, saved in best.items() if saved})
            summary.damaged += 0 if self._silent else len(best) - len(found)
            summary.without_reports += [
                summary.name(s.closed) for s in found if _lacks_reports(self._operator, s)
            ]
        keys = np.fromiter(self._open, np.uint64, len(self._open))
        summary.open = sorted(self._open[key] for key in keys[~np.isin(keys, self._seen)].tolist())
        summary.jobs = self._writer.header.jobs
        if self._silent:
            summary.lacks.append(f"the jobs and reports that only {', '.join(sorted(self._silent))} can read")
        return summary

    async def _best_copies(self, homes: list[Home], keys: list[int]) -> dict[int, CheckedJob | None]:
        """A silent reducer is waited for, since its silence does not show that a job is damaged."""
        best: dict[int, CheckedJob | None] = dict.fromkeys(keys)
        unasked, give_up_at = homes[:], time.monotonic() + RESTART_TIMEOUT_S
        while True:
            for home in unasked[:]:
                keys = [key for key, saved in best.items() if not saved or not _has_counted(saved.packed)]
                with suppress(Unavailable):
                    while keys:
                        page = _checked(await self._fetch(home, keys))
                        best |= {key: saved for key, saved in page.items() if saved}
                        keys = keys[len(page) :]
                    unasked.remove(home)
            if not unasked or all(saved and _has_counted(saved.packed) for saved in best.values()):
                return best
            if time.monotonic() > give_up_at or self._silent or self._only is not None:
                self._silent.update(node.name for node, _ in unasked)
                return best
            await asyncio.sleep(RESTART_POLL_S)


async def restore(operator: Operator, path: Path, is_current: bool = False) -> Summary:
    """Safe to repeat. It replaces no job, and repairs lost reports of those that the cluster already has."""
    header = backup_file.read_header(path)
    summary = Summary(lacks=header.lacks)
    summary.tokens_off = await backup_ledger.restore(operator.ledger, header.ledger, is_current)
    vouched = await backup_ledger.vouched_for(operator.ledger, header.ledger) if is_current else None
    await load(operator, backup_file.read(path), [backup_file.read_digests(path)], summary, vouched)
    summary.shares_off = len(await read_held(operator.ledger))
    return summary


async def load(
    operator: Operator,
    jobs: Iterator[CheckedJob | None],
    digests: list[Rows],
    summary: Summary,
    vouched: Set[JobPlace] | None = None,
    displaced: list[CheckedJob] | None = None,
) -> None:
    """Restore the jobs, which a thread reads, and then the `digests` of the late reports that they lack.

    New jobs' shares are left off, unless `vouched` is given. Those of its jobs are then turned on.
    If there is a `displaced`, it gets the jobs whose ids are taken, and `summary` does not name them.
    """
    holds_shares = vouched is None
    pages, turn, silent = _pages(jobs, summary), asyncio.Lock(), set[str]()
    settled = array("Q")  # the jobs that come with their late reports, or with word of their loss
    additions = list[CheckedJob]()  # one that overtook its job would decide it without its counted reports

    async def load_page(page: list[CheckedJob]) -> None:
        refused = await _load_page(operator, page, silent, summary, holds_shares)
        if displaced is None:
            summary.conflicting += [one.closed.summary.id for one in refused]
        else:
            displaced.extend(refused)

    async def work() -> None:
        while True:
            async with turn:
                if not (page := await asyncio.to_thread(lambda: next(pages, None))):
                    return
            settled.extend(key_of(one.closed.summary.id) for one in page if one.packed.late or one.lacks_late)
            additions.extend(filter(_is_addition, page))
            await load_page(list(filterfalse(_is_addition, page)))
            if vouched:
                places = vouched & {(one.closed.accepted_ms, one.closed.key) for one in page}
                await amend_all(operator.ledger, dict.fromkeys(places, Amendment.confirmed))

    lanes = [asyncio.create_task(work()) for _ in range(PAGES_AT_ONCE)]
    try:
        await asyncio.gather(*lanes)
    finally:
        for lane in lanes:
            lane.cancel()
    for page in _pages(iter(additions), summary):
        await load_page(page)
    debts = np.concatenate([table_of([]), *digests])
    debts = debts[~np.isin(debts["key"], np.array(settled, np.uint64))]
    for at in range(0, len(debts), PAGE_DEBTS):
        await _send_debts(operator, debts_in(debts[at : at + PAGE_DEBTS]), silent)
    if summary.without_reports or summary.without_late:
        summary.excuse(take_all(Amendments(), (await read_after(operator.ledger, 0))[1]))


def _is_addition(saved: CheckedJob) -> bool:
    """Whether it only has more late reports of a job that came before, as in `parts.read`."""
    return saved.packed.counted == b""


async def _load_page(
    operator: Operator, page: list[CheckedJob], silent: set[str], summary: Summary, holds_shares: bool
) -> list[CheckedJob]:
    """Each job goes to its first replica, which decides it. Returns those whose ids another job has."""

    async def send(names: tuple[str, ...], jobs: list[CheckedJob]) -> list[Outcome]:
        replicas = {name: homes[name] for name in names if name in homes}
        return await _restore_to(operator, replicas, majority(len(names)), jobs, silent, holds_shares)

    (homes, partition_map), refused = await _cluster(operator), list[CheckedJob]()
    while page:
        groups = _by_replicas(page, partition_map, summary)
        outcomes = await asyncio.gather(*map(send, groups, groups.values()))
        sent_by, (homes, partition_map), page = partition_map, await _cluster(operator), []
        is_unmoved = partition_map == sent_by
        for (names, jobs), some in zip(groups.items(), outcomes, strict=True):
            for saved, outcome in zip(jobs, some, strict=True):
                if not is_unmoved and _replicas_of(saved, partition_map) != names:
                    page.append(saved)  # what went straight into archives may have gone to ones that had left
                elif outcome == "conflicts":
                    refused.append(saved)
                else:
                    _count(operator, saved, outcome, summary)
    return refused


async def _send_debts(operator: Operator, debts: list[Debt], silent: set[str]) -> None:
    """Of late reports that had expired, or whose job the file has lost. An older backup may lack some."""
    (homes, partition_map), groups = await _cluster(operator), dict[tuple[str, ...], list[Debt]]()
    for debt in debts:
        groups.setdefault(partition_map.placement_of(debt[0]).reducers, []).append(debt)
    for names, some in groups.items():
        replicas = {name: homes[name] for name in names if name in homes}
        await _send(operator, replicas, majority(len(names)), [], {}, {}, silent, some)


def _replicas_of(saved: CheckedJob, partition_map: PartitionMap) -> tuple[str, ...]:
    return partition_map.placement_of(saved.closed.key).reducers


def _by_replicas(
    page: list[CheckedJob], partition_map: PartitionMap, summary: Summary
) -> dict[tuple[str, ...], list[CheckedJob]]:
    """Less the jobs that must wait for an upgrade, which `summary` gets."""
    groups: dict[tuple[str, ...], list[CheckedJob]] = {}
    for saved in page:
        if partition_map.known_format < OLDEST_PEER_FORMAT:
            summary.too_new.append(saved.closed.summary.id)
        else:
            groups.setdefault(_replicas_of(saved, partition_map), []).append(saved)
    return groups


def _count(operator: Operator, saved: CheckedJob, outcome: Outcome, summary: Summary) -> None:
    summary.jobs += not _is_addition(saved)
    if (saved.lacks_late or outcome == "lacks") and not _has_expired(operator, saved.closed):
        summary.without_late.append(summary.name(saved.closed))
    if _lacks_reports(operator, saved):
        summary.without_reports.append(summary.name(saved.closed))


def _pages(jobs: Iterator[CheckedJob | None], summary: Summary) -> Iterator[list[CheckedJob]]:
    page, shards, size = [], 0, 0
    for saved in jobs:
        if not saved:
            summary.damaged += 1
            continue
        page.append(saved)
        shards += saved.closed.summary.shards if saved.packed.counted or saved.packed.late else 0
        size += len(saved.closed.body) + len(saved.packed.counted or b"") + len(saved.packed.late or b"")
        if len(page) >= PAGE_RESULTS or shards >= PAGE_SHARDS or size >= PAGE_BYTES:
            yield page
            page, shards, size = [], 0, 0
    if page:
        yield page


async def _restore_to(
    operator: Operator,
    homes: dict[str, Home],
    quorum: int,
    jobs: list[CheckedJob],
    silent: set[str],
    holds_shares: bool = False,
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
    return await _send(operator, homes, quorum, packed, lost, tags, silent, holds_shares=holds_shares)


async def _send(
    operator: Operator,
    homes: dict[str, Home],
    quorum: int,
    jobs: list[PackedJob],
    lost_late: LostLate,
    tags: LateTags,
    silent: set[str],
    debts: Sequence[Debt] = (),
    holds_shares: bool = False,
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
                    late_tags=tags,
                    debts=list(debts),
                    holds_shares=holds_shares and not outcomes,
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
