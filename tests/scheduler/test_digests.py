"""The ledger has only digests of metrics' and groups' names, which serve a scheduler as well."""

from random import Random

import pytest

from clippool.model.fleet import Verdict
from clippool.model.spec import Metric
from clippool.scheduler.workers import standing
from clippool.scheduler.workers.reputation import BETS, Reputation
from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.test_identities import WithOneOfRed
from tests.scheduler.test_probation import is_out_after
from tests.scheduler.waves import RECORDS

pytestmark = pytest.mark.slow

NAMED = {"metrics": {"own-metric": Metric()}, "groups": {"own-group": [(0, 399)]}, "shards": 400}


class Digested(dict):
    def __setitem__(self, worker, verdict):
        super().__setitem__(worker, verdict.with_digests())


@pytest.mark.parametrize("is_mended", [False, True])
def test_probation_finds_the_metric(is_mended):
    def plan(worker, job, shard):
        is_sound = worker or (is_mended and fleet.convictions)
        return Plan(1, RECORDS[Random(f"{job.id} {shard}").randint(5, 15) if is_sound else 0])

    fleet = Fleet([Machine(4) for _ in range(5)], plan)
    fleet.verdicts = Digested()
    fleet.submit(**NAMED)
    assert fleet.run().verdicts["0"].has_digests
    assert b"own-metric" not in fleet.scheduler.standings.records()
    assert is_out_after(fleet) != is_mended


def test_a_conviction_for_one_team_is_still_checked_for_all(monkeypatch):
    """As by a matcher that has read it from the ledger."""
    monkeypatch.setattr(standing, "Verdict", lambda **fields: Verdict(**fields).with_digests())
    random = Random(0)
    fleet = WithOneOfRed([4] * 5, "rollout", lambda worker, *_: (float(worker and random.random() < 0.7), 1))
    named = NAMED | {"shards": 700, "groups": {"own-group": [(0, 699)]}}
    fleet.submit(owner="red", rollouts_per_shard=1, **named)
    assert {one.team for one in fleet.run().verdicts.values() if one.worker == "0"} == {"@red", None}


@pytest.mark.parametrize("is_judged_first", [False, True])
def test_a_restored_record_counts_once_its_metric_is_judged(is_judged_first):
    first, second = Reputation(), Reputation()
    first.restore("w", {"own-metric": b"\x00\x3c" * 2 * BETS})
    first.judge_on(["own-metric"])
    second.judge_on(["own-metric"] * is_judged_first)
    second.restore("w", record := first.record_of("w"))
    second.judge_on(["own-metric"])
    assert second.evidence("w") == first.evidence("w") > 0
    assert "own-metric" not in record and second.record_of("w") == record
