import asyncio

import pytest

from clippool.server.supervised import GetCounted, _answer


class Failing:
    """Has job 1, lacks job 2, and cannot read job 3."""

    async def get(self, key):
        if key == 3:
            raise OSError("disk I/O error")
        return b"one" if key == 1 else None


@pytest.mark.parametrize(
    ("keys", "answer"), [([3, 2, 1], [(1, b"one")]), ([2], []), ([2, 3], "disk I/O error")]
)
def test_a_failed_read_costs_no_other_copy_and_is_never_answered_as_having_none(keys, answer):
    assert asyncio.run(_answer(Failing(), GetCounted(keys))) == answer
