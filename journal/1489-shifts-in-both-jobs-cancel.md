# Open: shifted workers in both jobs cancel each other's doubt

**Found by** an independent test of the fixes to the estimator, run by a model: `numbers6-both-jobs-shifts-cancel-doubt`.

**How it showed.** Two jobs had one layout. A tenth of the workers were too high in one, and another tenth too low in the other. `compare` gave a false verdict in 11 of 12, and 0.7.0 in 10.

**Cause.** It takes doubts of like size for a difference between tasks, without asking whether the same workers are shifted.

**Fix.** None was attempted.

**Test:** a strict xfail in `tests/known_issues/test_numbers.py`.
