"""Named tokens in the ledger, as one value under zlib's checksum."""

import zlib
from collections.abc import Callable

import msgspec

from clippool.ledger.store import Store, Stored, Txn
from clippool.model.errors import Unavailable
from clippool.model.tokens import NamedToken

TOKENS_KEY = b"tokens"

Tokens = dict[str, NamedToken]


def _unpack(stored: Stored | None) -> Tokens:
    try:
        return msgspec.msgpack.decode(zlib.decompress(stored.value), type=Tokens) if stored else {}
    except (zlib.error, msgspec.DecodeError):
        raise Unavailable("the ledger's list of tokens is damaged") from None


async def read_tokens(store: Store) -> Tokens:
    """They may be slightly stale."""
    return _unpack(next(iter(await store.scan(TOKENS_KEY, TOKENS_KEY + b"\0")), None))


async def change_tokens(store: Store, change: Callable[[Tokens], Tokens]) -> Tokens:
    """`change` may be applied more than once, and to its own result."""
    (stored,) = await store.read([TOKENS_KEY])
    while (changed := change(current := _unpack(stored))) != current:
        value = zlib.compress(msgspec.msgpack.encode(changed))
        (stored,) = await store.commit(
            Txn({TOKENS_KEY: stored.revision if stored else 0}, {TOKENS_KEY: value})
        )
    return current
