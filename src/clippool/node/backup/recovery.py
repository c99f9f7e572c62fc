"""Restores a series into a running cluster, and carries on the jobs that were open in it."""

import asyncio
import hashlib
from array import array
from collections.abc import Callable, Collection, Container, Iterable

import msgspec
import numpy as np

from clippool.ledger.amendments import read_after, read_amendment, read_held
from clippool.model.errors import NotFound, Unavailable
from clippool.model.rows import Rows
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import backup_ledger, copying, histories, interrupted, parts
from clippool.node.backup.closed_early import add_late
from clippool.node.backup.copying import Summary
from clippool.node.backup.packs import KEPT, Piece
from clippool.node.backup.reach import Reach, reach
from clippool.node.backup.series import CLOSED, LEDGER, MARKS, OPEN, Series, path_of
from clippool.node.backup.topping_up import top_up
from clippool.protocol.job.amendments import Amendments
from clippool.protocol.job.outcome import iso_time
from clippool.protocol.job.verdicts import kept_out
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.reports.values import Entry
from clippool.server.open_jobs import MERGE_FORMAT
from clippool.server.supervised import KEPT_OUT_FORMAT, Resume
from clippool.storage.encoding import CheckedJob
from clippool.storage.index import Keys

SUFFIX = "-resumed"
MAX_ID_CHARS = 128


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
    namesakes = list[Entry]()
    jobs, summary.damaged = await asyncio.to_thread(interrupted.read_pieces, series, namesakes)
    marks, marked = await asyncio.to_thread(_survey, series)
    entries = {key: interrupted.entry_in(pieces) for key, pieces in jobs.items()}
    held = np.fromiter(jobs, np.uint64, len(jobs))
    have_results = np.isin(held, _keys_in(marks.values()))
    kept = [jobs[key] for key in held[have_results].tolist() if any(one.replica == KEPT for one in jobs[key])]
    jobs = {key: jobs[key] for key in held[~have_results].tolist()}
    if jobs and (why := await asyncio.to_thread(_why_unsure, series, marks)):
        summary.lacks.append(f"its open jobs, which were not restored: {why}")
        jobs = {}
    of_open = Summary()
    await copying.load(operator, interrupted.close_all(jobs, last.at_ms), [], of_open, vouched)
    amended = copying.take_all(Amendments(), (await read_after(operator.ledger, 0))[1])
    ids = {entry.id for key in jobs if (entry := entries[key]) and not amended.is_deleted(key, entry)}
    summary.interrupted = sorted(ids.difference(of_open.conflicting, of_open.too_new))
    summary.too_new = of_open.too_new
    summary.conflicting += sorted(one.id for one in namesakes if not amended.is_deleted(key_of(one.id), one))
    await _top_up_all(operator, {id: jobs[key_of(id)] for id in sorted(of_open.conflicting)}, summary)
    if unsure := [
        entry.id for key in jobs if (entry := entries[key]) and interrupted.lacks_a_redo(jobs[key])
    ]:
        summary.lacks.append(
            f"the reports from before a lost redo of these jobs: {', '.join(sorted(unsure))}"
        )
    jobs.clear()
    say("The open jobs are restored. Closed jobs follow, from the newest back")

    def noted(job: CheckedJob | None) -> CheckedJob | None:
        if job:
            found.append(key := job.closed.key)
            if (entry := entries.get(key)) and entry.accepted_ms > job.closed.accepted_ms:
                summary.conflicting.append(entry.id)  # the open job's id is taken by an earlier one's result
        return job

    digests, found = list[Rows](), array("Q")
    closed = map(noted, parts.read(series.each(CLOSED), marks, digests))
    await copying.load(operator, closed, digests, summary, vouched)
    await _add_late_all(operator, kept, summary)
    if (unread := len(np.setdiff1d(marked, np.array(found, np.uint64)))) > summary.damaged:
        summary.lacks.append(f"{unread:,} of the closed jobs that it lists")
    if series.lost:
        more = f" and {len(series.lost) - 1:,} more" * (len(series.lost) > 1)
        summary.lacks.append(f"what is in these objects, which are gone or damaged: {min(series.lost)}{more}")
    summary.shares_off = len(await read_held(operator.ledger))
    return summary


async def _top_up_all(operator: Operator, jobs: dict[str, list[Piece]], summary: Summary) -> None:
    """The series' open jobs, by the ids that the cluster has too."""
    if not jobs:
        return
    now, short = await reach(operator.link, await operator.nodes()), list[str]()
    for id, pieces in jobs.items():
        entry = interrupted.entry_in(pieces)
        assert entry, "only such a job was sent to the cluster"
        taken = [await top_up(operator, now, entry, some) for some in histories.split(entry, pieces)]
        if None not in taken:
            (summary.topped_up if all(taken) else short).append(id)
        elif not await _add_late_all(operator, [pieces], summary, now):
            may_lack_some = now.map.known_format < MERGE_FORMAT and now.map.accept_loss_before
            (summary.too_new if may_lack_some else summary.open).append(id)
    if short:
        summary.lacks.append(f"reports or redos that these open jobs could not take: {', '.join(short)}")


async def _add_late_all(
    operator: Operator, jobs: list[list[Piece]], summary: Summary, now: Reach | None = None
) -> bool:
    """For those of these jobs that have closed without some of their pieces. Returns whether any has."""
    outcomes = dict[str, bool | None]()
    for pieces in jobs:
        now = now or await reach(operator.link, await operator.nodes())
        if entry := interrupted.entry_in(pieces):
            outcomes[entry.id] = await add_late(operator, now, entry, pieces)
    summary.closed_early += sorted(id for id, is_whole in outcomes.items() if is_whole)
    if short := sorted(id for id, is_whole in outcomes.items() if is_whole is False):
        summary.lacks.append(f"reports or redos that these closed jobs could not take: {', '.join(short)}")
    return any(one is not None for one in outcomes.values())


def resumed_id(job_id: str) -> str:
    """
    >>> resumed_id("nightly"), len(resumed_id("x" * 128))
    ('nightly-resumed', 128)
    """
    if len(job_id) > (room := MAX_ID_CHARS - len(SUFFIX)):
        job_id = job_id[: room - 16] + hashlib.sha256(job_id.encode()).hexdigest()[:16]
    return job_id + SUFFIX


async def resume(operator: Operator, series: Series, only: Collection[str] = ()) -> Resumed:
    """Submit a job with `from_job` for each interrupted one, as its owner. Safe to repeat."""
    await asyncio.to_thread(list, series.each(LEDGER))  # no restore has read one that the store withholds
    jobs = (await asyncio.to_thread(interrupted.read_pieces, series))[0]
    by_part = await asyncio.to_thread(parts.all_marks, series)
    if why := await asyncio.to_thread(_why_unsure, series, by_part):
        raise Unavailable(why)
    marks = parts.distinct(by_part.values())
    keys = np.fromiter(jobs, np.uint64, len(jobs))
    have_ended = np.isin(keys, marks["key"]) & ~np.isin(parts.interruptions_of(keys), marks["mark"])
    jobs = {key: jobs[key] for key in keys[~have_ended].tolist()}
    entries = [
        one for one in map(interrupted.entry_in, jobs.values()) if one and (not only or one.id in only)
    ]
    if unknown := set(only).difference(one.id for one in entries):
        raise NotFound(f"job {min(unknown)} is not open in {series.location}")
    now, resumed = await reach(operator.link, await operator.nodes()), Resumed()
    homes = [reducers_of(now.nodes)[name] for name in now.answers]

    async def through(home: copying.Home, some: list[Entry]) -> None:
        for old in some:
            try:
                amended = await read_amendment(operator.ledger, (old.accepted_ms, key := key_of(old.id)))
                standings = interrupted.standings_in(jobs[key])
                deadline_s = max((note.deadline_s for _, note in standings), default=0)
                redone = sorted({name for redos, _ in standings for name in kept_out(redos)})
                if (
                    old.spec.task
                    and (redone or old.spec.without_workers)
                    and now.map.known_format < KEPT_OUT_FORMAT
                ):
                    raise Unavailable("keeping its redone workers out needs every node to be upgraded")
                if old.spec.task and interrupted.lacks_a_redo(jobs[key]):
                    raise Unavailable(
                        "the backup has lost a redo, so it cannot say which workers to keep out"
                    )
                labels = amended.labels_over(old.spec.labels) if amended.labels_ms else None
                changes = amended.teams, labels, deadline_s, redone, amended.held
                request = Resume(home[1], old.id, resumed_id(old.id), *changes)
                if not amended.is_deleted and await operator.link.call(home[0], request, bool):
                    resumed.jobs[old.id] = request.new_id
                elif only:
                    resumed.refused[old.id] = "no restore has interrupted it, or it was deleted"
            except Unavailable as error:
                resumed.refused[old.id] = str(error)

    entries.sort(key=lambda one: one.accepted_ms)
    await asyncio.gather(*(through(home, entries[at :: len(homes)]) for at, home in enumerate(homes)))
    return resumed
