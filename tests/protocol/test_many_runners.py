"""Work on a job's draws does not grow with its rows times its workers."""

import time

import numpy as np

from clippool.model.draws import DRAW, Draws, Runner, Sent, Stage
from clippool.model.provenance import source_key
from clippool.model.rollouts import Layout
from clippool.model.spec import Spec
from clippool.protocol.reports.draws.sifting import Sieve
from clippool.protocol.reports.exported import columns_of
from tests.protocol.drawn import table


def test_a_page_of_rollouts_names_only_its_own_workers():
    reports = table([(at, Stage.SCORED, Runner(f"w{at}"), 1, 1, {}) for at in range(100)])
    page = columns_of(Spec(100, 60, task="t:f", rollouts_per_shard=1), reports, None, 10, 13)
    assert sorted(page.names) == ["w10", "w11", "w12"]


def test_a_redo_of_many_workers_costs_about_as_much_as_one_of_few():
    runners = [Runner(f"w{at}") for at in range(2000)]
    rows = np.zeros(400_000, DRAW)
    rows["runner"], rows["rollout"] = (
        np.resize(np.array([one.key for one in runners], np.uint64), len(rows)),
        np.arange(len(rows)),
    )
    rows["stage"], rows["suspect"] = Stage.SCORED, Sent.ROW
    draws = Draws(rows.tobytes(), bytes(8 * len(rows)), b"", {one.key: one for one in runners})

    def cost_s(count):
        redone = {source_key(one.name): 1 for one in runners[:count]}
        sieve = Sieve(Layout.of(Spec(40_000, 60, rollouts_per_shard=10)), lambda _: 0, redone, redone, [])
        began = time.thread_time()
        assert sieve.judge(draws)[1].sum() == 200 * count
        return time.thread_time() - began

    assert cost_s(2000) < 5 * cost_s(1)
