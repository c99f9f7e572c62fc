"""A real worker loads an affinity outside any draw, and holds only one at a time."""

from pathlib import Path

import pytest

from clippool.wire.fleet import Do
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

LOADING = """
    models = []

    def load(affinity):
        with open("loads", "a") as loads:
            print(affinity, *models, file=loads)
        if affinity == "fails once" and not os.path.exists("failed"):
            open("failed", "w").close()
            raise OSError("no such file")
        if affinity == "too large":
            os.kill(os.getpid(), 9)
        time.sleep({"slow": 1.5, "hangs": 3600}.get(affinity, 0))
        models.append(affinity)
"""
FORMS = {
    "rollout": "@clippool.rollout\n    def run(one):\n        return os.getpid()",
    "async": "@clippool.rollout\n    async def run(one):\n        return os.getpid()",
    "generator": "def run(shard):\n        for _ in shard.rollout_seeds:\n            yield os.getpid()",
}
IN_PLACE = """
    from clippool.model.preparing import Preparing

    class Function(Preparing):
        is_in_place = True

        def is_ready(self, params):
            return models[-1:] == [params]

        def prepare(self, params):
            if not self.is_ready(params):
                load(params)

        def __call__(self, shard):
            return [os.getpid()]

    run = Function()
"""


def rig_for(form, processes=1):
    source = IN_PLACE if form == "in place" else f"\n    @clippool.loads(load)\n    {FORMS[form]}\n"
    return rig_of(LOADING + source, 4 if form == "async" else 1, processes)


def loads():
    return Path("loads").read_text().splitlines() if Path("loads").exists() else []


@pytest.mark.parametrize("form", FORMS)
async def test_a_load_counts_toward_no_length_or_time_limit(form):
    async with rig_for(form) as rig:
        rows = rig.add(3, affinity="slow", timeout_s=1) + rig.add(affinity="slow", timeout_s=1)
        assert await rig.ended(rows) == ["SCORED"] * 4
        assert max(row.seconds for row in rows) < 1 and loads() == ["slow"]
        assert rig.leader.hello.worker.loads_first


@pytest.mark.parametrize("processes", [1, 2])
async def test_each_switch_has_new_processes_and_draws_keep_their_order(processes):
    async with rig_for("async", processes) as rig:
        jobs = [rig.add(8, affinity=one) for one in ("a", "b", None, "b", "a")]
        assert set(await rig.ended(rows := [row for job in jobs for row in job])) == {"SCORED"}
        first, second, _, third, fourth = ({row.scores for row in job} for job in jobs)
        assert not first & second and not third & fourth and not first & fourth
        assert len({row.scores for row in rows}) <= 3 * processes
        assert set(loads()) == {"a", "b"}, "a process held two models"


async def test_a_function_that_replaces_its_own_model_keeps_its_process():
    async with rig_for("in place") as rig:
        rows = [row for one in "aaba" for row in rig.add(params=one, affinity=one)]
        assert await rig.ended(rows) == ["SCORED"] * 4
        assert len({row.scores for row in rows}) == 1 and [line[0] for line in loads()] == list("aba")


async def test_a_failed_load_costs_one_draw_and_earns_no_declared_score():
    async with rig_for("async") as rig:
        rows = rig.add(4, affinity="fails once", on_error={"": 0})
        assert sorted(await rig.ended(rows)) == ["LOST ERROR", *["SCORED"] * 3]
        assert any("no such file" in row.trace for row in rows)


@pytest.mark.parametrize("form", ["rollout", "in place"])
async def test_a_load_that_hangs_does_not_outlast_its_grants(form):
    async with rig_for(form) as rig:
        [row] = rig.add(params="hangs", affinity="hangs")
        await rig.until(loads)
        rig.leader.order(Do.RECALL, row)
        assert await rig.ended([row]) == ["DENIED"]
        assert await rig.ended(rig.add(params="next", affinity="next")) == ["SCORED"]


@pytest.mark.parametrize("form", [*FORMS, "in place"])
async def test_a_load_that_kills_its_process_costs_a_draw_and_says_why(form):
    """Or it would be tried for ever, and the leader would hear nothing."""
    async with rig_for(form) as rig:
        [row] = rig.add(params="too large", affinity="too large", on_error={"": 0})
        [end] = await rig.ended([row])
        assert end in ("LOST ERROR", "DENIED ERROR") and loads() == ["too large"]
        assert "signal 9" in row.trace and "loading 'too large'" in row.trace
        assert await rig.ended(rig.add(params="next", affinity="next")) == ["SCORED"]
