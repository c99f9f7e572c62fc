# The control was the broken one

**Found by** `workers-replicate-hides-fast-liar`, the script of [651](651-a-quick-liar-under-replicate.md), when all the old scripts were run again. One worker of three scores zeros, quickly. In seven runs of seven it was never convicted,
and in one the result was 0.04, in 0 to 0.27, for a true 0.5.

**Cause.** The broken worker had most of the draws, so a sound one looked too high, and was cross-checked. It won every pair against the broken control and none against the sound one.
So it was rightly not convicted, but its odds were too high for it to be cleared. Three workers allow one check at a time, and a suspect gets no shards to be ranked by. The job closed first.

**Fix.** A check ends once it has won `ODDS` against one control alone, while eight or more pairs with the others have won next to nothing. That control is then checked. The rule for a conviction is unchanged, so its chance of error is too.
A reviewer saw that lost pairs counted among those eight, and that two workers could hand a check to and fro for ever. Now only compared pairs count, and a check is handed on once.
Clearing the suspect by the other controls' odds would have taken about 240 pairs.

In virtual time the broken worker is now convicted after 29 s, in four runs of four, and the script passes on real nodes. Before, the job closed at 36 s with the check still open. We did not trace what ended its hold, so a shorter job may still close first.

**A test that shifted.** The seeded schedules of single rollouts from seed 25 no longer had a rollout that a `from_job` took over, which that test demands. No promise failed. It keeps its seeds, and runs more until each event has come up.

**The other scripts.** Of all 167, 157 passed as written, on crowded cores. Five assume behaviour that 0.10 changed on purpose: uneven shards under `rollouts_per_shard`, and reading another team's job. They pass once that is changed.
Three need release 0.4, from which upgrades no longer roll, and were not run. In `stress-one-job-team-shut-out` the quiet team got 26 of 34 submits in, against a limit of 80%. It got 29 of 29 in a second run, and we did not find the cause.
