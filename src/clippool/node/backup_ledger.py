"""The ledger's part of a backup: named tokens, and workers' convictions and bans.

A revocation and a cleared verdict each leave a record, which a backup holds too. So a restore undoes neither,
in whatever order backups are restored.
"""

from functools import partial

from msgspec.structs import replace

from clippool.ledger.store import PAST_ALL, Store, Txn
from clippool.ledger.tokens import REVOKED, TOKENS_KEY, Tokens, change_tokens, revocation_key, unpack_tokens
from clippool.ledger.verdicts import CLEARED, VERDICTS, change_ruling, unpack
from clippool.model.fleet import Ruling


async def read(ledger: Store) -> dict[bytes, bytes]:
    await ledger.read([])  # no scan is older than this
    prefixes = VERDICTS, CLEARED, TOKENS_KEY, REVOKED
    return {one.key: one.value for prefix in prefixes for one in await ledger.scan(prefix, prefix + PAST_ALL)}


async def restore(ledger: Store, saved: dict[bytes, bytes]) -> None:
    for subject, ruling in unpack(saved.items()).items():
        await change_ruling(ledger, subject, partial(_restored, ruling))
    await _restore_tokens(ledger, saved)


def _restored(saved: Ruling, stored: Ruling | None) -> Ruling | None:
    """The later of the two. A rebuilt cluster may have convicted the worker without knowing of the backup."""
    if not saved.outranks(stored):
        return None
    is_convicted = stored and stored.verdict and stored.verdict.kind == "convicted"
    if stored and is_convicted and not saved.verdict and stored.at_ms > saved.at_ms:
        return replace(stored, order=(saved.order[0], saved.order[1] + 1))
    return saved


async def _restore_tokens(ledger: Store, saved: dict[bytes, bytes]) -> None:
    """A name keeps the token that it has in the cluster, and gets none if it was revoked after the backup."""
    for key in saved:
        if key.startswith(REVOKED):
            await ledger.commit(Txn({key: 0}, {key: saved[key]}))

    async def with_restored(tokens: Tokens) -> Tokens:
        """A revocation is recorded before it changes the tokens, so if this misses one it runs again."""
        revoked = {one.key: one.value for one in await ledger.scan(REVOKED, REVOKED + PAST_ALL)}
        shut_out = {name.decode() for key, name in revoked.items() if key not in saved}
        restored = [pair for pair in unpack_tokens(saved.get(TOKENS_KEY)).items() if pair[0] not in shut_out]
        return {name: one for name, one in (*restored, *tokens.items()) if revocation_key(one) not in revoked}

    await change_tokens(ledger, with_restored)
