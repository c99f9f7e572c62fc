# Probation threw its replays away

**Found** by an independent test of a team's use of workers, run by a model: `team-mended-worker-never-returns`. A mended worker stayed convicted if a shard had several rollouts of real length.

**Cause.** Probation reads a replay's record, but acknowledged its draws. A worker sends the record only if none was acknowledged.

**Fix.** It acknowledges none, as cross-checks do.

**Test.** `tests/scheduler/test_long_replays.py`.
