"""Lets a resend past a closed job's limits on late reports, since it adds nothing. See `crowding`."""

import asyncio
from functools import partial

import numpy as np
from numpy.typing import NDArray

from clippool.model.errors import ClippoolError, Unavailable
from clippool.model.report import Refusal
from clippool.model.rollouts import Layout
from clippool.model.rows import Rows, report_dtype
from clippool.model.spec import Spec
from clippool.protocol.ingest.ended_tokens import take_uris
from clippool.protocol.ingest.intake import as_kept, names_in
from clippool.protocol.messages import Append
from clippool.protocol.reports.draws.sent import with_sent_packed
from clippool.protocol.reports.uris import in_sources
from clippool.protocol.reports.values import CONFLICTING, Closed, Reports, row_dtype
from clippool.reducer.ingest import Ingest
from clippool.reducer.jobs import Jobs
from clippool.reducer.ports import Ports
from clippool.reducer.sharing import SharedReads
from clippool.reducer.tasks import Tasks
from clippool.reducer.wide import Done
from clippool.storage.index import Keys, row_hashes

REST_RATIO, MAX_REST_S = 9, 5.0  # after a read, so that a looping worker keeps the replicas little busy


def _hashes(spec: Spec, *sets: Reports) -> Keys:
    found = [np.zeros(0, np.uint64)]
    for rows in (with_sent_packed(Layout.of(spec), one).array.copy() for one in sets if not one.is_empty):
        rows["attempt"] &= CONFLICTING - 1
        found.append(row_hashes(rows))
    return np.sort(np.concatenate(found))


class PastLimits:
    def __init__(self, jobs: Jobs, ingest: Ingest, ports: Ports, tasks: Tasks) -> None:
        self._jobs, self._ingest, self._offload, self._now = jobs, ingest, ports.offload, ports.clock.now
        self._reads, self._rest_until = SharedReads[tuple[tuple[str, ...], Keys]](), 0.0
        ingest.on_past_limits = lambda *request: tasks.spawn(self._answer(*request))

    async def _answer(
        self, frame: Append, past: list[Refusal], refused: list[Refusal], conflicting: list[int], done: Done
    ) -> None:
        """`frame` has the rows of `past`, and `refused` is the rest of their request's refusals."""
        try:
            are_held = await self._are_held(frame)
        except Unavailable as error:
            are_held = np.zeros(len(past), bool)
            past = [Refusal(one.index, "unavailable", str(error)) for one in past]
        indexes = [past[at].index for at in are_held.nonzero()[0]]
        refused = refused + [past[at] for at in (~are_held).nonzero()[0]]

        def finish(more: list[Refusal], differing: list[int]) -> None:
            every = refused + [Refusal(indexes[one.index], one.code, one.detail) for one in more]
            every.sort(key=lambda one: one.index)
            done(every, sorted([*conflicting, *map(indexes.__getitem__, differing)]))

        if indexes:
            self._ingest.resend(frame, are_held.nonzero()[0].tolist(), finish)
        else:
            finish([], [])

    async def _are_held(self, frame: Append) -> NDArray[np.bool_]:
        rows: Rows = np.frombuffer(frame.rows, report_dtype(len(frame.metrics) or 1))
        found = np.zeros(len(rows), bool)
        for key in np.unique(rows["job"]).tolist():
            metrics, held = await self._reads.get(key, partial(self._read, key))
            if len(held) and set(frame.metrics) <= set(metrics) and bool(frame.metrics) == bool(metrics):
                own = as_kept(frame, places := (rows["job"] == key).nonzero()[0], metrics)[1]
                forms = [own := own.view(row_dtype(len(metrics) or 1))]
                if uris := take_uris(frame, places):
                    forms.append(in_sources(own, names_in(frame), uris)[0])
                for hashes in map(row_hashes, forms):
                    found[places] |= held.take(held.searchsorted(hashes), mode="clip") == hashes
        return found

    async def _read(self, key: int) -> tuple[tuple[str, ...], Keys]:
        """The job's metrics, and the hashes of its counted and late rows, unless those are gone."""
        await asyncio.sleep(self._rest_until - self._now())
        began, sets = self._now(), list[Reports]()
        try:
            if not isinstance(closed := await self._jobs.with_key(key), Closed):
                raise Unavailable("this node has yet to hear that its job has closed")
            for read in self._jobs.stored, self._jobs.late:
                try:
                    sets.append(await read(closed))
                except Unavailable:
                    raise
                except ClippoolError:  # they have expired, or the job is deleted
                    continue
            spec = closed.spec
            return spec.metric_names if spec.metrics else (), await self._offload(
                partial(_hashes, spec, *sets)
            )
        finally:
            self._rest_until = self._now() + min(REST_RATIO * (self._now() - began), MAX_REST_S)
