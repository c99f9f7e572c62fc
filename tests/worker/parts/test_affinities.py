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
            print(os.getpid(), file=open("failed", "w"))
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
PREPARING = """
    from clippool.model.preparing import Preparing

    class Function(Preparing):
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
    source = PREPARING if form == "preparing" else f"\n    @clippool.loads(load)\n    {FORMS[form]}\n"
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


async def test_a_connector_gets_a_new_process_for_each_switch_too():
    async with rig_for("preparing") as rig:
        rows = [row for one in "aaba" for row in rig.add(params=one, affinity=one)]
        assert await rig.ended(rows) == ["SCORED"] * 4
        assert len({row.scores for row in rows}) == 3 and loads() == list("aba")


@pytest.mark.parametrize("form", [*FORMS, "preparing"])
async def test_a_failed_load_begins_no_draw_and_is_tried_again_in_a_new_process(form):
    async with rig_for(form) as rig:
        rows = rig.add(4, params="fails once", affinity="fails once", on_error={"": 0})
        assert await rig.ended(rows) == ["DENIED ERROR"] * 4
        assert all("no such file" in row.trace and row.retry_s for row in rows)
        await rig.ended(rows := rig.add(params="fails once", affinity="fails once"))
        assert rows[0].outcome == "SCORED" and rows[0].scores != (int(Path("failed").read_text()),)


@pytest.mark.parametrize("form", ["rollout", "preparing"])
async def test_a_load_that_hangs_does_not_outlast_its_grants(form):
    async with rig_for(form) as rig:
        [row] = rig.add(params="hangs", affinity="hangs")
        await rig.until(loads)
        rig.leader.order(Do.RECALL, row)
        assert await rig.ended([row]) == ["DENIED"]
        assert await rig.ended(rig.add(params="next", affinity="next")) == ["SCORED"]


@pytest.mark.parametrize("form", [*FORMS, "preparing"])
async def test_a_load_that_kills_its_process_begins_no_draw_and_says_why(form):
    """Or it would be tried for ever, and the leader would hear nothing."""
    async with rig_for(form) as rig:
        [row] = rig.add(params="too large", affinity="too large", on_error={"": 0})
        [end] = await rig.ended([row])
        assert end == "DENIED ERROR" and row.retry_s and loads() == ["too large"]
        assert "signal 9" in row.trace and "loading 'too large'" in row.trace
        assert await rig.ended(rig.add(params="next", affinity="next")) == ["SCORED"]


async def test_a_load_whose_grants_are_taken_back_is_ended_so_that_it_can_be_tried_again():
    async with rig_for("async") as rig:
        [row] = rig.add(affinity="hangs")
        await rig.until(loads)
        [child] = rig.worker._children._children.values()
        rig.leader.order(Do.RECALL, row)
        await rig.until(lambda: child.process.returncode)
        rig.add(affinity="hangs")
        await rig.until(lambda: loads() == ["hangs"] * 2)


SETTING = """
    import contextvars, ctypes
    name, local, servers = contextvars.ContextVar("name"), threading.local(), []

    def load(affinity):
        name.set(affinity)
        local.name = affinity
        asyncio.run(asyncio.sleep(0))
        dies_with_parent = (lambda: ctypes.CDLL(None).prctl(1, 9)) if sys.platform == "linux" else None
        servers.append(subprocess.Popen(["sleep", "99"], preexec_fn=dies_with_parent))

    def check(rollout):
        time.sleep(0.1)
        return name.get() == "a" and servers[0].poll() is None and (not rollout.params or local.name == "a")

    plain = clippool.loads(load)(clippool.rollout(check))

    @clippool.loads(load)
    @clippool.rollout
    async def run(rollout):
        return await asyncio.sleep(99) if rollout.params == "waits" else check(rollout)
"""


@pytest.mark.parametrize(
    "task, concurrency, is_busy",
    [("run", 4, False), ("run", 4, True), ("plain", 1, False), ("plain", 4, False)],
)
async def test_what_a_load_starts_or_sets_lasts(task, concurrency, is_busy):
    async with rig_of(SETTING, concurrency, tasks=[f"my_eval:{task}"]) as rig:
        await rig.started(rig.add(int(is_busy), params="waits"))
        is_on_its_thread = not is_busy and (task == "run" or concurrency == 1)
        for _ in range(2):
            await rig.ended(rows := rig.add(2, params=is_on_its_thread, affinity="a"))
            assert [row.scores for row in rows] == [(1,)] * 2


async def test_a_process_that_holds_a_model_goes_before_its_successor_loads():
    source = """
    def load(affinity):
        assert not os.path.exists("pid") or not os.path.exists(f"/proc/{open('pid').read()}")
        open("pid", "w").write(str(os.getpid()))

    @clippool.loads(load)
    @clippool.rollout
    async def run(rollout):
        try:
            await asyncio.sleep(rollout.params)
        except asyncio.CancelledError:
            await asyncio.sleep(99)
        return 1
    """
    async with rig_of(source) as rig:
        neighbour = rig.add(params=2, affinity="a")
        await rig.ended(rig.add(params=99, affinity="a", timeout_s=0.1, cleanup_s=0.1))
        assert await rig.ended(neighbour + rig.add(params=0, affinity="a")) == ["SCORED"] * 2


async def test_tasks_that_share_a_load_share_its_checkpoint_and_never_run_on_anothers():
    source = """
    async def play(rollout):
        while not os.path.exists("go"):
            await asyncio.sleep(0.01)
        return rollout.params is None or models == [rollout.params]

    run, other = (clippool.loads(load)(clippool.rollout(functools.partial(play))) for _ in range(2))
    """
    async with rig_of(
        LOADING + "\n    import functools" + source, tasks=("my_eval:run", "my_eval:other")
    ) as rig:
        other = rig.leaders["my_eval:other"]
        other.briefs[1] = None  # tokens differ between tasks
        rows = await rig.started(rig.add(params="a", affinity="a"))
        assert await rig.ended(other.add(params="b", affinity="b")) == ["DENIED"]
        await rig.until(lambda: other.hello.is_pinned and other.hello.affinity == "a")
        rows += await rig.started(other.add(params="a", affinity="a") + other.add())
        Path("go").touch()
        await rig.ended(rows)
        await rig.until(lambda: not other.hello.is_pinned)
        await rig.ended(later := other.add(params="b", affinity="b"))
        assert [row.scores for row in rows + later] == [(1,)] * 4 and loads() == ["a", "b"]


async def test_a_load_that_hangs_leaves_the_slots_to_another_task():
    source = f"{LOADING}\n    @clippool.loads(load)\n    {FORMS['async']}\n    other = run\n"
    async with rig_of(source, tasks=("my_eval:run", "my_eval:other")) as rig:
        (other := rig.leaders["my_eval:other"]).briefs[1] = None
        rig.add(affinity="hangs")
        await rig.until(loads)
        assert await rig.ended(other.add(3)) == ["SCORED"] * 3
