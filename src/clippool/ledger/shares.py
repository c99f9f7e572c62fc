"""Whom a job is shared with, once its owner has changed that. Until then, its spec's `shared_with` holds.

Each such job has a record. An index lists it under each team that it has ever been shared with, and says
whether it still is, so that a team's listing needs only that team's part.
"""

import time
from collections.abc import Callable, Iterable, Sequence

import msgspec

from clippool.ledger.store import PAST_ALL, Store, Stored, Txn
from clippool.model.presence import PRESENT, Presence

SHARES, _BY_TEAM = b"shares/job/", b"shares/team/"

JobPlace = tuple[int, int]  # when it was accepted, and its key. A lost job's id may be used again


class Share(msgspec.Struct, frozen=True):
    teams: list[str]
    former: list[str] = []  # those that it was shared with before
    at_ms: int = 0


def _name(job: JobPlace) -> bytes:
    return b"%012x%016x" % job


def _place(key: bytes) -> JobPlace:
    return int(key[-28:-16], 16), int(key[-16:], 16)


def _unpack(stored: Stored | None) -> Share | None:
    return msgspec.json.decode(stored.value, type=Share) if stored else None


async def read_share(store: Store, job: JobPlace) -> Share | None:
    return _unpack(*await store.read([SHARES + _name(job)]))


async def read_changed(store: Store, teams: Iterable[str]) -> dict[JobPlace, bool]:
    """The jobs with a record that were ever shared with one of these teams, and whether each still is."""
    await store.read([])  # no scan is older than this
    changed: dict[JobPlace, bool] = {}
    for team in teams:
        for one in await store.scan(prefix := _BY_TEAM + team.encode() + b"/", prefix + PAST_ALL):
            job = _place(one.key)
            changed[job] = changed.get(job) or one.value == b"shared"
    return changed


async def change_share(
    store: Store,
    job: JobPlace,
    in_spec: Sequence[str],
    change: Callable[[set[str]], set[str]],
    presence: Presence,
) -> Share:
    """It writes even if the teams stay the same, so that no earlier call can still take effect."""

    def changed(stored: Share | None) -> Share:
        before = stored or Share(list(in_spec))
        teams, at_ms = change(set(before.teams)), max(time.time_ns() // 10**6, before.at_ms + 1)
        return Share(sorted(teams), sorted({*before.teams, *before.former} - teams), at_ms)

    return await _write(store, job, changed, presence)


async def restore_share(store: Store, key: bytes, value: bytes) -> None:
    """Keeps the later of the stored record and a backup's."""
    saved = msgspec.json.decode(value, type=Share)

    def later(stored: Share | None) -> Share:
        if not stored:
            return saved
        former = sorted({*stored.teams, *stored.former, *saved.former}.difference(saved.teams))
        return stored if stored.at_ms >= saved.at_ms else Share(saved.teams, former, saved.at_ms)

    await _write(store, _place(key), later, PRESENT)


async def _write(
    store: Store, job: JobPlace, change: Callable[[Share | None], Share], presence: Presence
) -> Share:
    (stored,) = await store.read([key := SHARES + _name(job)])
    while True:
        share = change(before := _unpack(stored))
        withdrawn = set(share.former).difference(before.former if before else ())
        states = dict.fromkeys(withdrawn, b"withdrawn") | dict.fromkeys(share.teams, b"shared")
        puts = {b"%b%b/%b" % (_BY_TEAM, team.encode(), _name(job)): state for team, state in states.items()}
        puts[key] = msgspec.json.encode(share)
        await presence.confirm()
        (stored,) = await store.commit(Txn({key: stored.revision if stored else 0}, puts))
        if _unpack(stored) == share:
            return share
