# Waves in a row were taken for crashes

**Found** by an independent test of the fixes to the scheduler, run by a model (`again-draws-waves-in-a-row-are-crashes`).

**How it showed.** Three waves of three workers, 2.5 s apart and early in a job, left nine draws unknown. The fix of entry 3203 caused this.

**Cause.** Each wave failed to stand out from its neighbours.

**Fix.** It need not, if all the deaths around it came in sudden bursts of three or more. A steady two deaths a second is still no wave. One older test of the estimator had such deaths, and now says that they are waves. Without that, its interval is 1.76 times as wide as a fault-free one, where it was 1.10.

**Test.** `tests/scheduler/test_ages.py`.
