# Honest steady scores were proved false

Found by an independent test of the statistics, run by a model: `numbers2-quiet-group-proved-false` and `numbers2-timeouts-proved-false`.

**Showed as:** 67,752 tokens for 54,301, with a quiet group lost and its 20 workers named. And 29.85 to 30.08 s for 38.51, where tasks met a time limit.

**Cause:** a precision 100,000 times the median was proof of a lie, unless workers that also make ordinary claims shared it. A suite's own pool, or a
process for each shard, has no such workers.

**Fix:** `pooling/measured.py`. A claim counts if other workers' sharp scores lie within its error, if most of its group's claims are sharp and differ, or
if whole numbers could give it. Each test is a count that one report moves by one, so the bound runs it strict and lenient. Any other claim that looks
measured is still cut, but stays in the interval. Scores rounded to a step have round precisions, so their sums are checked to be whole in that step.

**Cost:** a liar that varies its vast claims, and runs most of a declared group, now faces only the tests that it would with no claim. A job's one such
report is still named, though it may be a lone time-out.

**Tried and dropped:** asking for three workers in a quiet group. Under `assignment="random"`, a group that one worker ran was then lost.

**Test:** `tests/pooling/test_measured.py`, and three cases in `test_hard_cases.py`.
