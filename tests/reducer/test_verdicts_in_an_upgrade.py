"""Verdicts beside, and from, earlier releases."""

import pytest
from msgspec import UNSET

from clippool.dispatch.verdicts import Verdicts
from clippool.ledger.verdicts import VERDICTS, unpack
from clippool.model.fleet import Exhibit, Verdict
from clippool.protocol.partitions import PartitionMap
from tests.reducer.staging import run

EXHIBIT = Exhibit("job", "00", (3, 1), (0.5, 0.1))


@pytest.mark.parametrize(("known_format", "kept"), [(6, UNSET), (7, EXHIBIT)])
def test_a_verdict_has_its_exhibit_once_every_node_can_read_that(known_format, kept, monkeypatch):
    async def scenario(world):
        verdicts = Verdicts(next(iter(world.processes.values())).reducer)
        with monkeypatch.context() as patch:
            patch.setattr(PartitionMap, "known_format", known_format)
            verdicts.find(("w", None), Verdict(worker="w", kind="convicted", reason="", exhibit=EXHIBIT))
        assert [one.exhibit for one in verdicts.all] == [kept]

    run(scenario)


def test_only_a_conviction_by_0_5_is_of_an_unknown_team():
    async def scenario(world):
        verdicts = Verdicts(reducer := next(iter(world.processes.values())).reducer)
        stored = b'{"worker": "old", "kind": "convicted", "reason": "", "at_ms": 5, "task": "t"}'
        reducer.replica.rulings.merge(unpack([(VERDICTS + b"old", stored)]).values())
        verdicts.find(("shared", None), Verdict(worker="shared", kind="convicted", reason=""))
        assert (len(verdicts.all), verdicts.of_unknown_team) == (2, {"old"})

    run(scenario)
