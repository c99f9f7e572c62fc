"""What a shard function may give, and what it may do outside its rollouts, in a real process."""

import math
from pathlib import Path

import pytest
from msgspec.structs import replace

from clippool.model.errors import Invalid
from clippool.wire.fleet import Do
from clippool.worker.child.shard_run import form_of
from tests.worker.crew import REPOSITORY
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

FORMS = "from tests.worker.tasks import any_form as run"


@pytest.fixture(autouse=True)
def _with_the_tests_tasks(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY))


async def shard_of(rig, params, size=2, **fields):
    await rig.ended(rows := rig.add(size, params, per_shard=size, **fields))
    return rows


def scores_of(rows):
    return [[None if math.isnan(score) else score for score in row.scores] for row in rows]


async def test_a_function_may_give_its_scores_in_any_usual_form():
    async with rig_of(FORMS, 1) as rig:
        for form in "list", "array", "async generator", "coroutine":
            assert scores_of(await shard_of(rig, [form])) == [[1], [0]], form
        assert scores_of(await shard_of(rig, ["number"])) == [[0.5], [None]]
        assert scores_of(await shard_of(rig, ["masked"])) == [[1], [None]]


async def test_no_score_is_an_error_and_earns_neither_a_zero_nor_a_declared_score():
    ways = {
        "nothing": "NoneType",
        "empty": "0 rollouts",
        "dict": "dict",
        "words": "numbers",
        "frame": "data frame",
    }
    async with rig_of(FORMS, 1) as rig:
        for form, words in ways.items():
            rows = await shard_of(rig, [form])
            assert words in rows[0].trace and not any(row.scores for row in rows)
        for given in {"pass": math.nan}, {"passed": 1}, "yes", None:
            [row] = await shard_of(rig, ["given", [given]], 1, metrics=("pass",), on_error={"pass": 0})
            assert row.outcome == "LOST ERROR", given


async def test_rollouts_may_have_no_score_or_several():
    async with rig_of(FORMS, 1) as rig:
        assert scores_of(await shard_of(rig, ["given", [1, None, 0]], 3)) == [[1], [None], [0]]
        assert "none of" in (await shard_of(rig, ["given", [None, None]]))[0].trace
        given = [{"pass": 1, "cost": 2, "extra": "x"}, None, {"pass": 0}, {"cost": 2}]
        rows = await shard_of(rig, ["given", given], 4, metrics=("pass", "cost", "tokens"))
        assert scores_of(rows) == [[2, 1, None], [None] * 3, [None, 0, None], [2, None, None]]
        assert "['pas']" in (await shard_of(rig, ["given", [{"pas": 1}]], metrics=("pass",)))[0].trace


async def test_a_stopped_shard_tidies_up_and_the_slot_goes_on():
    async with rig_of(FORMS, 1) as rig:
        rows = rig.add(2, ["tidies up", "tidied"], per_shard=2)
        await rig.until(Path("tidied.began").exists)
        rig.leader.order(Do.STOP, rows[0])
        assert scores_of(await shard_of(rig, ["list"])) == [[1], [0]] and Path("tidied").exists()


async def test_a_shard_that_will_not_stop_is_killed():
    async with rig_of("from tests.worker.tasks import run", 1) as rig:
        rows = rig.add(2, {"0": "hang"}, per_shard=2, cleanup_s=0.2)
        await rig.ended(rows[:1])
        rig.leader.order(Do.STOP, rows[1])
        assert [row.outcome for row in await shard_of(rig, {})] == ["SCORED"] * 2


@pytest.mark.parametrize("rollouts, outcome", [(None, "SCORED"), (0, "LOST ERROR")])
async def test_a_first_score_is_a_shards_last_only_if_the_job_says_so(rollouts, outcome):
    source = "def run(shard):\n    yield shard.rollout_seeds[0] % 2\n    raise ConnectionError"
    async with rig_of(source, 1) as rig:
        rows = rig.add()
        rig.leader.briefs[1] = replace(rig.leader.briefs[1], rollouts=rollouts)
        assert await rig.ended(rows) == [outcome]


async def test_a_shard_function_takes_no_concurrency():
    async with rig_of(FORMS, 2) as rig:
        with pytest.raises(Invalid, match="--processes"):
            await rig.running


async def once_loaded(rig, params, job):
    while (row := (await shard_of(rig, params, id=job))[0]).outcome in ("DENIED", "HANDED_BACK PREEMPTED"):
        pass
    return row


@pytest.mark.parametrize("load", ["hangs", "is deaf"])
async def test_a_load_that_hangs_does_not_outlast_its_job(load, monkeypatch):
    monkeypatch.setattr("clippool.model.preparing.FIRST_PATIENCE_S", 0.05)
    async with rig_of("from tests.worker.hanging import run", 1) as rig:
        assert {row.outcome for row in await shard_of(rig, load, cleanup_s=0.2)} == {"DENIED"}
        assert (await once_loaded(rig, "sound", "next")).scores == (1,)


async def test_a_load_that_fails_tells_its_job_that_no_rollout_began():
    async with rig_of("from tests.worker.hanging import run", 1) as rig:
        row = await once_loaded(rig, "raises", "job")
        assert row.outcome == "DENIED ERROR" and "no such model" in row.trace


@pytest.mark.parametrize(
    ("body", "form"),
    [
        ("seeds = shard.rollout_seeds; yield from batch(len(seeds))", "list"),
        ("seeds = shard.rollout_seeds; yield from batch(20)", "list"),
        ("seeds = shard.rollout_seeds; print(len(seeds)); yield from map(play, seeds)", "generator"),
        ("seeds = shard.rollout_seeds\n yield from each(shard, seeds)", "generator"),
        ("seeds = shard.rollout_seeds; yield from (play(seeds[at]) for at in range(9))", "generator"),
        ("rollout_seeds = shard.rollout_seeds; yield from map(play, rollout_seeds)", "generator"),
        ("yield from map(play, seeds := shard.rollout_seeds)", "generator"),
    ],
)
def test_a_generator_is_taken_for_a_list_if_its_code_cannot_read_a_seed(body, form):
    exec(f"def run(shard):\n {body}", made := {})
    assert form_of(made["run"]) == form
