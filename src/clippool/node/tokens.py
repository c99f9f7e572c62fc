"""Making and revoking named tokens."""

import asyncio
import secrets
from datetime import UTC, datetime
from typing import cast, get_args

from clippool.ledger.store import Store, Txn
from clippool.ledger.tokens import Tokens, change_tokens, revocation_key
from clippool.model.cluster import Role
from clippool.model.errors import Conflict, Invalid, NotFound
from clippool.model.tokens import MAX_TOKENS, NamedToken, check_name, digest
from clippool.node.operations import PROPAGATION_S


async def listed(ledger: Store) -> Tokens:
    return await change_tokens(ledger, lambda tokens: tokens)


async def add(ledger: Store, name: str, roles: list[str]) -> str:
    """Returns the token, once the nodes have had time to read it."""
    check_name(name)
    if not roles or not set(roles) <= set(get_args(Role)):
        raise Invalid(f"the roles are {', '.join(get_args(Role))}, not {','.join(roles)!r}")
    token = f"{name}-{secrets.token_urlsafe(24)}"
    made = NamedToken(
        digest(token), cast(list[Role], roles), datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    )

    def with_it(tokens: Tokens) -> Tokens:
        if tokens.get(name, made) != made:
            raise Conflict(f"there is already a token named {name}. To change it, revoke it first")
        if name not in tokens and len(tokens) >= MAX_TOKENS:
            raise Conflict(f"a cluster may have {MAX_TOKENS} named tokens")
        return tokens | {name: made}

    await change_tokens(ledger, with_it)
    await asyncio.sleep(PROPAGATION_S)
    return token


async def revoke(ledger: Store, name: str) -> None:
    if not (token := (await listed(ledger)).get(name)):
        raise NotFound(f"no token is named {name!r}")
    await ledger.commit(Txn({revocation_key(token): 0}, {revocation_key(token): name.encode()}))
    await change_tokens(ledger, lambda tokens: {other: one for other, one in tokens.items() if one != token})
    await asyncio.sleep(PROPAGATION_S)
