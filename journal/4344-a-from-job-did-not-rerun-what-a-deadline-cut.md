# A `from_job` did not rerun what a deadline had cut

**Found** from a lead that had no script: a `from_job` once did not rerun four rollouts. A model got that symptom on real nodes, with four shards of eight rollouts, of which one each outlasts the deadline.

**How it showed.** The job was final without those four. A `from_job` with a `min_coverage` of 1 ran nothing, waited for its deadline, and was `incomplete`.

**Cause.** If a job needed its half-run shards for its coverage, the scheduler gave up their other rollouts just before the deadline. Those were saved as unscored, so the shards were complete.
That dates from before single rollouts, with which an open shard counts at the deadline anyway.

**Fix.** A shard whose scores are all saved stays open, and only its running draws are listed. Such a job now closes by `deadline`, and not up to 10 s sooner by `all_shards`.
With a goal, under `replicate:2` and held, its estimate and interval were the same as before, and the `from_job` ran the four rollouts.

That first left out a shard in which a finished copy waited for its first draw, as an independent test of the change, run by a model, showed (`again-draws-copy-closes-shard-at-deadline`). Only that first draw is now stopped, so the copy counts and the shard stays open.

A shard that is saved whole is still reported short. A `from_job` keeps that report, unless `without_shards` names it.

**Test.** `tests/scheduler/test_last_call.py`.
