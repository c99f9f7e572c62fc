"""Keeps a series' parts up to date with the cluster's archives.

Each reducer lists its new records. A job is copied if one of its records has a mark that the series lacks.
Late reports trickle in for minutes, so a copy that is made only for them leaves the counted reports out.
"""

import asyncio
import time
from collections.abc import Set
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from clippool.model.errors import Unavailable
from clippool.model.rows import Rows
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import backup_file, copying, parts
from clippool.node.backup.copying import Summary
from clippool.node.backup.reach import Reach
from clippool.node.backup.series import CLOSED, MARKS, Series
from clippool.protocol.job.amendments import Amendments
from clippool.protocol.placement.layout import reducers_of
from clippool.server.changes import ListRecords, Records
from clippool.storage.index import Keys, partitions_of
from clippool.storage.segment import TABLE

PART_JOBS = 10_000
CHECKED_AT_ONCE = 4 * parts.READERS
MAX_RECENT = 2**18
MAX_RETRY_S = 86_400


class _Numbers:
    """A set in 8 bytes a member. Recent ones are kept apart, so that adding a few does not move them all."""

    def __init__(self) -> None:
        self._old = self._recent = np.zeros(0, np.uint64)

    def add(self, numbers: Keys) -> None:
        self._recent = np.sort(np.append(self._recent, numbers))
        if len(self._recent) > MAX_RECENT:
            both = np.sort(np.append(self._old, self._recent), kind="stable")
            self._old, self._recent = both[np.append(True, both[1:] != both[:-1])], both[:0].copy()

    def has(self, numbers: Keys) -> NDArray[np.bool_]:
        found = np.zeros(len(numbers), bool)
        for held in filter(len, (self._old, self._recent)):
            found |= held.take(held.searchsorted(numbers), mode="clip") == numbers
        return found


class ClosedSaver:
    def __init__(self, series: Series, operator: Operator, every_s: float) -> None:
        self._series, self._operator, self._every_s = series, operator, every_s
        self.damaged_parts: set[str] = set()
        self.amended = Amendments()
        self._clean: dict[str, int] = {}  # by part: it has none of the first so many deleted jobs
        self._forget()

    def _forget(self) -> None:
        self._parts: set[str] = set()
        self._marks, self._keys = _Numbers(), _Numbers()
        self._cursors: dict[str, ListRecords] = {}
        self._unsaved = parts.no_marks()
        self._waited: Keys | None = None  # the jobs left from the last round, or None if none may wait now
        # By key, the jobs that could not be saved whole: when to try again, and the last pause.
        self.troubled: dict[int, tuple[float, float]] = {}
        self._summaries: dict[int, Summary] = {}  # of the last tries at those, if they gave the job's id

    @property
    def names(self) -> Set[str]:
        """The parts that it relies on."""
        return self._parts

    def have_results(self, keys: set[int]) -> set[int]:
        """Less the jobs that a restore has interrupted, whose pieces `resume` still needs."""
        asked = np.fromiter(keys, np.uint64, len(keys))
        interrupted = set(asked[self._marks.has(parts.interruptions_of(asked))].tolist())
        return set(asked[self._keys.has(asked)].tolist()) - (interrupted - self.amended.deleted.keys())

    def have_whole_results(self, keys: set[int]) -> set[int]:
        """Also less the jobs whose results or counted reports it has yet to save."""
        lacking = self._unsaved["key"][~self._lack_only_late(self._unsaved)]
        asked = np.fromiter(self.have_results(keys), np.uint64)
        return set(asked[~np.isin(asked, lacking)].tolist())

    def troubled_ids(self) -> list[str]:
        ids = {f"key {key:016x}" for key in self.troubled.keys() - self._summaries.keys()}
        for summary in {id(one): one for one in self._summaries.values()}.values():
            summary.excuse(self.amended)
            lacking = summary.without_late + summary.without_reports
            ids.update(one for one in lacking if self._summaries.get(key_of(one)) is summary)
        return sorted(ids)

    def has_waiting(self) -> bool:
        """Whether `save` left any late reports for the next round."""
        return bool(self._are_waiting().any())

    def _are_waiting(self) -> NDArray[np.bool_]:
        if self._waited is None:
            return np.zeros(len(self._unsaved), bool)
        return self._lack_only_late(self._unsaved) & ~np.isin(self._unsaved["key"], self._waited)

    def _lack_only_late(self, jobs: Rows) -> NDArray[np.bool_]:
        has = self._marks.has
        return has(parts.marks_of("results", jobs)["mark"]) & has(parts.marks_of("counted", jobs)["mark"])

    async def save(self, reach: Reach, *, may_wait: bool) -> bool:
        """Work for about one interval, newest jobs first. Returns whether it has caught up.

        A reducer that fails is dropped from `reach`. With `may_wait`, a saved job that has got late reports
        since the last round is left for the next, by when it often has more.
        """
        self._waited = self._unsaved["key"] if may_wait and self._cursors else None
        until = time.monotonic() + self._every_s
        unlisted = list(reach.answers)
        while True:
            have_more = await asyncio.gather(*(self._list(reach, name) for name in unlisted))
            unlisted = [name for name, has_more in zip(unlisted, have_more, strict=True) if has_more]
            if len(keys := self._due()):
                await self._save_part(reach, keys)
            if (is_done := not unlisted and not len(self._due())) or time.monotonic() > until:
                return is_done

    def read_marks(self) -> None:
        """Call it before each round."""
        names = self._series.sizes(CLOSED).keys()
        self.damaged_parts.intersection_update(names)
        if self._parts - names:
            self._forget()
        found = parts.read_marks(self._series, names - self._parts)
        self._parts.update(found)
        self._note_saved(np.concatenate([parts.no_marks(), *found.values()]))

    def _note_saved(self, marks: Rows) -> None:
        if len(marks):
            self._marks.add(marks["mark"])
            self._keys.add(marks["key"])
            self._unsaved = self._unsaved[~self._marks.has(self._unsaved["mark"])]

    async def _list(self, reach: Reach, name: str) -> bool:
        node, index = reducers_of(reach.nodes)[name]
        try:
            listed = await self._operator.link.call(
                node, self._cursors.get(name, ListRecords(index)), Records
            )
        except Unavailable:
            reach.answers.pop(name, None)
            return False
        self._cursors[name] = ListRecords(index, listed.run, listed.read)
        for kind, table in listed.tables.items():
            records = np.frombuffer(table, TABLE)
            latest = records.take(np.unique(records["key"], return_index=True)[1])
            marks = parts.marks_of(kind, latest)
            if len(new := marks[~self._marks.has(marks["mark"])]):
                self._unsaved = parts.distinct([self._unsaved, new])
        return listed.has_more

    def _due(self) -> Keys:
        now, rows = time.monotonic(), self._unsaved[~self._are_waiting()]
        if resting := [key for key, (retry_at, _) in self.troubled.items() if now < retry_at]:
            rows = rows[~np.isin(rows["key"], np.array(resting, np.uint64))]
        if len(rows) > PART_JOBS:
            rows = rows.take(rows["closed_ms"].argpartition(-PART_JOBS)[-PART_JOBS:])
        return np.unique(rows["key"])

    async def _save_part(self, reach: Reach, keys: Keys) -> None:
        asked, others = len(reach.answers), self._unsaved["key"][~self._lack_only_late(self._unsaved)]
        only_late = set(keys[~np.isin(keys, others)].tolist())
        with backup_file.writing_in_memory() as writer:
            copied = await copying.copy_some(
                self._operator, writer, reach, keys, parts.PART_BYTES, only_late, self.amended
            )
            data = writer.contents()
        ids = {key_of(one) for one in copied.summary.without_late + copied.summary.without_reports}
        is_whole = np.isin(keys, copied.written) & ~np.isin(keys, np.array(list(ids), np.uint64))
        is_gone = ~np.isin(keys, copied.listed) & ~np.isin(partitions_of(keys), list(reach.short()))
        is_tried = np.isin(keys, copied.tried) | ~np.isin(keys, copied.listed)
        if len(reach.answers) < asked:  # one that failed meanwhile may have had the records that were marked
            is_whole[:] = is_gone[:] = is_tried[:] = False
        marks = self._unsaved[np.isin(self._unsaved["key"], copied.written)]
        is_short = ~np.isin(marks["key"], keys[is_whole])
        marks["mark"][is_short] = marks["key"][is_short]  # which says where the job lies, and no more
        interruptions = marks[np.isin(marks["key"], np.array(copied.interrupted, np.uint64))]
        interruptions["mark"] = parts.interruptions_of(interruptions["key"])
        marks = np.append(marks, interruptions)
        if len(marks):
            self._parts.add(await asyncio.to_thread(parts.add, self._series, data, marks, writer.has_reports))
        self._note_saved(marks)
        self._unsaved = self._unsaved[~np.isin(self._unsaved["key"], keys[is_gone])]
        self._summaries |= dict.fromkeys(ids, copied.summary)
        for key in self.troubled.keys() & keys[is_whole | is_gone].tolist():
            del self.troubled[key]
            self._summaries.pop(key, None)
        for key in keys[is_tried & ~is_whole & ~is_gone].tolist():
            pause_s = min(2 * self.troubled.get(key, (0, self._every_s / 2))[1], MAX_RETRY_S)
            self.troubled[key] = time.monotonic() + pause_s, pause_s

    def retry_now(self) -> None:
        self.troubled = dict.fromkeys(self.troubled, (0.0, self._every_s / 2))

    def tidy(self, expired_before_ms: float) -> None:
        """One step of compaction. A damaged part stays as it is, and the cluster's copies are saved anew."""
        sizes = self._series.sizes(CLOSED)
        sizes = {name: sizes[name] for name in sorted(sizes.keys() & self._parts - self.damaged_parts)}
        if names := parts.next_to_compact(sizes, expired_before_ms):
            self._compact(names, expired_before_ms)
        if self.amended.deleted:
            self._erase(expired_before_ms)

    def _compact(self, names: list[str], expired_before_ms: float) -> None:
        with suppress(FileNotFoundError):  # another writer has merged one
            merged, damaged = parts.compact(self._series, names, expired_before_ms, self.amended)
            if merged:
                self._parts = self._parts.difference(names) | {merged}
            else:
                self._save_again(damaged)

    def _erase(self, expired_before_ms: float) -> None:
        """Rewrite the parts that have deleted jobs, for about one interval."""
        deletions, until = sum(map(len, self.amended.deleted.values())), time.monotonic() + self._every_s
        self._clean = {name: self._clean.get(name, 0) for name in self._parts - self.damaged_parts}
        due = sorted((name for name, count in self._clean.items() if count < deletions), reverse=True)
        due.sort(key=self._clean.__getitem__)
        for at in range(0, len(due), CHECKED_AT_ONCE):
            for name, marks in parts.read_marks(self._series, due[at : at + CHECKED_AT_ONCE]).items():
                if np.isin(parts.erasures_in(marks, self.amended)["mark"], marks["mark"]).all():
                    self._clean[name] = deletions
                    continue
                self._compact([name], expired_before_ms)
                if time.monotonic() > until:
                    return
            if time.monotonic() > until:
                return

    def check(self, name: str) -> None:
        if name not in self.damaged_parts and not parts.is_sound(name, self._series.insist(CLOSED, name)):
            self._save_again([name])

    def _save_again(self, damaged: list[str]) -> None:
        self.damaged_parts.update(damaged)
        self._series.delete(MARKS, *damaged)
        self._forget()
