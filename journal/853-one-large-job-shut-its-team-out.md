# One large open job shut its team out during another's surge

**Script:** `stress-one-job-team-shut-out`. **Found by** an independent test of overload, run by a model.

**How it showed.** A team with one open job of 1,000,000 shards got 429 for 30 of 30 submits, while the team that flooded got 900 jobs in.

**Cause.** One share, of the open jobs' planned work, said how far a team could go past every limit. Short jobs hold little of that.

**Fix.** Each limit goes by the team's share of what that limit counts: open jobs, open shards, or the work let in during the last 4 s.
The quiet team now gets 30 of 30.

**Test:** `tests/reducer/test_limits_on_open_jobs.py`.
