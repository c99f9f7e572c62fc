"""A job that keeps crashing its process does not keep other jobs' rollouts from ending."""

from random import Random

from clippool.worker.crashes import FIRST_WAIT_S, Crashes


def test_one_crash_holds_up_no_job_and_further_ones_come_ever_more_seldom():
    crashes, times = Crashes(Random(0)), []
    for now in range(86_400):
        if not crashes.must_run_alone("bad", now):
            crashes.note_crash("bad", now)
            times.append(now)
    assert times[:2] == [0, 1] and len(times) < 12


def test_a_job_that_crashed_often_while_alone_waits_in_proportion_to_how_long_that_lasted():
    crashes = Crashes(Random(0))
    for now in range(60):
        crashes.note_crash("bad", now)
    assert crashes.must_run_alone("bad", 60 + FIRST_WAIT_S) and not crashes.must_run_alone("bad", 600)
