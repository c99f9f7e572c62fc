"""Tells whether a job that copies another with `from_job` is on its way, which no listing would show yet."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Extension
from clippool.protocol.reports.values import Entry
from clippool.reducer.peers import Peers

_ASK, _YES = "copies", b"yes"


class Copies:
    def __init__(self, state: State, peers: Peers) -> None:
        self._state, self._peers = state, peers
        self._sources: list[str] = []  # the `from_job` of each submit that this reducer is serving
        peers.handle_extension(_ASK, self._answer)

    @contextmanager
    def making(self, from_job: str) -> Iterator[None]:
        """Read that job and submit its copy inside this."""
        self._sources.append(from_job)
        try:
            yield
        finally:
            self._sources.remove(from_job)

    async def may_be_coming(self, job_id: str) -> bool:
        """Ask once the job is deleted, and before listing its copies."""

        async def ask(name: str) -> bool:
            answer = not self._peers.is_lost(name) and await self._peers.call(
                name, Extension(_ASK, job_id.encode())
            )
            return not answer or (isinstance(answer, Extension) and answer.body == _YES)

        return any(await asyncio.gather(*map(ask, self._peers.everyone)))

    async def _answer(self, body: bytes) -> bytes:
        """A submit that got no answer may still be decided by its replicas."""
        undecided = (job for job in self._state.jobs.values() if not job.entry)
        proposals = (
            one for job in undecided for one in (job.offered, job.register.accepted, job.register.submitted)
        )
        sources = [one.value.spec.from_job for one in proposals if one and isinstance(one.value, Entry)]
        return _YES if bytes(body).decode() in (*self._sources, *sources) else b""
