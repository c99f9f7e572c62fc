"""Named tokens in the ledger, as one value under zlib's checksum."""

import zlib
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from clippool.ledger.store import Store, Stored, Txn
from clippool.model.errors import Unavailable
from clippool.model.tokens import NamedToken

TOKENS_KEY = b"tokens"
UNCONFIRMED_KEY = b"tokens/unconfirmed"  # restored from a backup, and off until an operator confirms them
REVOKED = b"revoked/"  # followed by a token's hash, and holds its name, so that no backup brings either back

Tokens = dict[str, NamedToken]

_decode = msgspec.msgpack.Decoder(Tokens | tuple[Tokens]).decode


def revocation_key(sha256: bytes) -> bytes:
    return REVOKED + sha256.hex().encode()


def _unpack(stored: Stored | None) -> Tokens:
    return unpack_tokens(stored.value if stored else None)


def _pack(tokens: Tokens) -> bytes:
    """The commands of 0.9 would write the tokens back without `teams` and `previous`, and so free a fleet of
    its limits. So tokens that use those fields are wrapped in a list, which that release refuses to read."""
    has_new_fields = any(one.teams or one.previous or one.quota for one in tokens.values())
    return zlib.compress(msgspec.msgpack.encode([tokens] if has_new_fields else tokens))


def unpack_tokens(value: bytes | None) -> Tokens:
    try:
        stored: Tokens | tuple[Tokens] = {} if value is None else _decode(zlib.decompress(value))
        return stored[0] if isinstance(stored, tuple) else stored
    except (zlib.error, msgspec.DecodeError):
        raise Unavailable("the ledger's list of tokens is damaged") from None


async def read_tokens(store: Store) -> tuple[Tokens, int]:
    """The named tokens and the revision of their last change. They may be slightly stale."""
    stored = next(iter(await store.scan(TOKENS_KEY, TOKENS_KEY + b"\0")), None)
    return _unpack(stored), stored.revision if stored else 0


async def latest_tokens(store: Store, key: bytes = TOKENS_KEY) -> Tokens:
    return _unpack(*await store.read([key]))


async def glimpse_tokens(store: Store) -> tuple[Tokens, int] | None:
    """The latest list that any one member holds undamaged, and its revision."""
    for stored in sorted(await store.glimpse(TOKENS_KEY), key=lambda one: -one.revision):
        with suppress(Unavailable):
            return _unpack(stored), stored.revision
    return None


async def change_tokens(
    store: Store,
    change: Callable[[Tokens], Tokens | Awaitable[Tokens]],
    key: bytes = TOKENS_KEY,
    *,
    fences: bool = True,
) -> Tokens:
    """`change` may be applied more than once, and to its own result. What it gives is stored only if the
    tokens have not changed since it began.

    One that `fences` writes even if nothing changes, so that no call that was held up can still take effect.
    """
    (stored,), has_moved_on = await store.read([key]), not fences
    while True:
        changed = change(current := _unpack(stored))
        if (changed := changed if isinstance(changed, dict) else await changed) == current and has_moved_on:
            return current
        (stored,) = await store.commit(Txn({key: stored.revision if stored else 0}, {key: _pack(changed)}))
        has_moved_on = True
