"""A job counts one version of its task's code, unless its team allows another."""

from types import SimpleNamespace

import pytest

from clippool.dispatch.record import Record
from clippool.protocol.job.outcome import conclude
from clippool.protocol.reports.values import Reports
from tests.protocol.drawn import sealed_of
from tests.scheduler.fleet import Run, error
from tests.scheduler.world import World, steady


def versions(job):
    return {job.runners[row.runner].version for row in job.counted().values()}


def half_run(**version):
    world = World(steady(1), turn_s=0.05)
    old, job = world.worker(**version), world.submit(20)
    world.until(lambda: len(job.counted()) > 8)
    return world, old, job


@pytest.mark.parametrize("field", ["task_version", "code"])
@pytest.mark.parametrize("takes_over", [False, True])
def test_a_job_keeps_to_the_version_that_began_it(field, takes_over):
    world, _, job = half_run(**{field: "old"})
    world.worker(64, **{field: "new"})
    if takes_over:
        world.new_leader()
    world.finish()
    assert versions(job) == {"old"}


def test_a_declared_version_stands_for_any_code():
    world, old, job = half_run(task_version="1", code="old")
    old.die()
    world.worker(task_version="1", code="new")
    world.finish()
    assert versions(job) == {"1"}


def test_grants_tie_a_job_through_a_takeover_before_any_score():
    world = World(steady(20), turn_s=0.05)
    old, _ = world.worker(code="old"), world.submit(5)
    world.until(lambda: world.starts)
    old.is_cut_off = True
    world.worker(64, code="new")
    world.new_leader()
    world.run(1)
    old.is_cut_off = False
    world.finish()
    assert {one.worker for one in world.starts} == {old}


@pytest.mark.parametrize("has_scores", [False, True])
def test_a_grant_that_an_earlier_leader_never_saved_ties_the_job_to_no_second_version(has_scores):
    """It reached one replica, which the second leader did not read and the third does."""
    world = World(steady(5), turn_s=0.05)
    old, job = world.worker(code="old"), world.submit(20)
    job.can_save = False
    world.until(lambda: job.unsaved)
    unsaved = job.unsaved[0][1]
    old.die()
    new, job.can_save = world.worker(2, code="new"), True
    world.new_leader()
    world.until(job.counted if has_scores else lambda: world.starts)
    job.rows = {key: row._replace(epoch=2) for key, row in job.rows.items()}
    found = {(row.rollout, row.draw): row._replace(epoch=1) for row in unsaved}
    assert found.keys() - job.rows.keys()
    job.rows = found | job.rows
    world.worker(64, code="old")
    world.new_leader()
    world.finish()
    assert {one.worker for one in world.starts} == {new}


@pytest.mark.parametrize("takes_over", [False, True])
def test_a_job_whose_version_has_gone_says_so_and_goes_on_once_it_is_allowed_to(takes_over):
    world, old, job = half_run(code="old")
    old.die()
    world.worker(code="new")
    if takes_over:
        world.new_leader()
    other = world.submit(4)
    world.run(40)
    assert (versions(job), versions(other), bool(other.over_at)) == ({"old"}, {"new"}, True)
    assert world.scheduler.live_workers(job.token, world.now) == 0
    why = world.scheduler.waiting_for(job.token)
    assert "version old" in why and "`clippool allow-version job-0 new`" in why
    job.allowed = frozenset(["new"])
    world.load(job)
    world.worker(64, code="newer")
    world.finish()
    assert versions(job) == {"old", "new"}


def test_a_new_job_takes_the_version_with_the_most_slots():
    world = World(steady(1), turn_s=0.05)
    for code, slots in ("stale", 2), ("main", 4), ("main", 4), ("trial", 6):
        world.worker(slots, code=code)
    world.run(1)
    job = world.submit(20)
    world.finish()
    assert versions(job) == {"main"}


def test_a_job_that_is_still_queued_at_a_deployment_takes_the_new_version():
    world = World(steady(1), turn_s=0.05)
    old, first, queued = world.worker(code="old"), world.submit(60, priority=1), world.submit(4)
    world.until(first.counted)
    world.worker(8, code="new")
    world.finish(queued)
    assert (versions(first), versions(queued), old.is_alive) == ({"old"}, {"new"}, True)


def test_a_job_that_has_only_raised_goes_on_with_the_mended_code():
    world = World(steady(1), turn_s=0.05)
    broken, job = world.worker(task=lambda held, random: error(), code="broken"), world.submit(20)
    world.until(lambda: len(job.lost) > 4)
    broken.die()
    world.worker(code="mended")
    world.finish()
    assert versions(job) == {"mended"} and set(job.scores().values()) == {1}


@pytest.mark.parametrize(("code", "convicted"), [("old", ["odd"]), ("new", [])])
def test_workers_are_compared_only_within_a_version(code, convicted):
    world = World(steady(0.2), turn_s=0.05, is_checked=False)
    world.fleet(4, code="old")
    world.worker(name="odd", task=lambda held, random: Run(random.uniform(0.1, 0.3), (0.0,)), code=code)
    job = world.submit(300, 8)
    world.until(job.counted)
    job.allowed = frozenset(["new"])
    world.load(job)
    world.finish()
    assert [one.worker for one, _ in world.convictions] == convicted
    assert versions(job) == {"old", code}


def after_a_deployment(code):
    """A closed job and its rows. Two workers that pass more often have run its last 15%."""

    def passing(rate):
        return lambda held, random: Run(random.uniform(0.3, 0.7), (float(random.random() < rate),))

    world = World(turn_s=0.05, is_checked=False)
    fleet, job = world.fleet(8, 8, code="old", task=passing(0.25)), world.submit(500, 4)
    world.until(lambda: len(job.counted()) > 1700)
    for worker in fleet:
        worker.leave()
    world.fleet(2, 8, code=code, task=passing(0.75))
    job.allowed = frozenset([code])
    world.load(job)
    world.finish()
    return conclude(sealed_of(job.spec, reports := Reports(draws=job.draws())), 3), reports


@pytest.mark.parametrize("code", ["old", "new"])
def test_the_record_of_workers_leaves_out_a_job_of_several_versions(code):
    record = SimpleNamespace(_doubts=SimpleNamespace(in_job=lambda fleet: frozenset()))
    assert any(Record._tallies(record, *after_a_deployment(code), {})) == (code == "old")


@pytest.mark.parametrize(
    ("version", "goes_on"),
    [({"code": "old+more"}, True), ({"code": "new+more"}, False), ({"task_version": "old+more"}, False)],
)
def test_a_job_of_the_last_release_goes_on_where_the_first_part_of_the_fingerprint_is_its_own(
    version, goes_on
):
    world, old, job = half_run(code="old")
    old.die()
    world.worker(**version)
    world.run(120)
    assert (len(job.counted()) == job.size) == goes_on


def test_a_job_may_name_a_fingerprint_as_its_version():
    world = World(steady(1), turn_s=0.05)
    world.worker(code="a+b"), world.worker(64, code="a+c")
    job = world.submit(20, task_version="a+b")
    world.finish()
    assert versions(job) == {"a+b"}
