"""Each amended job's `Amendment`: whom it is shared with, its labels, and whether it is deleted.

One index lists a job under each team that it or its spec is shared with, and says whether it still is, so
that a team's listing needs only its own part. Another has the amendments in the order of their last changes,
so that a reducer reads only what is new.
"""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from weakref import WeakKeyDictionary

import msgspec
from msgspec.structs import replace

from clippool.ledger.partitions import read_map
from clippool.ledger.store import PAST_ALL, Store, Stored, Txn
from clippool.model.amendments import Amendment, JobPlace
from clippool.model.errors import Unavailable
from clippool.model.presence import PRESENT, Presence

AMENDMENTS, _BY_TEAM, _IN_ORDER = b"amended/job/", b"amended/team/", b"amended/number/"
_LATEST = b"amended/latest"  # the highest number, perhaps after `_BARRIER`
# A command of 0.13 or before would write amendments back without their newer fields. It reads that number
# first, and fails on these words.
_BARRIER, BARRIER_FORMAT = b"this cluster needs a later clippool: ", 13
BATCH_JOBS, BATCH_WRITES, BATCH_BYTES = 200, 600, 2**20  # a transaction ends with the job that passes one

Change = Callable[[Amendment], Amendment]


@dataclass(eq=False)
class _Call:
    """It reads a job's amendment, or with `changed`, replaces the `stored` one."""

    job: JobPlace
    stored: Stored | None = None
    changed: Amendment | None = None
    is_answered: bool = False  # `stored` is then what the ledger has, and `changed` has its number
    error: Unavailable | None = None


class _Line:
    """Every amendment changes `_LATEST`, so of a process's many at once, all but one would have to be
    repeated. They wait in line instead, and the first takes those behind it along."""

    def __init__(self) -> None:
        self._waiting: list[_Call] = []
        self._turn = asyncio.Lock()
        self._latest: Stored | None = None

    async def answer(self, store: Store, call: _Call) -> _Call:
        self._waiting.append(call)
        try:
            async with self._turn:
                while not (call.is_answered or call.error):
                    await self._serve(
                        store, [one for one in self._waiting if not (one.is_answered or one.error)]
                    )
        finally:
            self._waiting.remove(call)
        if call.error:
            raise call.error
        return call

    async def _serve(self, store: Store, calls: list[_Call]) -> None:
        is_read = calls[0].changed is None
        batch = [one for one in calls if (one.changed is None) == is_read][:BATCH_JOBS]
        try:
            await (self._read if is_read else self._write)(store, batch)
        except Unavailable as error:
            for call in calls:
                call.error = error

    async def _read(self, store: Store, batch: list[_Call]) -> None:
        *found, self._latest = await store.read([*(AMENDMENTS + _name(one.job) for one in batch), _LATEST])
        for call, stored in zip(batch, found, strict=True):
            call.stored, call.is_answered = stored, True

    async def _write(self, store: Store, batch: list[_Call]) -> None:
        number, taken = _number_in(self._latest), dict[bytes, _Call]()
        puts, deletes = dict[bytes, bytes](), list[bytes]()
        for call in batch:
            if call.changed and taken.setdefault(AMENDMENTS + _name(call.job), call) is call:
                call.changed = replace(call.changed, number=number + len(taken))
                new, old = _writes(call.job, _unpack(call.stored), call.changed, self._latest)
                puts, deletes = puts | new, deletes + old
                if _is_full(puts, deletes):
                    break
        guards = _guards([*taken, _LATEST], [*(one.stored for one in taken.values()), self._latest])
        *found, self._latest = await store.commit(Txn(guards, puts, deletes))
        for call, stored in zip(taken.values(), found, strict=True):
            call.stored, call.is_answered = stored, stored != call.stored


_lines = WeakKeyDictionary[Store, _Line]()


def _is_full(puts: Mapping[bytes, bytes], deletes: list[bytes]) -> bool:
    return len(puts) + len(deletes) > BATCH_WRITES or sum(map(len, puts.values())) > BATCH_BYTES


def _number_in(latest: Stored | None) -> int:
    return int(latest.value.removeprefix(_BARRIER)) if latest else 0


def _is_barred(latest: Stored | None) -> bool:
    return bool(latest and latest.value.startswith(_BARRIER))


async def bar_earlier_releases(store: Store) -> None:
    """Call it once every node has `BARRIER_FORMAT`."""
    [latest] = await store.read([_LATEST])
    while not _is_barred(latest):
        barred = {_LATEST: b"%b%d" % (_BARRIER, _number_in(latest))}
        [latest] = await store.commit(Txn(_guards([_LATEST], [latest]), barred))


def _name(job: JobPlace) -> bytes:
    return b"%012x%016x" % job


def _place(key: bytes) -> JobPlace:
    return int(key[-28:-16], 16), int(key[-16:], 16)


def _numbered(number: int) -> bytes:
    return b"%b%016x/" % (_IN_ORDER, number)


_decode = msgspec.json.Decoder(Amendment).decode


def _unpack(stored: Stored | None) -> Amendment:
    return _decode(stored.value) if stored else Amendment()


def amendments_in(saved: dict[bytes, bytes]) -> dict[JobPlace, Amendment]:
    """Among the ledger's keys, as a backup has them."""
    return {_place(key): _decode(value) for key, value in saved.items() if key.startswith(AMENDMENTS)}


async def read_amendment(store: Store, job: JobPlace) -> Amendment:
    return _unpack(*await store.read([AMENDMENTS + _name(job)]))


async def read_shared(store: Store, teams: Iterable[str]) -> dict[JobPlace, bool]:
    """The amended jobs that are indexed under one of these teams, and whether each is still shared."""
    await store.read([])  # no scan is older than this
    changed: dict[JobPlace, bool] = {}
    for team in teams:
        for one in await store.scan(prefix := _BY_TEAM + team.encode() + b"/", prefix + PAST_ALL):
            job = _place(one.key)
            changed[job] = changed.get(job) or one.value == b"shared"
    return changed


async def read_after(store: Store, number: int) -> tuple[int, dict[JobPlace, Amendment]]:
    """The number to ask with next, and the amendments since this one. They may be slightly stale."""
    return (await follow(store, number))[:2]


async def follow(store: Store, number: int) -> tuple[int, dict[JobPlace, Amendment], bool]:
    """As `read_after`, and whether earlier releases are barred. A recovered ledger may have gone back."""
    stored = next(iter(await store.scan(_LATEST, _LATEST + b"\0")), None)
    latest, news = _number_in(stored), list[Stored]()
    if latest != number:
        news = await store.scan(_numbered(number + 1) if latest > number else _IN_ORDER, _IN_ORDER + PAST_ALL)
    return latest, {_place(one.key): _unpack(one) for one in news}, _is_barred(stored)


def _writes(
    job: JobPlace, before: Amendment, after: Amendment, latest: Stored | None = None
) -> tuple[dict[bytes, bytes], list[bytes]]:
    """The keys to put, with those of withdrawn teams first, and the keys to delete."""
    name = _name(job)

    def under(team: str) -> bytes:
        return b"%b%b/%b" % (_BY_TEAM, team.encode(), name)

    puts = dict.fromkeys(map(under, sorted(set(after.former).difference(before.former))), b"withdrawn")
    puts |= dict.fromkeys(map(under, after.teams or ()), b"shared")
    puts[AMENDMENTS + name] = puts[_numbered(after.number) + name] = msgspec.json.encode(after)
    puts[_LATEST] = b"%b%d" % (_BARRIER * _is_barred(latest), after.number)
    dropped = set(before.teams or ()).difference(after.teams or (), after.former)
    return puts, [_numbered(before.number) + name, *map(under, sorted(dropped))]


def _guards(keys: list[bytes], found: Iterable[Stored | None]) -> dict[bytes, int]:
    return {key: one.revision if one else 0 for key, one in zip(keys, found, strict=True)}


async def amend(store: Store, job: JobPlace, change: Change, presence: Presence = PRESENT) -> Amendment:
    """It writes even if nothing changes, so that no earlier call can still take effect."""
    line = _lines.setdefault(store, _Line())
    call = await line.answer(store, _Call(job))
    while True:
        changed = change(_unpack(call.stored))
        await (
            presence.confirm()
        )  # a later call on this job would change its record, so once for each is enough
        call = await line.answer(store, _Call(job, call.stored, changed))
        if (after := _unpack(call.stored)) == call.changed:
            return after


async def amend_all(store: Store, changes: Mapping[JobPlace, Change]) -> None:
    """Apply each change until it changes nothing more, to many jobs in each transaction."""
    jobs = list(changes)
    for at in range(0, len(jobs), BATCH_JOBS):
        batch = {job: changes[job] for job in jobs[at : at + BATCH_JOBS]}
        found = await store.read(keys := [*(AMENDMENTS + _name(job) for job in batch), _LATEST])
        while txns := _next_step(batch, found, _guards(keys, found)):
            for txn in txns:
                found = await store.commit(txn)


def _next_step(
    changes: Mapping[JobPlace, Change], found: list[Stored | None], guards: dict[bytes, int]
) -> list[Txn]:
    """Before 0.13, `former` had no bound. A long one goes into the index ahead of its amendment."""
    number, ahead = _number_in(found[-1]), list[Txn]()
    puts, deletes = dict[bytes, bytes](), list[bytes]()
    for (job, change), before in zip(changes.items(), map(_unpack, found), strict=False):
        if (after := replace(change(before), number=before.number)) == before:
            continue
        new, old = _writes(job, before, replace(after, number=(number := number + 1)), found[-1])
        pairs = list(new.items())
        while len(pairs) > BATCH_WRITES:
            ahead.append(Txn(guards, dict(pairs[: BATCH_WRITES // 2])))
            del pairs[: BATCH_WRITES // 2]
        puts.update(pairs)
        deletes += old
        if _is_full(puts, deletes):
            break
    return [*ahead, Txn(guards, puts, deletes)] if puts else []


async def restore_amendments(store: Store, saved: dict[bytes, bytes]) -> None:
    amendments = amendments_in(saved).items()
    await amend_all(store, {job: partial(Amendment.restored, saved=one) for job, one in amendments})


async def read_held(store: Store) -> list[JobPlace]:
    """The jobs whose shares a restore has left off."""
    await store.read([])  # no scan is older than this
    return [job for job, one in (await read_after(store, 0))[1].items() if one.held and not one.is_deleted]


async def confirm_shares(store: Store) -> int:
    """Turns those shares on. Returns how many jobs had any."""
    await read_map(store)  # which refuses a later release's ledger
    jobs = await read_held(store)
    await amend_all(store, dict.fromkeys(jobs, Amendment.confirmed))
    return len(jobs)
