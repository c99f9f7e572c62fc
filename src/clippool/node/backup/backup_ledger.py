"""The ledger's part of a backup: named tokens, amended jobs, named limits, and workers' convictions and bans.

A revocation and a cleared verdict each leave a record, which a backup holds too. So a restore undoes neither,
in whatever order backups are restored.
"""

from functools import partial

from msgspec.structs import replace

from clippool.ledger.amendments import (
    AMENDMENTS,
    amendments_in,
    read_held,
    restore_amendments,
)
from clippool.ledger.credentials import USERS, add_user
from clippool.ledger.limits import LIMITS, restore_limit
from clippool.ledger.memory import MemoryStore
from clippool.ledger.partitions import read_map
from clippool.ledger.store import PAST_ALL, Store
from clippool.ledger.tokens import REVOKED, TOKENS_KEY
from clippool.ledger.verdicts import CLEARED, VERDICTS, change_ruling, read_rulings, unpack
from clippool.model.amendments import JobPlace
from clippool.model.fleet import Ruling
from clippool.node.admin import tokens


async def read(ledger: Store) -> dict[bytes, bytes]:
    await ledger.read([])  # no scan is older than this
    prefixes = VERDICTS, CLEARED, USERS, TOKENS_KEY, REVOKED, AMENDMENTS, LIMITS
    return {one.key: one.value for prefix in prefixes for one in await ledger.scan(prefix, prefix + PAST_ALL)}


async def restore(ledger: Store, saved: dict[bytes, bytes], is_current: bool = False) -> list[str]:
    """Returns the names of the tokens that are off."""
    await read_map(ledger)  # which refuses a later release's ledger, whose newer fields this would drop
    if rulings := unpack(saved.items()):
        await ledger.read([])  # no scan is older than this
        for worker, team in await read_rulings(ledger):
            if team and (on_name := rulings.get((worker, None))):
                await change_ruling(ledger, (worker, team), partial(_kept_in_force, on_name.order[0]))
    for subject, ruling in rulings.items():
        await change_ruling(ledger, subject, partial(_restored, ruling))
    await restore_amendments(ledger, saved)
    for key, value in saved.items():
        if key.startswith(LIMITS):
            await restore_limit(ledger, key, value)
        elif key.startswith(USERS):
            await add_user(ledger, key[len(USERS) :].decode(), value.decode())
    await tokens.restore(ledger, saved, is_current)
    return sorted(await tokens.unconfirmed(ledger))


async def vouched_for(ledger: Store, saved: dict[bytes, bytes]) -> set[JobPlace]:
    """The jobs whose shares are off now, and were not in this current backup."""
    return set(await read_held(ledger)) - {job for job, one in amendments_in(saved).items() if one.held}


async def merged(current: dict[bytes, bytes], saved: dict[bytes, bytes]) -> dict[bytes, bytes]:
    """What a ledger with the `current` keys would hold after a restore of the `saved` ones."""
    tokens_keys = TOKENS_KEY, REVOKED  # which are judged together
    news = {key: one for key, one in saved.items() if current.get(key) != one or key.startswith(tokens_keys)}
    await restore(ledger := MemoryStore(current), news, is_current=True)
    return await read(ledger)


def _kept_in_force(turn: int, stored: Ruling | None) -> Ruling | None:
    """An operator's ruling on a name ends the convictions of every team's worker by it, but no later one."""
    if stored and stored.verdict and stored.order[0] < turn < stored.at_ms:
        return replace(stored, order=(turn, stored.order[1]))
    return None


def _restored(saved: Ruling, stored: Ruling | None) -> Ruling | None:
    """The later of the two. A rebuilt cluster may have convicted the worker without knowing of the backup."""
    if not saved.outranks(stored):
        return None
    is_convicted = stored and stored.verdict and stored.verdict.kind == "convicted"
    if stored and is_convicted and not saved.verdict and stored.at_ms > saved.at_ms:
        return replace(stored, order=(saved.order[0], saved.order[1] + 1))
    return saved
