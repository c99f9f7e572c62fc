"""What this process knows of the ledger: every open job, and the jobs that closed lately.

Whoever writes to the ledger tells the others. A rescan makes up for lost news.
"""

import asyncio
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable

from clippool.ledger.jobs import JobLedger, Standing
from clippool.ledger.records import Closed, Entry
from clippool.model.errors import Unavailable
from clippool.reducer.messages import News
from clippool.reducer.peers import Peers, Reply
from clippool.reducer.tasks import Tasks, resolve, within

MAX_TOMBSTONES = 20_000
MAX_CACHED_JOBS = 2_000
MAX_CACHED_PACKED_BYTES = 4 * 2**20  # rendered and decoded forms take many times this
LOOKUPS_AT_ONCE = 200


def _news(key: int, standing: Entry | Closed) -> News:
    return News(key, closed=standing) if isinstance(standing, Closed) else News(key, standing)


class Directory:
    def __init__(self, ledger: JobLedger, peers: Peers, tasks: Tasks) -> None:
        self.ledger = ledger
        self.open: dict[int, Entry] = {}
        self.closed: OrderedDict[int, Closed] = OrderedDict()
        self.open_shards: Counter[str] = Counter()  # by reducer
        self.on_entry: list[Callable[[int, Entry], None]] = []
        self.on_closed: list[Callable[[int, Closed], None]] = []
        self._peers, self._tasks = peers, tasks
        self._cached_bytes = 0
        self._waiters: dict[int, list[asyncio.Future[Closed | None]]] = {}
        # Late news must never reopen a closed job, whose replicas would then save reports that cannot count.
        self._tombstones: OrderedDict[int, int] = OrderedDict()
        self._forgotten_revision = 0
        self._turn = asyncio.Lock()
        self._next_turn: tuple[set[int], asyncio.Future[dict[int, Standing] | Unavailable]] | None = None
        peers.handle(News, self._on_news)

    def hear(self, key: int, entry: Entry) -> None:
        """Take in an entry from a peer, which may be old."""
        if key in self.open or entry.revision > self._forgotten_revision:
            self.learn(key, entry)
        else:
            self.look_up_soon(key)

    def learn(self, key: int, standing: Standing) -> None:
        """Take in what the ledger has just said."""
        if isinstance(standing, Closed):
            self._close(key, standing)
        elif standing and key not in self._tombstones:
            known = self.open.get(key)
            if not known or known.revision < standing.revision:
                self._count(known, -1)
                self._count(standing, 1)
                self.open[key] = standing
                for listener in self.on_entry:
                    listener(key, standing)

    def publish(self, key: int, standing: Standing) -> None:
        """Take in the outcome of a write, and tell everyone."""
        if standing:
            self._peers.tell(self._peers.everyone, _news(key, standing))
            self.learn(key, standing)

    def remind(self, reducer: str, key: int, standing: Entry | Closed) -> None:
        """Tell a reducer that has shown itself out of date."""
        self._peers.tell([reducer], _news(key, standing))

    async def look_up(self, key: int) -> Standing:
        """The job as it stands now, from the cache only if it is closed."""
        if key in self.closed:
            return self.closed[key]
        standing = await self.ledger.look_up(key)
        self.learn(key, standing)
        return self.closed.get(key, standing)

    async def look_up_all(self, keys: Iterable[int]) -> dict[int, Standing]:
        wanted = list(keys)
        found: dict[int, Standing] = {}
        for at in range(0, len(wanted), LOOKUPS_AT_ONCE):
            some = wanted[at : at + LOOKUPS_AT_ONCE]
            found.update(zip(some, await asyncio.gather(*map(self.look_up, some)), strict=True))
        return found

    async def look_up_in_turn(self, keys: Iterable[int]) -> dict[int, Standing] | Unavailable:
        """Callers share the next round of look-ups, so any number of them leave the ledger room for results.

        None joins a round that has begun, which may have read the ledger before a job was accepted.
        """
        if self._next_turn:
            self._next_turn[0].update(keys)
            return await self._next_turn[1]
        self._next_turn = set(keys), asyncio.get_running_loop().create_future()
        wanted, found = self._next_turn
        async with self._turn:
            self._next_turn = None
            try:
                found.set_result(await self.look_up_all(sorted(wanted)))
            except Unavailable as error:
                found.set_result(error)
        return await found

    def look_up_soon(self, key: int) -> None:
        if key not in self._tombstones:
            self._tasks.once(("look up", key), self.look_up, key)

    async def find(self, key: int) -> Standing:
        """Like `look_up`, but an open job may have closed or changed."""
        return self.open.get(key) or await self.look_up(key)

    async def wait_closed(self, key: int, timeout_s: float) -> Closed | None:
        if key not in self.open:
            return self.closed.get(key)
        future = asyncio.get_running_loop().create_future()
        waiters = self._waiters.setdefault(key, [])
        waiters.append(future)
        try:
            closed: Closed | None = await within(timeout_s, future)
            return closed
        finally:
            waiters.remove(future)

    async def rescan(self) -> None:
        known = {key: entry.revision for key, entry in self.open.items()}
        stored = await self.ledger.open_revisions()
        gone = [key for key in known if key not in stored and key in self.open]
        changed = [
            key
            for key, revision in stored.items()
            if key not in self._tombstones and (key not in self.open or self.open[key].revision < revision)
        ]
        await self.look_up_all(gone + changed)

    def _on_news(self, _sender: str, news: News, _reply: Reply) -> None:
        if news.entry:
            self.hear(news.key, news.entry)
        else:
            self.learn(news.key, news.closed)

    def _count(self, entry: Entry | None, sign: int) -> None:
        if entry:
            self.open_shards.update(dict.fromkeys(entry.reducers, sign * entry.spec.shards))

    def _close(self, key: int, closed: Closed) -> None:
        if key in self.closed:
            return
        self.closed[key] = closed
        self._cached_bytes += len(closed.packed)
        while len(self.closed) > MAX_CACHED_JOBS or self._cached_bytes > MAX_CACHED_PACKED_BYTES:
            self._cached_bytes -= len(self.closed.popitem(last=False)[1].packed)
        self._tombstones[key] = closed.revision
        if len(self._tombstones) > MAX_TOMBSTONES:
            self._forgotten_revision = max(self._forgotten_revision, self._tombstones.popitem(last=False)[1])
        self._count(self.open.pop(key, None), -1)
        for future in self._waiters.pop(key, ()):
            resolve(future, closed)
        for listener in self.on_closed:
            listener(key, closed)
