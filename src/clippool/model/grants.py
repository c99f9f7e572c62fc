"""Job tokens: signed tokens that can only report some shards of one job, as one worker, for a time.

A token is `job~ID~CLAIMS~SIGNATURE`. Any reducer can check it, so it is stored nowhere. Its key comes from
the cluster's secret and the hash of the token that made it, so it ends when that one is revoked.

It also ends with a redo that names its worker. Replicas see only its id, which is in the provenance of each
of its reports, so the id has the generation that began with the worker's last redo before the token was made.
"""

import base64
import hashlib
import hmac
import secrets
from collections.abc import Mapping
from functools import cached_property
from textwrap import shorten
from typing import Annotated

import msgspec
from msgspec import Meta

from clippool.model import limits
from clippool.model.ranges import Ranges
from clippool.model.spec import key_of

PREFIX = "job~"  # no other token has a tilde
MAX_TOKEN_CHARS = 4096  # which proxies and HTTP servers take in a header
MAX_TOKENS_PER_CALL = 1000
ID_BYTES, _MAKER_BYTES, _SIGNATURE_BYTES = 6, 9, 24


class TokenRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    shards: Annotated[Ranges, Meta(min_length=1)]
    worker: Annotated[str, Meta(min_length=1, max_length=limits.MAX_WORKER_CHARS)]
    ttl_s: Annotated[float, Meta(gt=0, le=limits.MAX_DEADLINE_S)]


class TokenRequests(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    tokens: Annotated[list[TokenRequest], Meta(max_length=MAX_TOKENS_PER_CALL)]


class JobTokens(msgspec.Struct, frozen=True):
    """In the order of their requests."""

    tokens: list[str]


class Grant(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """What a job token allows."""

    id: str  # from `new_id`, and not secret
    maker: bytes  # the `fingerprint` of the token that made it
    job: str
    shards: Ranges
    worker: str
    expires_ms: int

    @cached_property
    def ranges(self) -> list[range]:
        return [
            range(one, one + 1) if isinstance(one, int) else range(one[0], one[1] + 1, *one[2:])
            for one in self.shards
        ]

    def covers(self, job_key: int, shard: int) -> bool:
        return job_key == key_of(self.job) and any(shard in one for one in self.ranges)

    @cached_property
    def why_not(self) -> str:
        return f"this token can report only shards {shorten(str(self.shards), 80)} of job {self.job}"


def new_id(generation: int) -> str:
    return f"{secrets.token_hex(ID_BYTES)}.{generation}"


def why_ended(token_id: str, worker: str, redone: Mapping[int, int]) -> str:
    """Empty unless a redo has ended the token. `redone` has the generation that each worker's redo began.

    A token from before release 0.13 names no generation, and no redo ends it.

    >>> [bool(why_ended(new_id(generation), "w", {key_of("w"): 2})) for generation in range(4)]
    [True, True, False, False]
    """
    generation = token_id.partition(".")[2]
    if not generation or redone.get(key_of(worker), 0) <= int(generation):
        return ""
    return f"worker {worker} was redone after this job token was made, so it needs a new one"


def fingerprint(token_hash: bytes) -> bytes:
    return hashlib.blake2s(token_hash, digest_size=_MAKER_BYTES).digest()


def signing_key(secret: str, maker_hash: bytes) -> bytes:
    return hmac.digest(secret.encode(), b"job tokens\0" + maker_hash, "sha256")


def sign(key: bytes, grant: Grant) -> str:
    signed = f"{PREFIX}{grant.id}~{_text(msgspec.msgpack.encode(grant))}"
    return f"{signed}~{_text(hmac.digest(key, signed.encode(), 'sha256')[:_SIGNATURE_BYTES])}"


def claimed_by(token: bytes) -> Grant | None:
    """What the token says, if it can be read. It is genuine only if `sign` gives the same token."""
    try:
        return _decode(base64.urlsafe_b64decode(token.split(b"~")[2] + b"=="))
    except (IndexError, ValueError, msgspec.DecodeError, RecursionError):
        return None


def _text(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


_decode = msgspec.msgpack.Decoder(Grant).decode
