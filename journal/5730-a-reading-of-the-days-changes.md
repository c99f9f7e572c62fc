# What a second reader found where the new mechanisms meet

**Method.** We read the changes to `src/`, and wrote a failing test for each suspicion. Then about 370 random fleets of real workers' state machines mixed affinities, needs, preemption, budgets, rates, drains, priorities and spread reviews
with new leaders, kills, cuts and jobs that cannot save. Each turn checked the invariants, and numpy's warnings were errors. Reading found all but the fourth row.

| Bug | Cause | Fix |
|---|---|---|
| A failure was run again, and counted as a pass | A spread review's first step and a job's last silent draws both looked at silence in one turn. The first look keeps a known failure for the next turn, and the second lost it | One look a turn |
| Every job under a limit stood still for good | Two late refusals set the rate to 0 in a round with no starts, and only a start ended a round | Such a round ends by the clock, in a rest |
| A new leader never loaded a job whose `uri`s had outgrown its replicas | Only the writer left text out, and a claim's write-back did not. The writer also waited for a silent third replica | Both go on without the text |
| A pool of workers shared out a negative count | A shard takes many rollouts for one seat, so less was left than a limit had withheld | No pool's supply is below 0 |
| A job took 20 s and not 4.5 s, and its workers were not tested for haste | A worker that had once had an affinity was cold for a new leader, and only that affinity could warm it | It forgets one that no job has |
| A limit fell to one start in ten minutes | It took a long idle round for the service's rate | It goes no lower than a rest does |
| A shard function's end that spent anything was settled a turn late | A receipt that waits for a reading has the same number as a grant of this turn | Only draws with no seat wait |
| Every reducer logged every job's notes, even a deleted job's | A write carries all the notes of its batch | It logs those of the parts that it took |

**A wrong test.** Seed 20 of the placed schedules failed with "stale age". The loss was decided at 5.22 s and the other score at 5.36 s, as is right. The check dated that score by an earlier leader's unsaved denial of the same draw number.

## Wrong guesses

- That a claim's shared first epoch could give two leaders one epoch. A replica promises only a higher one.
- That a submit which times out in its line keeps its place. The time-out resolves its turn.
- That a leader lost between the two turns of a long list would deny draws that ran. In the one case that we ran, it lists too many as lost, which only widens the interval.
- That spread reviews find a slow worker later. One test says 54 s for 6 s, but whole reviews take 38 s too if the leader moves 3 s earlier. After a takeover it is found either at once or half a minute later.

## What held

The four changed C modules ran under the address and undefined-behaviour sanitizers, with their own tests and 8,000 rounds of wrong sizes, types and places. Every new pass of pooling that answered gave numpy's bits.
With every review spread, three of 802 quick tests of the scheduler failed, each on a bound of time or count: the one above, 152 refusals for at most 130, and 144 rollouts of an instant worker for under 128.
Sixty seeded schedules of tasks, half of them placed, then broke no promise. A few of the random fleets never ended, since the test's own model of a generator that loads spins at one moment.
