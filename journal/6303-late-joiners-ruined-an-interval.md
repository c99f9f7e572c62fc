# Late joiners ruined an interval

**Found by** an independent test of sweeps, run by a model (`sweep-late-joiners-ruin-interval`).

**How it showed.** One sound worker ran nearly all of a group, and three joined near its end. The interval then allowed that group any score, and was up to five times too wide.

**Cause.** An affinity left a group to one worker, and a job of three workers or more doubts a group's sole source.

**Fix.** [No worker runs over half](6300-checked-by-another.md), so the second comes for its share and not for the last few draws. `tests/scheduler/test_halves.py` tests that.
