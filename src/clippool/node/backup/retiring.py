"""Decides which jobs' pieces a series no longer needs: those that a saved result covers.

A result has all that its job had saved, unless disks went back in time meanwhile. No disk is swapped under a
running reducer. So if the writer saw a job's whole life, and no reducer restarted or moved during it, the
result covers the job. Any other job's pieces are compared with its result, and are `KEPT` if that lacks some.
"""

import time
from contextlib import suppress

from clippool.node.backup import interrupted, parts
from clippool.node.backup.closed_early import covers
from clippool.node.backup.packs import Identity
from clippool.node.backup.reach import Reach
from clippool.node.backup.saving_closed import ClosedSaver
from clippool.node.backup.saving_open import OpenSaver
from clippool.node.backup.series import Series

CLOCKS_APART_MS = 3_600_000  # a result may be dated before its job
REST_PER_S = 9  # after comparing, so that it takes a tenth of the writer's time at most


class Retirer:
    def __init__(self, series: Series, open_saver: OpenSaver, closed: ClosedSaver) -> None:
        self._series, self._open, self._closed = series, open_saver, closed
        self._runs: dict[str, int] = {}  # by reducer, the last that it gave
        self._map_version = 0
        self._have_results: set[int] = set()  # keys, from before the latest survey
        self._compare_at = 0.0

    def note_survey(self, now: Reach) -> None:
        """Call it before the round saves anything. It shows any restart from before the results so far."""
        self._have_results = self._closed.have_whole_results({key for key, _ in self._open.ended()})
        runs = self._runs | {name: answer.run for name, answer in now.answers.items()}
        if (runs, now.map.version) != (self._runs, self._map_version) or now.short():
            self._open.covered.clear()
        self._runs, self._map_version = runs, now.map.version

    def deleted(self) -> set[Identity]:
        """A job whose entry has left the packs is known only by its key."""
        deleted = self._closed.amended.deleted
        return {
            job
            for job, accepted_ms in self._open.ended().items()
            if job[0] in deleted and (accepted_ms is None or accepted_ms in deleted[job[0]])
        }

    def needless(self, expired_ms: float) -> set[Identity]:
        """Reports that were saved before `expired_ms` have expired."""
        ended = {job: at_ms for job, at_ms in self._open.ended().items() if job[0] in self._have_results}
        kept = self._open.kept()
        doubted = {job: at_ms for job, at_ms in ended.items() if job not in self._open.covered}
        for job in kept:
            doubted.pop(job, None)
        if doubted and (began := time.monotonic()) >= self._compare_at:
            with suppress(FileNotFoundError):  # another writer has merged an object
                self._compare(doubted)
            self._compare_at = time.monotonic() + REST_PER_S * (time.monotonic() - began)
        return {
            job for job in ended if (kept[job] < expired_ms if job in kept else job in self._open.covered)
        }

    def _compare(self, doubted: dict[Identity, int | None]) -> None:
        """Pieces with no entry are what a rewritten pack has left of a job that was covered."""
        self._open.covered.update(job for job, at_ms in doubted.items() if at_ms is None)
        if not (accepted := {job: at_ms for job, at_ms in doubted.items() if at_ms is not None}):
            return
        jobs, since_ms = self._open.some_pieces(accepted), min(accepted.values()) - CLOCKS_APART_MS
        for result in parts.results_of(self._series, {key for key, _ in jobs}, since_ms):
            pieces = jobs.get(job := (result.closed.key, result.closed.nonce), [])
            if (entry := interrupted.entry_in(pieces)) and covers(result, entry, pieces):
                self._open.covered.add(job)
        self._open.keep(jobs.keys() - self._open.covered)
