# A loss of power was no wave

**Found** by an independent test of the scheduler under faults, run by a model (`draws-power-loss-is-no-wave`).

**How it showed.** Workers and nodes restarted together, and the interval was 0 to 1.

**Cause.** A new matcher counted the deaths of names that it had never heard, but not those of runs.

**Fix.** It counts runs. Their draws get the saved ages of entry 3200.

**Test.** `tests/scheduler/test_ages.py`.
