"""Holds a team to its quota. A team that has none costs nothing here.

Each of its submits first reserves room with its *keeper*, the live reducer that its name hashes to. The
keeper counts the team's open jobs by asking every reducer, so it stores nothing, and any other can take over.
"""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial

import msgspec
from msgspec.msgpack import decode, encode

from clippool.model.errors import OverQuota, Unavailable
from clippool.model.quotas import Quota
from clippool.model.spec import key_of
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.reports.values import Closed, Entry
from clippool.protocol.timing import CALL_TIMEOUT_S
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports
from clippool.reducer.sharing import SharedReads
from clippool.reducer.tasks import Tasks, sweep

RESERVED_S = 60.0  # for a submit whose reducer never says how it ended
RECOUNT_S = 1.0  # another reducer may have been the keeper since an older count
REST_S = 0.05  # between counts, so that a team which keeps trying costs the others little


class _Reserve(msgspec.Struct, tag=1):
    """Answered with why the job is refused, or with nothing."""

    team: str
    ticket: int
    key: int
    shards: int
    quota: Quota


class _Release(msgspec.Struct, tag=2):
    """The submit has ended, so the next count shows whether it made a job."""

    team: str
    ticket: int


class _Open(msgspec.Struct):
    shards: dict[int, int]  # by key
    partitions: set[int]  # those in which the sender votes


@dataclass
class _Team:
    counted_at: float = -math.inf
    open: dict[int, int] = field(default_factory=dict)  # shards by key, with the reserved jobs
    reserved: dict[int, tuple[_Reserve, float]] = field(default_factory=dict)  # by ticket, and until when
    waiting: set[int] = field(default_factory=set)  # the tickets that await a count, and are not released

    def refusal(self, asked: _Reserve) -> str:
        others, quota = sum(self.open.values()) - self.open.get(asked.key, 0), asked.quota
        jobs = len(self.open) - (asked.key in self.open)
        if quota.open_jobs is not None and jobs >= quota.open_jobs:
            return f"team {asked.team} has a quota of {quota.open_jobs:,} open jobs, and has {jobs:,}"
        if quota.open_shards is not None and others + asked.shards > quota.open_shards:
            return (
                f"team {asked.team} has a quota of {quota.open_shards:,} shards in open jobs: it has "
                f"{others:,}, and this job has {asked.shards:,}"
            )
        return ""


class QuotaKeeper:
    def __init__(self, replica: Replica, peers: Peers, ports: Ports, tasks: Tasks) -> None:
        self._replica, self._peers, self._tasks = replica, peers, tasks
        self._now, self._random = ports.clock.now, ports.random
        self._teams: dict[str, _Team] = defaultdict(_Team)
        self._counts = SharedReads[None]()
        peers.handle_extension("quota", self._answer)
        peers.handle_extension("open jobs", self._list_open)

    @asynccontextmanager
    async def room_for(self, team: str, quota: Quota, key: int, shards: int) -> AsyncIterator[None]:
        """Submit the job inside this. Raises `OverQuota`."""
        if not (running := self._running()):
            raise Unavailable("this node hears no reducer that could check the team's quota")
        keeper = max(running, key=lambda name: key_of(f"{team} {name}"))
        asked = _Reserve(team, self._random.getrandbits(63), key, shards, quota)
        try:
            if why := await self._peers.call_extension(keeper, "quota", encode(asked), 2 * CALL_TIMEOUT_S):
                raise OverQuota(
                    f"{bytes(why).decode()}. Wait for a job, cancel one, or ask an admin for more"
                )
            yield
        finally:
            self._tasks.spawn(
                self._peers.call_extension(keeper, "quota", encode(_Release(team, asked.ticket)))
            )

    def _running(self) -> list[str]:
        peers = self._peers
        heard = (name for name in peers.everyone if name in peers.heartbeats and not peers.is_lost(name))
        return [name for name in heard if peers.heartbeats[name].run_id]

    async def _answer(self, body: bytes) -> bytes:
        asked = decode(body, type=_Reserve | _Release)
        team = self._teams[asked.team]
        if isinstance(asked, _Release):
            team.waiting.discard(asked.ticket)
            if reserved := team.reserved.get(asked.ticket):
                team.reserved[asked.ticket] = reserved[0], self._now()
            return b""
        if self._now() - team.counted_at > RECOUNT_S or team.refusal(asked):
            team.waiting.add(asked.ticket)
            await self._counts.get(asked.team, partial(self._count, asked.team))
            if asked.ticket not in team.waiting:
                raise Unavailable("the submit has ended")
            team.waiting.remove(asked.ticket)
        if not (why := team.refusal(asked)):
            team.reserved[asked.ticket] = asked, self._now() + RESERVED_S
            team.open[asked.key] = max(asked.shards, team.open.get(asked.key, 0))
        return why.encode()

    async def _count(self, name: str) -> None:
        """A job is open unless so many replicas say otherwise that no quorum can have it open."""
        team = self._teams[name]
        await asyncio.sleep(max(team.counted_at + REST_S - self._now(), 0))
        began, shards, votes, heard = self._now(), dict[int, int](), Counter[int](), Counter[int]()

        async def ask(reducer: str) -> None:
            with suppress(Unavailable):
                body = await self._peers.call_extension(reducer, "open jobs", name.encode())
                answer = decode(body, type=_Open)
                shards.update(answer.shards)
                votes.update(answer.shards.keys())
                heard.update(answer.partitions)

        def is_open(key: int) -> bool:
            placement = self._replica.map.placement_of(key)
            return votes[key] + len(placement.reducers) - heard[partition_of(key)] >= placement.quorum

        await asyncio.gather(*map(ask, self._running()))
        team.reserved = {ticket: one for ticket, one in team.reserved.items() if one[1] >= began}
        team.open = {asked.key: asked.shards for asked, _ in team.reserved.values()}
        team.open |= {key: count for key, count in shards.items() if is_open(key)}
        team.counted_at = began

    async def _list_open(self, body: bytes) -> bytes:
        """Votes count, since a caller may hear of a decision before most of its replicas do."""
        team, replica, jobs = bytes(body).decode(), self._replica, self._replica.state.jobs
        found = _Open({}, {p for p, epoch in enumerate(replica.epochs) if epoch <= replica.map.version})
        async for keys in sweep(jobs):
            for job in filter(None, map(jobs.get, keys)):
                vote = job.register.accepted.value if job.register.accepted else None
                entry = None if isinstance(vote, Closed) else job.entry or vote
                if isinstance(entry, Entry) and entry.owner == team and job.partition in found.partitions:
                    found.shards[job.key] = entry.spec.shards
        return encode(found)
