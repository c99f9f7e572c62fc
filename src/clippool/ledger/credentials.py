"""Which worker has used each named token, as the ledger holds it: one name, or `SEVERAL`."""

from clippool.ledger.store import PAST_ALL, Store, Txn

USERS = b"scheduling/users/"  # followed by the token's name
SEVERAL = ""


def merged(one: str | None, other: str) -> str:
    return other if one in (None, other) else SEVERAL


async def read_users(store: Store) -> dict[str, str]:
    await store.read([])  # no scan is older than this
    found = await store.scan(USERS, USERS + PAST_ALL)
    return {
        one.key[len(USERS) :].decode(errors="replace"): one.value.decode(errors="replace") for one in found
    }


async def add_user(store: Store, token: str, worker: str) -> None:
    key, value = USERS + token.encode(), worker.encode()
    (stored,) = await store.commit(Txn({key: 0}, {key: value}))
    if stored and stored.value not in (value, SEVERAL.encode()):
        await store.commit(Txn({key: stored.revision}, {key: SEVERAL.encode()}))
