"""An operator's calls about workers, list them, ban one, or clear one."""

import asyncio
import hashlib
from abc import ABC, abstractmethod
from contextlib import suppress
from random import Random

from msgspec.structs import replace

from clippool.dispatch.port import SchedulingPort
from clippool.model.codec import from_json
from clippool.model.errors import ClippoolError, Unavailable
from clippool.model.fleet import Verdict, WorkerChoice, WorkerList, WorkerStatus
from clippool.model.presence import PRESENT, Presence
from clippool.model.scopes import owner_in, team_in

LOOK_BACK_MS = 7 * 86_400_000  # before a verdict, for closed jobs that counted the worker


class Operators(ABC):
    def __init__(self, port: SchedulingPort, random: Random) -> None:
        self._port, self._verdicts, self._random = port, port.verdicts, random

    @abstractmethod
    async def statuses(self) -> tuple[list[WorkerStatus], bool]:
        """Of the workers that leaders know, live or gone, and whether any may be missing."""

    async def workers(self) -> WorkerList:
        async def refresh() -> bool:
            with suppress(Unavailable):  # with no quorum, the verdicts that were last read are still of use
                await self._verdicts.refresh()
                return True
            return False

        (known, is_partial), is_fresh = await asyncio.gather(self.statuses(), refresh())
        reasons = dict(await asyncio.gather(*map(self._named_reason, self._verdicts.all)))
        workers, gone = (
            _with_whole_drains([one for one in known if one.live]),
            [one for one in known if not (one.live or one.reason)],
        )
        verdicts, closed_jobs = {one.worker: one for one in reversed(self._verdicts.all)}, {}
        shown = {(one.name, team) for one in workers if one.reason for team in (one.team, None)}
        workers += [_status_of(one) for one in self._verdicts.all if (one.worker, one.team) not in shown]
        if verdicts:
            since_ms = min(verdict.at_ms for verdict in verdicts.values()) - LOOK_BACK_MS
            try:
                closed_jobs = await self._port.closed_jobs_counting(sorted(verdicts), since_ms)
            except Unavailable:
                is_partial = True
        for at, worker in enumerate(workers):
            if worker.name in verdicts:
                reason = reasons.get((worker.name, worker.reason), worker.reason)
                workers[at] = replace(worker, reason=reason, closed_jobs=closed_jobs.get(worker.name, []))
        workers.sort(key=lambda worker: (worker.task or "", worker.name))
        gone.sort(key=lambda worker: worker.silent_s or 0)
        return WorkerList(workers, is_partial or not is_fresh, gone)

    async def _named_reason(self, verdict: Verdict) -> tuple[tuple[str, str | None], str]:
        """By its worker and its stored reason. Only its job has the name of its metric."""
        reason = verdict.reason
        if verdict.has_digests and verdict.metric and verdict.exhibit:
            with suppress(ClippoolError):
                spec, _ = await self._port.spec_and_owner(verdict.exhibit.job)
                reason = verdict.reason_naming(spec.metrics or ())
        return (verdict.worker, verdict.reason), reason

    async def ban(self, body: bytes, nonce: str = "", presence: Presence = PRESENT) -> bytes:
        worker, at_ms = from_json(body, WorkerChoice).worker, int(self._port.wall_s() * 1000)
        verdict = Verdict(worker=worker, kind="banned", reason="by an operator", at_ms=at_ms)
        return await self._change(worker, verdict, nonce, presence)

    async def clear(self, body: bytes, nonce: str = "", presence: Presence = PRESENT) -> bytes:
        return await self._change(from_json(body, WorkerChoice).worker, None, nonce, presence)

    async def _change(self, worker: str, verdict: Verdict | None, nonce: str, presence: Presence) -> bytes:
        """All tries of one call have the same nonce, and only the first is carried out."""
        call = ascii((worker, bool(verdict), nonce or self._random.getrandbits(128))).encode()
        request = hashlib.sha256(call).hexdigest()[:32].encode()
        ruling = await self._verdicts.rule(
            worker, verdict, request, presence.briefly() if nonce else presence
        )
        await self._verdicts.spread(ruling)
        return b"{}"


def _with_whole_drains(live: list[WorkerStatus]) -> list[WorkerStatus]:
    """Each task's leader sees only its own draws, and a worker is drained once none of them has any."""
    busy = {(one.name, one.team) for one in live if one.activity in ("working", "draining")}
    return [
        replace(one, activity="draining")
        if one.activity == "drained" and (one.name, one.team) in busy
        else one
        for one in live
    ]


def _status_of(verdict: Verdict) -> WorkerStatus:
    """A local conviction is listed under the team that it holds for."""
    team = owner_in(verdict.team) or team_in(verdict.team)
    return WorkerStatus(
        name=verdict.worker, task=verdict.task, standing=verdict.kind, reason=verdict.reason, team=team
    )
