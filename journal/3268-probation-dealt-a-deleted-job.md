# Probation dealt a deleted job

Found by an independent test of the guards, run by a model: `guards-deleted-params-still-dealt`.

**How it showed.** A minute after a deletion, new workers were dealt replays with the job's `params`.

**Cause.** The matcher kept the spec for as long as a verdict named the job, and never heard of deletions.

**Fix.** It drops deleted jobs' specs before each letter and tick. The `params` in its kept answers go at its next upkeep. The worker stays convicted until `clear`.

**Test.** `tests/reducer/test_nothing_lingers.py`.
