"""What a scheduler counts and lists, for whom, and how it obeys a drain and a new priority."""

from collections import Counter

import pytest
from msgspec.structs import astuple

from clippool.model.fleet import Verdict
from clippool.scheduler import roster
from clippool.scheduler.census import Asked
from tests.scheduler.fleet import Run
from tests.scheduler.forms import Forms
from tests.scheduler.world import World, steady


def pools(world, teams=None):
    """By version and need: queued, running, and the wanted, free and total slots."""
    found = world.scheduler.queue("t:run", Asked(teams)).pools
    return {(one.version, one.need): astuple(one)[3:] for one in found}


def ps(world, *jobs, **asked):
    asked = Asked(jobs=[job.id for job in jobs] or None, **asked)
    return world.scheduler.ps("t:run", asked, [job.token for job in jobs], world.now)


def activities(world):
    return {one.name: one.activity for some in world.scheduler.roster(world.now) for one in some}


def held(_held, _random):
    return Run(1000)


def test_a_queue_is_counted_with_no_worker_and_then_by_version_and_need():
    world = World(held)
    world.submit(10, 2, task_version="2"), world.submit(5, 2, needs=("gpu", "big"), task_version="3")
    world.run(1)
    assert pools(world) == {("2", ""): (20, 0, 20, 0, 0), ("3", "big,gpu"): (10, 0, 10, 0, 0)}
    world.worker(8, task_version="2"), world.worker(16, task_version="3", has=("big", "gpu"))
    world.worker(4, "banned", task_version="1")
    world.rule(("banned", None), Verdict(worker="banned", kind="banned", reason=""))
    world.run(5)
    expected = {("1", ""): (0,) * 5, ("2", ""): (12, 8, 20, 0, 8), ("3", "big,gpu"): (0, 10, 10, 6, 16)}
    assert pools(world) == expected
    world.new_leader(load_after_s=0.5)
    assert not world.scheduler.has_all(2)
    world.until(lambda: world.scheduler.has_all(2))
    world.run(1)
    assert pools(world) == expected


def test_groups_count_under_their_own_needs_and_workers_under_all_that_they_have():
    world, groups = World(held), {"text": ((0, 9),), "vision": ((10, 12),), "video": ((13, 14),)}
    for _ in range(2):
        world.submit(15, 2, groups=groups, group_needs={"vision": ("gpu",), "video": ("gpu",)})
    world.submit(1, 1, groups={"all": ((0, 0),)}, group_needs={"all": ("tpu",)})
    world.worker(4), world.worker(2, has=("unasked",))
    world.run(3)
    assert pools(world) == {
        ("", ""): (34, 6, 40, 0, 4),
        ("", "unasked"): (0, 0, 0, 0, 2),
        ("", "gpu"): (20, 0, 20, 0, 0),
        ("", "tpu"): (1, 0, 1, 0, 0),
    }
    world.worker(100, has=("gpu",))
    world.run(3)
    assert pools(world)["", "gpu"] == (0, 20, 20, 46, 100) and pools(world)["", ""][:2] == (0, 40)


def test_jobs_want_only_the_slots_that_their_limits_let_them_use():
    world = World(held)
    world.submit(50, 2, max_running=3, task_version="own")
    for _ in range(3):
        world.submit(50, 2, limits=("api",), task_version="named")
    world.run(1)
    assert {version: counts[2] for (version, _), counts in pools(world).items()} == {"own": 3, "named": 1}
    world.worker(4, task_version="named")
    world.scheduler.allow("api", 10, world.now + 100, world.now, size=10)
    world.run(5)
    assert pools(world)["named", ""] == (296, 4, 10, 0, 4)


def test_a_shard_function_wants_a_slot_for_each_shard():
    world = Forms(held)
    world.worker(2, form="list")
    world.submit(10, 8)
    world.run(3)
    assert pools(world)["", ""][2:] in [(10, 0, 2), (11, 0, 2)]


def test_the_longest_running_draws_are_listed_first_within_the_limit_and_the_filters():
    world = World(held)
    world.worker(3, "early")
    first = world.submit(3, 1)
    world.run(10)
    world.worker(10, "late")
    second = world.submit(2, 4)
    world.run(5)
    found = ps(world, limit=4)
    assert found.total == 11 and [one.worker for one in found.rollouts] == ["early"] * 3 + ["late"]
    assert [one.seconds for one in found.rollouts] == pytest.approx([15, 15, 15, 5], abs=1.2)
    assert {(one.job, one.shard) for one in ps(world, first).rollouts} == {(first.id, n) for n in range(3)}
    places = sorted((one.job, one.shard, one.rollout) for one in ps(world, worker="late").rollouts)
    assert places == [(second.id, shard, index) for shard in range(2) for index in range(4)]
    assert not ps(world, first, worker="late").total and not ps(world, worker="none").total


def test_a_team_sees_nothing_of_anothers_jobs_or_workers():
    world = World(held)
    world.worker(4, "secret", team="red", task_version="red-1")
    hidden, unowned = world.submit(2, 1, "red", task_version="red-1"), world.submit(2, 1)
    world.run(2)
    world.worker(8, "shared")
    own = world.submit(3, 1, "blue")
    world.run(2)
    assert pools(world, ("blue",)) == {("", ""): (0, 5, 5, 5, 8)}
    listed = world.scheduler.queue("t:run", Asked(("blue",)))
    assert [one.id for one in listed.jobs] == [unowned.id, own.id] and listed.total_jobs == 2
    seen = Counter((one.job, one.worker) for one in ps(world, teams=("blue",)).rollouts)
    assert seen == {(own.id, "shared"): 3, (unowned.id, None): 2}
    assert (
        not ps(world, hidden, teams=("blue",)).total and not ps(world, teams=("blue",), worker="secret").total
    )
    assert {one.worker for one in ps(world, hidden, teams=("blue",), is_shared=True).rollouts} == {None}
    assert ps(world, teams=("red",), worker="secret").total == 4


@pytest.mark.parametrize("form", ["rollout", "generator", "list"])
def test_a_drained_worker_finishes_what_it_runs_and_begins_nothing_until_it_is_undrained(form):
    world = Forms(steady(1))
    drained, _ = world.worker(4, "drained", form=form), world.worker(4, form=form)
    job = world.submit(150, 3)
    world.run(5)
    world.call("set_drained", frozenset(["drained"]))
    world.run(0.2)

    def begun():
        return {
            one.rollout if form == "rollout" else one.shard for one in world.starts if one.worker is drained
        }

    before = begun()
    assert activities(world) == {"drained": "draining", "w1": "working"}
    world.run(8)
    assert activities(world)["drained"] == "drained" and pools(world)["", ""][-1] == 4
    world.new_leader()
    world.call("set_drained", frozenset(["drained"]))
    world.run(8)
    assert begun() == before and activities(world)["drained"] == "drained"
    assert form != "rollout" or "drained" in drained.refusal
    world.call("set_drained", frozenset())
    world.finish()
    assert begun() > before and not job.lost and len(world.starts) == job.size


def test_workers_that_drain_leave_or_die_stay_listed_for_a_while(monkeypatch):
    monkeypatch.setattr(roster, "GONE_S", 60)
    world = World(held)
    told, left, lost, _ = (world.worker(2, name) for name in ("told", "left", "lost", "stays"))
    world.submit(10, 2)
    world.run(2)
    told.drain(), left.leave(), lost.die()
    for wait_s in 7, 40:
        world.run(wait_s)
        assert activities(world) == {"told": "draining", "left": "left", "lost": "lost", "stays": "working"}
    world.worker(2, "lost")
    world.run(20)
    assert activities(world) == {"told": "draining", "lost": "working", "stays": "working"}


def test_the_list_of_workers_is_the_same_in_slices_and_outlasts_turns_between_them(monkeypatch):
    world = World(steady(0.5))
    fleet, job = world.fleet(6), world.submit(100, 4)
    world.run(4)
    whole = world.scheduler.statuses(world.now)
    monkeypatch.setattr(roster, "SLICE_SEATS", 8)
    monkeypatch.setattr(roster, "SLICE_WORKERS", 2)
    assert world.scheduler.statuses(world.now) == whole and all(one.speed for one in whole)
    slices = world.scheduler.roster(world.now)
    assert next(slices) == []
    for worker in fleet[1:]:
        worker.leave()
    world.close(job)
    world.run(30)
    assert Counter(one.live for some in slices for one in some) == {True: 1, False: 5}


@pytest.mark.parametrize("limits", [None, ("api",)])
def test_a_new_priority_reorders_open_jobs(limits):
    world = World(steady(1))
    world.fleet(2)
    first, second = world.submit(100, 2, limits=limits), world.submit(100, 2, limits=limits)
    world.scheduler.allow("api", 6, world.now + 1000, world.now)
    world.run(3)
    accepted_ms = world.scheduler.queue("t:run", Asked()).jobs[1].accepted_ms
    world.call("set_priority", (accepted_ms, 1), -1)
    world.call("set_priority", (accepted_ms, second.token), 5)
    assert [(one.id, one.priority) for one in world.scheduler.queue("t:run", Asked()).jobs] == [
        (second.id, 5),
        (first.id, 0),
    ]
    world.finish(second)
    assert len(world.starts_of(first)) < 70
