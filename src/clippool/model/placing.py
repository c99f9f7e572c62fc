"""The names by which a job says where its rollouts belong."""

import hashlib
from typing import Annotated

from msgspec import Meta

from clippool.model.codec import name_of

MAX_NEEDS = 16  # of a job, or of one of its groups
MAX_HAS = 64  # of a worker
MAX_AFFINITY_CHARS = 512

Need = Annotated[str, name_of(64)]
Needs = Annotated[tuple[Need, ...], Meta(max_length=MAX_NEEDS)]
Has = Annotated[tuple[Need, ...], Meta(max_length=MAX_HAS)]
Affinity = Annotated[str, Meta(min_length=1, max_length=MAX_AFFINITY_CHARS)]


def as_affinity(name: str) -> str:
    """A longer name ends in its digest."""
    digest = hashlib.blake2b(name.encode(errors="replace"), digest_size=8).hexdigest()
    return name if len(name) <= MAX_AFFINITY_CHARS else name[: MAX_AFFINITY_CHARS - len(digest)] + digest
