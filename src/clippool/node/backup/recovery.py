"""Restores a series into a running cluster, and carries on the jobs that were open in it."""

import asyncio
from array import array
from collections.abc import Callable, Collection, Container, Iterable
from contextlib import suppress
from functools import partial
from itertools import chain, count
from typing import Any

import msgspec
import numpy as np

from clippool.ledger.amendments import read_amendment, read_held
from clippool.model.errors import NotFound, Unavailable
from clippool.model.rows import Rows
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import backup_ledger, copying, interrupted, namesakes, packs, parts
from clippool.node.backup.closed_early import export
from clippool.node.backup.copying import Summary
from clippool.node.backup.reach import Reach, reach
from clippool.node.backup.restoring import Restorer, is_up_to_date
from clippool.node.backup.series import CLOSED, LEDGER, MARKS, OPEN, Series, path_of
from clippool.protocol.job.outcome import iso_time
from clippool.protocol.job.verdicts import kept_out
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.reports.values import Entry
from clippool.server.supervised import Listing, ListJobs, Resume
from clippool.storage.encoding import CheckedJob, unpack_closed
from clippool.storage.index import Keys


class Resumed(msgspec.Struct):
    jobs: dict[str, str] = {}  # the new ids, by the old
    refused: dict[str, str] = {}  # why, by the old id


def _keys_in(marks: Iterable[Rows]) -> Keys:
    return np.concatenate([np.zeros(0, np.uint64), *(one["key"] for one in marks)])


def _survey(series: Series) -> tuple[dict[str, Rows], Keys]:
    """Each part's marks, and the jobs that any list of marks has, even one whose part is gone."""
    lists, marks = series.sizes(MARKS).keys(), parts.all_marks(series)
    return marks, _keys_in((marks | parts.read_marks(series, lists - marks.keys())).values())


def _why_unsure(series: Series, marks: Container[str]) -> str | None:
    """Nothing undoes an interruption or a resume, so both wait for all that may bear on an open job."""
    paths = [path_of(folder, name) for folder in (LEDGER, OPEN) for name in series.withheld(folder)]
    paths += [path_of(CLOSED, name) for name in series.withheld(CLOSED) if name not in marks]
    if not paths:
        return None
    return f"the store fails to give {', '.join(paths[:3])}. Repeat this, or delete what is lost for good"


async def restore(
    operator: Operator, series: Series, is_current: bool, say: Callable[[str], None]
) -> Summary:
    """The ledger, then the open jobs, then the closed ones from the newest back. It only reads the store."""
    last = await asyncio.to_thread(series.last_round)
    summary = Summary(lacks=last.lacks[:], whole_at=iso_time(last.whole_at_ms) if last.whole_at_ms else None)
    if not last.whole_at_ms and not last.lacks:
        summary.lacks = ["any job, since it has no record of a finished round"]
    copies = await asyncio.to_thread(list, series.values(LEDGER, dict[bytes, bytes]))
    if None in copies:
        summary.lacks.append("tokens, shares, limits and bans, whose copy is damaged")
    is_current &= None not in copies and not any(path.startswith(LEDGER) for path in series.lost)
    keys = dict[bytes, bytes]()
    for saved in filter(None, copies):
        keys = await backup_ledger.merged(keys, saved) if keys else saved
    summary.tokens_off = await backup_ledger.restore(operator.ledger, keys, is_current)
    vouched = await backup_ledger.vouched_for(operator.ledger, keys) if is_current else None

    # The pieces are read first, since a running cluster deletes them once it has saved the result.
    jobs, summary.damaged = await asyncio.to_thread(packs.read_all, series)
    marks, marked = await asyncio.to_thread(_survey, series)
    held = np.array([key for key, _ in jobs], np.uint64)
    have_results = set(held[np.isin(held, _keys_in(marks.values()))].tolist())
    beside_results = {job: jobs.pop(job) for job in list(jobs) if job[0] in have_results}
    if jobs and (why := await asyncio.to_thread(_why_unsure, series, marks)):
        summary.lacks.append(f"its open jobs, which were not restored: {why}")
        jobs = {}
    await (restorer := Restorer(operator, summary, vouched)).add_open(jobs, last.at_ms)
    jobs.clear()
    say("The open jobs are restored. Closed jobs follow, from the newest back")

    def noted(job: CheckedJob | None) -> CheckedJob | None:
        if job:
            found.append(job.closed.key)
        return job

    digests, found = list[Rows](), array("Q")
    closed = map(noted, parts.read(series.each(CLOSED), marks, digests))
    await restorer.add_closed(closed, digests, parts.shared_keys(marks.values()), beside_results)
    if (unread := len(np.setdiff1d(marked, np.array(found, np.uint64)))) > summary.damaged:
        summary.lacks.append(f"{unread:,} of the closed jobs that it lists")
    if series.lost:
        more = f" and {len(series.lost) - 1:,} more" * (len(series.lost) > 1)
        summary.lacks.append(f"what is in these objects, which are gone or damaged: {min(series.lost)}{more}")
    summary.shares_off = len(await read_held(operator.ledger))
    return summary


def resumed_id(job_id: str) -> str:
    return namesakes.with_suffix(job_id, "-resumed")


async def _closed_among(operator: Operator, now: Reach, keys: Iterable[int]) -> set[int]:
    wanted, homes = np.array(sorted(keys), np.uint64).tobytes(), reducers_of(now.nodes)
    found = set[int]()
    for node, index in map(homes.__getitem__, now.answers):
        with suppress(Unavailable):
            listing = await operator.link.call(node, ListJobs(index, 0, wanted), Listing)
            found.update(np.frombuffer(listing.keys, np.uint64).tolist())
    return found


async def _id_of_its_copy(operator: Operator, now: Reach, entry: Entry, pieces: list[packs.Piece]) -> str:
    """Of those that restores have interrupted, the first that has all of these pieces, or else the last."""
    last = entry.id
    for job_id in chain([entry.id], map(partial(namesakes.other_id, entry), count())):
        copy = (await export(operator, now.holders_of(key_of(job_id)), key_of(job_id)))[0]
        if not copy and job_id != entry.id:
            break
        if copy and unpack_closed(copy.closed).nonce == entry.nonce ^ 1:
            if is_up_to_date(copy, entry, pieces):
                return job_id
            last = job_id
    return last


async def resume(operator: Operator, series: Series, only: Collection[str] = ()) -> Resumed:
    """Submit a job with `from_job` for each interrupted one, as its owner. Safe to repeat."""
    await asyncio.to_thread(list, series.each(LEDGER))  # no restore has read one that the store withholds
    jobs = (await asyncio.to_thread(packs.read_all, series))[0]
    by_part = await asyncio.to_thread(parts.all_marks, series)
    if why := await asyncio.to_thread(_why_unsure, series, by_part):
        raise Unavailable(why)
    marks = parts.distinct(by_part.values())
    keys = np.array([key for key, _ in jobs], np.uint64)
    have_ended = np.isin(keys, marks["key"]) & ~np.isin(parts.interruptions_of(keys), marks["mark"])
    now, resumed = await reach(operator.link, await operator.nodes()), Resumed()
    entries = list[tuple[str, Entry]]()  # each with its id in the cluster
    saved = [(interrupted.entry_in(pieces), pieces) for pieces in jobs.values()]
    renamed = await _closed_among(operator, now, (key_of(namesakes.other_id(one)) for one, _ in saved if one))
    for (entry, pieces), has_ended in zip(saved, have_ended, strict=True):
        if entry and key_of(namesakes.other_id(entry)) in renamed:
            entries.append((await _id_of_its_copy(operator, now, entry, pieces), entry))
        elif entry and not has_ended:
            entries.append((entry.id, entry))
    entries = [one for one in entries if not only or one[0] in only]
    if unknown := set(only).difference(job_id for job_id, _ in entries):
        raise NotFound(f"job {min(unknown)} is not open in {series.location}")
    homes = [reducers_of(now.nodes)[name] for name in now.answers]

    async def through(home: copying.Home, some: list[tuple[str, Entry]]) -> None:
        for old_id, old in some:
            try:
                amended = await read_amendment(operator.ledger, (old.accepted_ms, key_of(old_id)))
                standings = interrupted.standings_in(pieces := jobs[key_of(old.id), old.nonce])
                deadline_s = max((note.deadline_s for _, note in standings), default=0)
                redone = sorted({name for redos, _ in standings for name in kept_out(redos)})
                if old.spec.task and interrupted.lacks_a_redo(pieces):
                    raise Unavailable(
                        "the backup has lost a redo, so it cannot say which workers to keep out"
                    )
                labels = amended.labels_over(old.spec.labels) if amended.labels_ms else None
                changes = amended.teams, labels, deadline_s, redone, amended.held, amended.priority
                versions = sorted({one for _, note in standings for one in note.versions})
                first_ids = None if only or old_id == old.id else (old.id, resumed_id(old.id))
                request = Resume(home[1], old_id, resumed_id(old_id), *changes, versions, first_ids)
                kind: Any = bool | list[str]
                if not amended.is_deleted and (answer := await operator.link.call(home[0], request, kind)):
                    resumed.jobs[old_id] = request.new_id if answer is True else answer[0]
                elif only:
                    resumed.refused[old_id] = "no restore has interrupted it, or it was deleted"
            except Unavailable as error:
                resumed.refused[old_id] = str(error)

    entries.sort(key=lambda one: one[1].accepted_ms)
    await asyncio.gather(*(through(home, entries[at :: len(homes)]) for at, home in enumerate(homes)))
    return resumed
