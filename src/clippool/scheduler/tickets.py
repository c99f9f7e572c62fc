"""Proof that a worker was given an attempt at a shard. Any reducer can check it, with no scheduler state.

A ticket is a signature, followed after a redo by a dot and the generation that the attempt was dealt in.
"""

import hashlib
import hmac
import struct
from functools import lru_cache

from clippool.wire.work import News, Order

_ASSIGNMENT = struct.Struct("<QII")


@lru_cache(maxsize=256)
def _keyed(secret: str, generation: int) -> "hashlib.blake2s":
    key = hashlib.blake2s(secret.encode(), person=b"tickets").digest()
    return hashlib.blake2s(key=key, digest_size=12, salt=generation.to_bytes(8, "little"))


def sign(secret: str, job_key: int, shard: int, attempt: int, worker: str, generation: int = 0) -> str:
    mac = _keyed(secret, generation).copy()
    mac.update(_ASSIGNMENT.pack(job_key, shard, attempt) + worker.encode())
    return f"{mac.hexdigest()}.{generation}" if generation else mac.hexdigest()


def generation_of(ticket: str) -> int:
    digits = ticket.partition(".")[2]
    return int(digits) if digits.isdecimal() and len(digits) < 10 else 0


def is_genuine(
    secret: str, ticket: str, job_key: int, shard: int, attempt: int, worker: str, generation: int = 0
) -> bool:
    if not (ticket.isascii() and 0 <= shard < 2**32 and 0 <= attempt < 2**32):
        return False
    return hmac.compare_digest(ticket, sign(secret, job_key, shard, attempt, worker, generation))


def order_for(
    news: News,
    beat_s: float | None,
    have: int = 0,
    end: int | None = None,
    reach: int | None = None,
    lazy_s: float = 0,
) -> Order:
    """After a redo attempts' numbers repeat, so the order for one that was dealt since has its ticket."""
    ticket = news.ticket if "." in news.ticket else None
    return Order(news.job, news.shard, news.attempt, beat_s, None, ticket, have, end, lazy_s, reach=reach)
