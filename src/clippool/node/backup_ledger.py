"""The ledger's part of a backup: named tokens, and workers' convictions and bans.

A revocation and a cleared verdict each leave a record, which a backup holds too. So a restore undoes neither,
in whatever order backups are restored.
"""

from contextlib import suppress

import msgspec

from clippool.dispatch import scheduled_jobs, verdicts
from clippool.ledger.store import PAST_ALL, Store, Txn
from clippool.ledger.tokens import REVOKED, TOKENS_KEY, change_tokens, revocation_key, unpack_tokens

VERDICTS = (scheduled_jobs.STORE_PREFIX + verdicts.PREFIX).encode()  # each is followed by the worker's name
CLEARED = (scheduled_jobs.STORE_PREFIX + verdicts.CLEARED_PREFIX).encode()


class _Dated(msgspec.Struct):
    at_ms: int = 0


async def read(ledger: Store) -> dict[bytes, bytes]:
    await ledger.read([])  # no scan is older than this
    prefixes = VERDICTS, CLEARED, TOKENS_KEY, REVOKED
    return {one.key: one.value for prefix in prefixes for one in await ledger.scan(prefix, prefix + PAST_ALL)}


async def restore(ledger: Store, saved: dict[bytes, bytes]) -> None:
    for worker in {
        key.removeprefix(one) for key in saved for one in (VERDICTS, CLEARED) if key.startswith(one)
    }:
        await _restore_verdict(ledger, worker, saved)
    await _restore_tokens(ledger, saved)


def _time_of(value: bytes | None) -> int:
    with suppress(ValueError):  # a missing or damaged record loses to any other
        return msgspec.json.decode(value or b"", type=_Dated).at_ms
    return -1


async def _restore_verdict(ledger: Store, worker: bytes, saved: dict[bytes, bytes]) -> None:
    """Keep the later of the backup's and the cluster's records for this worker."""
    keys = [VERDICTS + worker, CLEARED + worker]
    latest = max(keys, key=lambda key: _time_of(saved.get(key)))
    found = await ledger.read(keys)
    while _time_of(saved.get(latest)) > max(_time_of(one.value if one else None) for one in found):
        guards = {key: one.revision if one else 0 for key, one in zip(keys, found, strict=True)}
        found = await ledger.commit(Txn(guards, {latest: saved[latest]}, [k for k in keys if k != latest]))


async def _restore_tokens(ledger: Store, saved: dict[bytes, bytes]) -> None:
    """A name keeps the token that it has in the cluster, and gets none if it was revoked after the backup."""
    for key in saved:
        if key.startswith(REVOKED):
            await ledger.commit(Txn({key: 0}, {key: saved[key]}))
    await ledger.read([])
    revoked = {one.key: one.value for one in await ledger.scan(REVOKED, REVOKED + PAST_ALL)}
    shut_out = {name.decode() for key, name in revoked.items() if key not in saved}
    restored = [pair for pair in unpack_tokens(saved.get(TOKENS_KEY)).items() if pair[0] not in shut_out]
    await change_tokens(
        ledger,
        lambda tokens: {
            name: one for name, one in (*restored, *tokens.items()) if revocation_key(one) not in revoked
        },
    )
