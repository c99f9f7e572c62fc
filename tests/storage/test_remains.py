"""What is left of a rotten result proves a vote, whichever release packed it."""

from itertools import takewhile

import msgspec
import pytest
from google_crc32c import value as crc32c
from msgspec.structs import replace

from clippool.storage.results import Remains
from tests.storage.jobs import job


@pytest.mark.parametrize("first_later", [None, "failed", "is_restored", "late_before_ns"])
def test_an_earlier_releases_packing_proves_only_its_own_result(first_later):
    key, closed, _ = job(1)
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(closed))
    packed = msgspec.msgpack.encode(dict(takewhile(lambda field: field[0] != first_later, fields.items())))
    remains = Remains(key, closed.closed_ms, len(packed), crc32c(packed))
    assert remains.are_of(closed)
    for other in replace(closed, is_restored=True), replace(closed, digest=bytes(32)):
        assert not remains.are_of(other)
