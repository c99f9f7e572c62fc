"""Making, rotating, revoking and restoring named tokens."""

import asyncio
import secrets
from collections.abc import Collection
from datetime import UTC, datetime
from functools import partial
from typing import cast

from msgspec.structs import replace

from clippool.ledger.partitions import read_map
from clippool.ledger.store import PAST_ALL, Store, Txn
from clippool.ledger.tokens import (
    REVOKED,
    TOKENS_KEY,
    UNCONFIRMED_KEY,
    Tokens,
    change_tokens,
    latest_tokens,
    revocation_key,
    unpack_tokens,
)
from clippool.model.cluster import NAMED_ROLES, Role
from clippool.model.errors import Conflict, Invalid, NotFound
from clippool.model.tokens import MAX_TOKENS, NamedToken, check_name, digest
from clippool.node.etcd.seats import PROPAGATION_S

TEAMS_FORMAT = 8  # an earlier release cannot read the role read_all, and ignores `teams` and `previous`


async def listed(ledger: Store) -> Tokens:
    return await latest_tokens(ledger)


async def unconfirmed(ledger: Store) -> Tokens:
    """The tokens that a restore has left off."""
    waiting, working = (
        await latest_tokens(ledger, UNCONFIRMED_KEY),
        await listed(ledger),
    )
    return {name: one for name, one in waiting.items() if name not in working}


def _new_token(name: str) -> str:
    return f"{name}-{secrets.token_urlsafe(24)}"


def _now() -> str:
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


async def _check_upgraded(ledger: Store, feature: str) -> None:
    if (partition_map := await read_map(ledger)) and partition_map.known_format < TEAMS_FORMAT:
        raise Conflict(f"{feature} needs every node to be upgraded")


async def _check_all_can_read(ledger: Store, tokens: Tokens) -> None:
    for name, one in tokens.items():
        if one.teams or one.previous or one.quota or "read_all" in one.roles:
            await _check_upgraded(ledger, f"the token {name}")


async def add(ledger: Store, name: str, roles: list[str], teams: Collection[str] = ()) -> str:
    """Returns the token, once the nodes have had time to read it. It replaces one that is unconfirmed."""
    for each in name, *teams:
        check_name(each)
    if not roles or not set(roles) <= set(NAMED_ROLES):
        raise Invalid(f"the roles are {', '.join(NAMED_ROLES)}, not {','.join(roles)!r}")
    if teams and not set(roles) <= {"report", "read"}:
        raise Invalid("a token that is limited to teams may have only the roles report and read")
    if teams or "read_all" in roles:
        await _check_upgraded(ledger, "--teams" if teams else "the role read_all")
    token = _new_token(name)
    made = NamedToken(digest(token), cast(list[Role], roles), _now(), tuple(sorted(set(teams))))

    def with_it(tokens: Tokens) -> Tokens:
        if tokens.get(name, made) != made:
            raise Conflict(f"there is already a token named {name}. Rotate it, or revoke it first")
        if name not in tokens and len(tokens) >= MAX_TOKENS:
            raise Conflict(f"a cluster may have {MAX_TOKENS} named tokens")
        return tokens | {name: made}

    await change_tokens(ledger, with_it)
    await _settle(ledger, [name])
    return token


async def _settle(ledger: Store, names: Collection[str]) -> None:
    """Drops these names from the unconfirmed, and waits for the nodes to read the tokens."""
    await change_tokens(
        ledger, lambda tokens: {name: tokens[name] for name in tokens if name not in names}, UNCONFIRMED_KEY
    )
    await asyncio.sleep(PROPAGATION_S)


async def rotate(ledger: Store, name: str) -> str:
    """Returns a second token for the name. The first works too, until it is revoked."""
    await _check_upgraded(ledger, "a second token")
    token = _new_token(name)

    def with_both(tokens: Tokens) -> Tokens:
        if not (old := tokens.get(name)):
            raise NotFound(f"no token is named {name!r}")
        if old.sha256 == digest(token):
            return tokens
        if old.previous:
            raise Conflict(f"{name} has two tokens already. End the older with `revoke --old`")
        return tokens | {name: replace(old, sha256=digest(token), previous=old.sha256, made_at=_now())}

    await change_tokens(ledger, with_both)
    await asyncio.sleep(PROPAGATION_S)
    return token


async def revoke(ledger: Store, name: str, *, only_old: bool = False) -> None:
    if not (token := (await listed(ledger)).get(name) or (await unconfirmed(ledger)).get(name)):
        raise NotFound(f"no token is named {name!r}")
    for key in map(revocation_key, token.hashes[only_old:]):
        await ledger.commit(Txn({key: 0}, {key: name.encode()}))
    for key in UNCONFIRMED_KEY, TOKENS_KEY:
        await change_tokens(ledger, partial(_without_revoked, ledger), key)
    await asyncio.sleep(PROPAGATION_S)


async def _revocations(ledger: Store) -> dict[bytes, bytes]:
    return {one.key: one.value for one in await ledger.scan(REVOKED, REVOKED + PAST_ALL)}


async def _without_revoked(ledger: Store, tokens: Tokens) -> Tokens:
    """A revocation is recorded before it changes the tokens, so a change that misses one runs again."""
    revoked, kept = await _revocations(ledger), Tokens()
    for name, one in tokens.items():
        if left := [sha256 for sha256 in one.hashes if revocation_key(sha256) not in revoked]:
            kept[name] = replace(one, sha256=left[0], previous=b"".join(left[1:]))
    return kept


async def confirm(ledger: Store, names: Collection[str] | None) -> list[str]:
    """Turns these restored tokens on, or all of them. Returns their names."""
    waiting, working = await unconfirmed(ledger), await listed(ledger)
    if unknown := [name for name in names or () if name not in waiting and name not in working]:
        raise NotFound(f"no token is named {unknown[0]!r}")
    chosen = {name: one for name, one in waiting.items() if names is None or name in names}
    await _check_all_can_read(ledger, chosen)
    await change_tokens(ledger, lambda tokens: _without_revoked(ledger, chosen | tokens))
    await _settle(ledger, chosen)
    return sorted(names or chosen)


def _caught_up(token: NamedToken, saved: NamedToken | None) -> NamedToken:
    """With a rotation or a quota that a backup has, and that a ledger on an old disk has forgotten."""
    if not saved or set(token.hashes).isdisjoint(saved.hashes):
        return token
    later = max(token, saved, key=lambda one: one.quota_ms)
    return replace(
        saved if saved.previous == token.sha256 else token, quota=later.quota, quota_ms=later.quota_ms
    )


async def restore(ledger: Store, saved: dict[bytes, bytes], is_current: bool) -> None:
    """Adds a backup's tokens. Any may have been revoked since, so they stay off unless it `is_current`.

    A name keeps the token that it has in the cluster, and gets none if it was revoked after the backup.
    """
    for key in saved:
        if key.startswith(REVOKED):
            await ledger.commit(Txn({key: 0}, {key: saved[key]}))

    async def with_restored(restored: Tokens, tokens: Tokens) -> Tokens:
        shut_out = {name.decode() for key, name in (await _revocations(ledger)).items() if key not in saved}
        restored = {name: one for name, one in restored.items() if name not in shut_out}
        tokens = {name: _caught_up(one, on.get(name)) for name, one in tokens.items()}
        return await _without_revoked(ledger, restored) | await _without_revoked(ledger, tokens)

    on, off = (unpack_tokens(saved.get(key)) for key in (TOKENS_KEY, UNCONFIRMED_KEY))
    await _check_all_can_read(ledger, on if is_current else {})
    working = await change_tokens(ledger, partial(with_restored, on if is_current else {}), fences=False)
    rest = {name: one for name, one in (off | on).items() if name not in working}
    await change_tokens(ledger, partial(with_restored, rest), UNCONFIRMED_KEY, fences=False)
