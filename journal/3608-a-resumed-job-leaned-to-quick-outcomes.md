# A resumed job leaned to quick outcomes

**Found** by a run of the main job on three nodes and twelve workers under faults, checked against the task's own log of draws.

**How it showed.** Fifteen jobs that were cancelled and resumed leaned to quick outcomes by 1.0 standard errors on average, and one by 5.3. Their intervals covered.

**Cause.** The draws that ran at the cancel were listed with no age, so their stand-ins counted in the estimate. Those draws are the slow ones.

**Fix.** Each gets the age to which its job's checkpoints say that it was watched, and is marked `cut_short`. So the estimate is corrected, and the interval still allows it any score. In virtual time, three jobs whose plain means were 0.04 to 0.07 too high were off by 0.02 or less.

**Test.** `tests/scheduler/test_resumed_ages.py`.
