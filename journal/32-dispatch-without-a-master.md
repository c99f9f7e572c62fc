# Dispatch without a master

**Choice: a worker talks to one reducer, its desk. The desk picks the job, and that job's lead picks the shard.**

## The problem

600 workers and 200 jobs must be matched fairly, with no process whose loss stops them all. A job's state lives
at its first live replica, so work is scattered over every reducer.

## Options

These were reasoned through; only the last was built.

| Option | Why not |
|---|---|
| An elected dispatcher | A failover stops every job, and one core serves the whole fleet. |
| Workers poll each lead | Workers need every reducer's address, and idle polls grow as workers x reducers. |
| Desks and leads | One more hop for each message. |

Leads broadcast how many workers each job wants. A desk gives a free slot to the job that holds the fewest of its
own slots, so no global count is needed. Tickets are signed, so a new lead takes up running attempts from their
next beat; it listens for 1.25 s first, and in the virtual-time test repeats no rollout.

## The worker that answers at once

Under plain pulling, a worker with a broken sandbox that returns zeros in a millisecond takes nearly the whole
job, and the estimator cannot outvote a majority. Limiting its rate fails with many jobs: twice the typical rate
on a job that holds three slots is 40% of it. So the limit is a count, its slots' share of the fleet, and it
applies until other workers have shown its speed to be plausible. It lifts after a quarter of the deadline
without others' progress.

## What failed, and wrong guesses

- We first held a worker back only once it was *shown* to be hasty. On a real cluster it won 16 of 40 shards
  against a share of 10, as the others joined late and had shown nothing yet. The burden of proof is now its own.
- That made a livelock, which the seeded simulation found: with the news of the first shards lost, every worker
  had used its share, none was proven, and nothing ran that could prove one. At a standstill an unproven worker
  now gets a trial shard. A lone worker whose speed is known still waits for a witness.
- A worker that always lost its replicated races by a moment was never timed, and so was held back. Lost races
  now count as evidence.
- With 200 jobs, recounting each job's median pace on every tick was 15% of a reducer's profile. It is now
  recounted when the job is a quarter older, or after 2 s. With one job, dispatch logic is a few percent, and
  most of the rest is system calls and fsync.
- A stride over single shards would list up to half a million missing ranges for a million-shard job. It now
  strides over at most 2,048 blocks.

## Leaks in the share

CI failed once: the instant worker won 14 of 40 shards, against a share of 10 and a test limit of 12. We repeated that
test 400 times on twelve clusters, beside the whole suite, and logged the lead's state at each shard past the tenth.

| The instant worker won | 10 | 11 to 13 | 14 | 16 to 20 |
|---|---|---|---|---|
| Before, of 400 | 322 | 11 | 56 | 11 |
| After, of 800 | 800 | 0 | 0 | 0 |

| Cause | Shards past the tenth | Fix |
|---|---|---|
| The lead counted 2 or 3 slots, not 4. A desk knew its workers by name alone, and recounted at once only for a new name. The test before had used the same names with another task. | 334 | Know a worker by task and name, and recount when anything about it changes. |
| A worker that had just joined voted with the millisecond it had spent. That made the instant worker the median, so it vouched for itself. | 4 | The median proves nothing while no faster vote has a score behind it. |
| With one witness the limit is 50 times, and 5 ms of overhead on a 250 ms shard is within it. Two more workers were about to join. | 2 | In a larger fleet, the limit stays at 8 times for 10 s. |

The first would also have hit a machine that runs two tasks under one name: one of them was left out of each count.

A checker then found [a fourth, and older](80-independent-check.md#runs-44-to-46-on-6ba23c8-the-whole-check) (finding 27). If the job's only other worker gave
no score for 10 s, the instant worker was the sole witness, and took the whole job. A sole witness now waits while the fleet has
workers that have not joined the job, up to the usual quarter of the deadline.

The second leak took three tries. Each was compared with the code before, on 10,000 random honest fleets in virtual time, with late,
slow, dead and hung workers. The first row is the checker's, half of whose fleets never forgot a dead worker.

| Fix | Same outcome | Over twice as slow | Among the worst |
|---|---|---|---|
| The typical pace is at least the median of the measured workers, of which there must be two | 9,642 | 12 | 84 s became 1,495 s (finding 26) |
| Drop each vote with no score that is under that median, and those of lost workers | 9,024 | 66 | 14 s became over 2,000 s |
| **Leave the typical pace alone, and only doubt it while the newcomer is silent** | 9,936 | 2 | 60 s became 70 s; 2.8 s became 8.2 s |

Each kept a fast worker to its share in all of 1,500 fleets with late joiners, against 1,228 before. The first two failed because the
typical pace also sets backups and hang limits, and because a dead worker's short vote had been offsetting a hung worker's long one.

We reasoned through two other fixes. Counting every worker that a job has seen would keep dead ones in the share for good.
Holding the limit at 8 times until a third worker comes would leave a job to its one slow worker while the rest are busy.

Our wrong guess was that a stalled disk had inflated the instant worker's mean time. No logged shard showed that. A mean does
have that weakness, and also lets a worker that breaks midway go on for a while. A mean of recent shards would
hold back honest workers on a block of easy ones, with no way to clear themselves, so we did not build it.

## Sound attempts stopped as hung

The next checker found that two early deaths let the instant worker win a whole job ([finding 29](80-independent-check.md)). The dead kept
voting with the half second that they had spent. That set a hang limit of 10 s, which stopped every sound 30 s attempt, and a
worker that only fails has no vote.

We had tested honest fleets for time, but never broken ones for safety. So we drew 1,500 fleets in virtual time, each with one
worker at least 66 times too fast and two or more sound ones that survive, with deaths and late joins. The honest fleets are the 10,000 above.

| Each row adds to the last | The fast worker won most shards | Honest fleets over twice as slow; as fast | Unfinished at 2,000 s (300 s for large fleets) |
|---|---|---|---|
| Before all of these fixes | 47 | | 174 |
| A lost worker with no score has no vote | 71 | 7; 30 | 173 |
| One of a pair is taken for hung only if no other worker may join | 54 | 7; 30 | 173 |
| Doubt the median until a faster vote has a score, and stop nothing while in doubt | 2 | 28; 32 | 181 |
| **While in doubt, stop an attempt only after a quarter of the deadline** | 2 | 26; 32 | 173 |

We guessed that the dead votes were the whole cause, and dropping them alone made it worse. A newcomer's first beat shrinks the hang limit
in the same way. The root was to treat a lower bound as a measurement.

The price is time where many workers hang: of the 26, the 19 that lost over 30 s were each drawn with a third or more of their workers
hung. From the lead, that looks just like sound workers beside a broken one, and we prefer a late answer to a wrong one. In the two
fleets left, only three workers survived, and the fast one won about 60%. We did not trace those.

Finding 28 stays: in a fleet of two, the first 10 s with no score still lift the limit. Waiting longer would cost an honest pair with one
hung worker a quarter of its deadline, and half of a pair is beyond what the limit claims.

That fix had two faults of its own, which a third checker found (31 and 34):

- It called any two voters a pair. A worker that has only failed has no vote, so one failure among three let the instant worker win
  the job. Our safety fleets had no failures. A pair is now two workers present; in 400 fleets with failures, none passes its share.
- Without the dead worker's vote, the slower of a pair was the typical one and was never backed up, so 58 s became 80 s. We loosened our own
  test to allow that, arguing that a plain pair took as long. The checker rightly refused. The test is restored, and a pair now goes by its
  faster worker, unless that one is 50 times faster.

The 1,500 fleets gave 2 as before. Of the honest ones, 28 were over twice as slow and 78 as fast, and 164 unfinished. One honest pair lost
a long shard to the shorter hang limit. We took that for a corner of `none`, and a fourth checker showed it under `hedge` (35). A pair's hang
limit is now its slower worker's again, which makes those counts 27, 77 and 165.

Findings 32, 33 and 36 are open, and the manual states the first two. A new lead would need each worker's count from the saved reports.
