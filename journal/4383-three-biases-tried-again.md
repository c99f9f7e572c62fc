# Three biases that had had no attempt

A model made these attempts at lines of the README's known issues.

## Sound workers were named beside a quick broken one

**How it showed.** One worker of six failed every draw at once, and a wave took three others. Those were named and cut with it, in 17 jobs of 20.

**Cause.** Their losses explain their low scores only through the trend of scores with length, which the broken worker's draws blur.

**Fix.** In a job with lost draws, each suspect but the farthest is convicted only if it also stands out without that one's rollouts. Otherwise it stays a doubt. No sound worker was then named in 120 jobs of six kinds, and the broken one as often as before.

**Cost.** One more test within tasks, if two workers would be convicted.

**What remains.** After a wave that took all the other workers, the broken one is cut in 2 to 7 jobs of 20, as before. Every sound worker then has only quick failures too, so only the stand-ins differ, and they ran on other machines.

**Test.** `test_no_sound_worker_is_named_beside_one_that_ends_at_once_after_a_wave`.

## Intervals covered 91% where helpers ran the tails of slow shards

**Cause.** The room for workers that differ comes from their own shards' totals. Those show a shift only in the rollouts that the owners ran, and the broken helpers' part was in no room.

**Fix.** That room is divided by the owners' share of the rollouts. It is only there if workers clearly differ.

| 2,000 shards of 20 on 600 workers | Jobs | Covered before | Now | Median width before | Now |
|---|---|---|---|---|---|
| A tenth lose half of their passes | 400 | 93.5% | 97.8% | 3.53 | 4.07 |
| A tenth score 0 | 40 | 97.5% | 100% | 6.32 | 7.37 |
| Sound | 100 | 90% | 90% | 1.00 | 1.00 |

Earlier seeds had given 91% in the first row ([4206](4206-coverage-and-the-bound-measured-again.md)).

**What remains.** The estimate is still 5 standard errors off. Each such worker has about four shards, and a sound one that was dealt four hard tasks sends the same reports.

**Test.** `test_the_room_for_workers_that_differ_allows_for_the_rollouts_that_their_helpers_ran`.

## A resumed job's own long draws made the earlier job's hangs look rarer

**Fix, in part.** First draws that got as old as the hung ones and then ended were not hung, so the hung share is now taken over the running draws alone.

| Of 400 draws, the earlier job had begun | 400 | 280 | 120 |
|---|---|---|---|
| Bias before, in 150 jobs, with an error of 0.06 | -0.18 | -0.33 | -1.28 |
| Now | -0.18 | -0.17 | -1.24 |

Jobs with no hang stayed under 0.01. About 0.2 is left in the middle column: over the test's 250 seeds it is 0.23, and over the first 20 it is past the limit.

**What failed.** Counting only the shards up to the last running draw took every column to 0.2 or less, but shards are dealt in the seed's order, which the estimator does not have.

**What remains.** In the last column, five of 39 stand-ins should be long if nothing hung, and one or two are. Chance gives that too often to take the correction back.

**Test.** `tests/pooling/test_crashes.py`, and `tests/known_issues/test_verdicts.py` for what remains.
