"""Rulings on workers, as the ledger holds them: a verdict under one key, or its lifting under another."""

import logging
from collections.abc import Callable, Iterable

import msgspec

from clippool.ledger.store import PAST_ALL, Store, Stored, Transacts, Txn
from clippool.model.fleet import Ruling, Subject, Verdict
from clippool.model.presence import PRESENT, Presence

VERDICTS = b"scheduling/verdicts/"  # each is followed by the worker's name
CLEARED = b"scheduling/cleared/"
REQUESTS = b"scheduling/requests/"  # each ban and clear that has been carried out
_BEFORE_TEAM = b"\xfe"  # in a key, after the name. No text has this byte

logger = logging.getLogger(__name__)


class _Stamp(msgspec.Struct):
    at_ms: int = 0
    order: tuple[int, int] | None = None  # releases before 0.6.0 stored none


def unpack(records: Iterable[tuple[bytes, bytes]]) -> dict[Subject, Ruling]:
    """From a backup. Earlier releases kept a lifting beside a later verdict."""
    return _unpack_in_turn(sorted(records, key=lambda record: record[0].startswith(VERDICTS)))


def _unpack_stored(found: Iterable[Stored | None]) -> dict[Subject, Ruling]:
    """Earlier releases also lift a verdict in two writes, and between those the ledger holds both."""
    in_turn = sorted(filter(None, found), key=lambda one: (one.revision, one.key.startswith(VERDICTS)))
    return _unpack_in_turn((one.key, one.value) for one in in_turn)


def _unpack_in_turn(records: Iterable[tuple[bytes, bytes]]) -> dict[Subject, Ruling]:
    rulings: dict[Subject, Ruling] = {}
    for key, value in records:
        if not key.startswith((VERDICTS, CLEARED)):
            continue
        try:
            stamp = msgspec.json.decode(value, type=_Stamp)
            verdict = msgspec.json.decode(value, type=Verdict) if key.startswith(VERDICTS) else None
            worker, _, team = key.removeprefix(VERDICTS if verdict else CLEARED).partition(_BEFORE_TEAM)
            subject = worker.decode(), team.decode() or None
        except (msgspec.DecodeError, UnicodeDecodeError):
            logger.error("the stored %s cannot be read", key.decode(errors="replace"))
            continue
        earlier = rulings.get(subject)
        order = stamp.order or max((stamp.at_ms, 0), earlier.order if earlier and verdict else (0, 0))
        if (ruling := Ruling(subject[0], order, stamp.at_ms, verdict, subject[1])).outranks(earlier):
            rulings[subject] = ruling
    return rulings


async def read_rulings(store: Store) -> dict[Subject, Ruling]:
    """As stale as a scan may be."""
    found = [one for prefix in (CLEARED, VERDICTS) for one in await store.scan(prefix, prefix + PAST_ALL)]
    return _unpack_stored(found)


async def change_ruling(
    store: Transacts,
    subject: Subject,
    change: Callable[[Ruling | None], Ruling | None],
    request: bytes = b"",
    presence: Presence = PRESENT,
) -> Ruling | None:
    """Apply `change` to the stored ruling until it gives None, or once for all calls with this `request`.

    Returns the ruling that is then stored.
    """
    name = _BEFORE_TEAM.join(part.encode() for part in subject if part)
    keys = [VERDICTS + name, CLEARED + name, *([REQUESTS + request] if request else [])]
    found = await store.read(keys)
    while True:
        stored = _unpack_stored(found).get(subject)
        if (request and found[2]) or not (ruling := change(stored)):
            return stored
        record = msgspec.to_builtins(ruling.verdict or {}) | {"at_ms": ruling.at_ms, "order": ruling.order}
        key, other = keys[:2] if ruling.verdict else keys[1::-1]
        guards = {each: one.revision if one else 0 for each, one in zip(keys, found, strict=True)}
        puts = {key: msgspec.json.encode(record)} | dict.fromkeys(keys[2:], b"1")
        await presence.confirm()
        found = await store.commit(Txn(guards, puts, [other]))
