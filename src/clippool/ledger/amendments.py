"""Each amended job's `Amendment`: whom it is shared with, its labels, and whether it is deleted.

One index lists a job under each team that it has ever been shared with, and says whether it still is, so that
a team's listing needs only that team's part. Another has the amendments in the order of their last changes,
so that a reducer reads only what is new.
"""

from collections.abc import Callable, Iterable

import msgspec
from msgspec.structs import replace

from clippool.ledger.store import PAST_ALL, Store, Stored, Txn
from clippool.model.amendments import Amendment, JobPlace
from clippool.model.presence import PRESENT, Presence

AMENDMENTS, _BY_TEAM, _IN_ORDER = b"amended/job/", b"amended/team/", b"amended/number/"
_LATEST = b"amended/latest"  # the highest number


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
    """The amended jobs that were ever shared with one of these teams, and whether each still is."""
    await store.read([])  # no scan is older than this
    changed: dict[JobPlace, bool] = {}
    for team in teams:
        for one in await store.scan(prefix := _BY_TEAM + team.encode() + b"/", prefix + PAST_ALL):
            job = _place(one.key)
            changed[job] = changed.get(job) or one.value == b"shared"
    return changed


async def read_after(store: Store, number: int) -> tuple[int, dict[JobPlace, Amendment]]:
    """The number to ask with next, and the amendments since this one. They may be slightly stale."""
    latest = max((int(one.value) for one in await store.scan(_LATEST, _LATEST + b"\0")), default=0)
    if latest == number:
        return number, {}
    start = _numbered(number + 1) if latest > number else _IN_ORDER  # a recovered ledger may have gone back
    return latest, {_place(one.key): _unpack(one) for one in await store.scan(start, _IN_ORDER + PAST_ALL)}


async def amend(
    store: Store, job: JobPlace, change: Callable[[Amendment], Amendment], presence: Presence = PRESENT
) -> Amendment:
    """It writes even if nothing changes, so that no earlier call can still take effect."""
    name = _name(job)
    stored, latest = await store.read(keys := [AMENDMENTS + name, _LATEST])
    while True:
        before = _unpack(stored)
        after = replace(change(before), number=int(latest.value if latest else 0) + 1)
        states = dict.fromkeys(set(after.former).difference(before.former), b"withdrawn")
        states |= dict.fromkeys(after.teams or (), b"shared")
        puts = {b"%b%b/%b" % (_BY_TEAM, team.encode(), name): state for team, state in states.items()}
        puts[keys[0]] = puts[_numbered(after.number) + name] = msgspec.json.encode(after)
        puts[_LATEST] = b"%d" % after.number
        guards = {key: one.revision if one else 0 for key, one in zip(keys, (stored, latest), strict=True)}
        await presence.confirm()
        stored, latest = await store.commit(Txn(guards, puts, [_numbered(before.number) + name]))
        if _unpack(stored) == after:
            return after


async def restore_amendments(store: Store, saved: dict[bytes, bytes]) -> None:
    for job, amendment in amendments_in(saved).items():
        await amend(store, job, amendment.merged)
