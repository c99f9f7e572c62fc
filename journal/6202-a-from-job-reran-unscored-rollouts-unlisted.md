# A `from_job` reran unscored rollouts, and listed nothing

**Found by** an independent test of the table of draws, run by a model (`rows-from-job-reruns-unscored-unlisted`).

**How it showed.** Half of a job's failing rollouts returned `None`. Its `from_job` ran them again as first draws, and gave 0.68 [0.61, 0.73] for a truth of 0.5.

**Cause.** `inherited` dropped the scored row of a shard that had no score. It did the same to a score outside a narrower `value_range`.

**Fix.** A draw that must run again for its own outcome becomes a lost draw, with the cause `error`. Leaving it unscored would also be right, but a job that ended `incomplete` could then never be finished.

**Test.** `tests/scheduler/test_carried_on.py`.
