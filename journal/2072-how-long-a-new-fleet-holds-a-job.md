# How long a new fleet holds a job

**Problem.** Every job kept its last shard back until the median worker had run 50. The mean job of `simulate agents` took 1.44 times the ideal ([1716](1716-fleets-of-large-workers.md)).

| Option | Outcome |
|---|---|
| Hold only on an alarm | Rejected untried. A new fleet's first jobs close before there is any evidence |
| Run the last shard, and hold back its save | Rejected untried. The wait would fall between the map phase and the result |
| A sequential test that the fleet is clean | Not built. It gains most with hundreds of workers, and large workers reach 50 shards in one wave anyway |
| **Hold a job only as long as an unseen fault could move it** | Chosen |

Fifty shards show a tenth of the fleet that is half a deviation off, so n shards show 3.5 / sqrt(n). That moves a job of s shards by 0.35 sqrt(s / n) standard errors. Intervals still cover 92% at 0.5,
which gives n = s / 2. Jobs of 100 shards or more are held as before. The price is that a small job may now close with a fault that moves it by up to half a standard error, where it was a quarter at 30 shards.
That is arithmetic, and was not measured.

A job's last rollouts also queued behind each other on their slots, while other slots were about to come free and went to the next job.

| `tests/scheduler/labs.py`, 200 jobs, seeds 0 to 2 | Mean job | Attempts for 24,000 rollouts |
|---|---|---|
| The shorter hold | 1.28, 1.22, 1.23 | 16,000 to 18,000 |
| And ranges cut as if 3% of the slots were idle | 1.22, 1.20, 1.20 | 22,000 to 24,000 |
| As if 10% were, which here is one rollout to an attempt | 1.20, 1.16, 1.19 | 26,000 to 27,000 |

A sixteenth of the slots was chosen, and 64 at most, so that a large job pays for it only at its end. Much of what is left is the lease of 5 s, beside rollouts of 3 s.

## Slow workers in small jobs

A test of one seed hid a weakness, which a change of timing then showed. With 12 shards of 20 on a new fleet, and 2 of 16 workers slow, 24 seeds took 2.6 times the ideal on average and 11.8 at worst.
A worker with five draws of a shard could not be shown slow, since the others' slow outcomes passed the same cut. The test now also cuts at the others' longest draw, and combines a worker's shards.
The same seeds take 1.3 on average, and 4.0 at worst.

A worker that had only ever hung was also dealt the retries of other hung workers, until the deadline. One that has failed and has no score now leaves retries to others.
