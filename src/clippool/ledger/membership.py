"""The cluster's `Membership` in the ledger: JSON, which begins with a checksum of the rest."""

import re
import zlib

from clippool.ledger.store import MEMBERSHIP_KEY, Store
from clippool.model.cluster import Membership
from clippool.model.codec import from_json, to_json
from clippool.model.errors import Invalid, Unavailable

_CHECKED = re.compile(rb'\{(?:"zoned":true,)?"crc32":(\d{1,10}),(.*)', re.DOTALL)
UNCHECKED = b'{"nodes":'  # as 0.3.0 wrote it


def pack_membership(membership: Membership) -> bytes:
    """With zones, a field comes before the checksum. So 0.9, which would drop them, refuses the list."""
    rest = to_json(membership)[1:]
    mark = b'"zoned":true,' if any(node.zone for node in membership.nodes) else b""
    return b'{%b"crc32":%d,%b' % (mark, zlib.crc32(rest), rest)


def unpack_membership(value: bytes) -> Membership:
    match = _CHECKED.fullmatch(value)
    try:
        if value.startswith(UNCHECKED) or (match and int(match[1]) == zlib.crc32(match[2])):
            return from_json(value, Membership)
    except Invalid:
        pass
    raise Unavailable("the ledger's list of nodes is damaged")


async def read_membership(store: Store, *, fresh: bool) -> tuple[Membership, int] | None:
    """The membership and the revision of its last change. Unless `fresh`, it may be slightly stale."""
    key = MEMBERSHIP_KEY
    for stored in await (store.read([key]) if fresh else store.scan(key, key + b"\0")):
        if stored:
            return unpack_membership(stored.value), stored.revision
    return None
