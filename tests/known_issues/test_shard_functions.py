"""Open bugs of shard functions, and of jobs that run in blocks."""

from clippool.scheduler import runs
from tests.known_issues.test_bounds import known
from tests.scheduler.agents import except_first, losses_of
from tests.scheduler.scripts import result_of
from tests.scheduler.test_first_draws import fleet, steady
from tests.scheduler.test_summaries import begin, reports_of, small_tables  # noqa: F401


@known("a block's row has one length for all of its rollouts")
def test_a_shard_that_ran_in_blocks_keeps_its_lengths():
    world, job = begin(lambda _, __, index, ___: (1.0, 0.1 + index / 100))
    world.finish()
    assert all(source.seconds for source in reports_of(job).names.values())


@known("a list's unseated rollouts are granted in one turn, and lost in the next")
def test_a_long_list_that_fails_just_before_its_leader_goes_loses_each_rollout_once(monkeypatch):
    monkeypatch.setattr(runs, "MAX_MEMBERS", 8)
    world = fleet([1], "list", except_first([(0, 15)], (None, 1), steady(1)))
    job, world.audit = world.submit(1, 20), lambda: None
    world.until(lambda: job.lost)
    world.new_leader()
    world.finish()
    assert losses_of(job) == {"error": 20}


@known(
    "the blame goes to one of the rows that have no age, and the result gives a call its first row's cause"
)
def test_a_list_whose_worker_dies_before_telling_of_its_start_has_the_same_causes_in_its_rows_and_result():
    world = fleet([1], "list", steady(10))
    job = world.submit(1, 3)
    world.after(0.03, world.kill, 0)
    world.after(6, world.join, 1, "list")
    world.finish()
    assert result_of(job).redrawn == losses_of(job)
