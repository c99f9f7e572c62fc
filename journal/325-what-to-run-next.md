# What to run next

**Choice: one rule says how far into the seed's order to deal. The scheduler and `/wanted` both ask it, and Inspect runs ask `/wanted`.**

## The problem

A job could stop, but nothing followed its order. The scheduler shuffled with numpy, and drew at random from the next four shards a slot: on 600
workers, from the whole job. So a look of 100 would have been complete only near the end. A team's own scheduler had nothing to ask.

## The scheduler

The deck now has a pile for each look, and deals from the earliest. Within a pile it still draws at random, since the test of workers needs a
fair deal. A job with no `stop` has one pile. A job that waits at a look has nothing to deal, so its workers go to the next job with no new code.
A conviction voids reports as before, and their shards go back to their piles.

A worker's share is now of the look. That alone held an instant liar to 5 shards of 100 on 20 workers, but not one that was five times as quick,
since others vouch for any speed within eight times theirs.

| Past its share of a look, a worker | Problem |
|---|---|
| goes on if vouched for, as in a whole job | The quick liar's test fails. |
| never goes on | Not built: workers that are busy with another task would hold the look until the deadline. |
| waits until no other has taken a shard for two shards' time (chosen) | A mixed fleet idles a little at each look. We did not time that. |

## `/wanted`

| Option | Why not |
|---|---|
| The client pools `/reports` itself | They are fixed only at the close, and HTTP users would need the rule. |
| The service leases shards | New state to replicate, and a second scheduler. |
| List all that is missing | A caller with shards in flight gets them again, and with a limit it gets nothing else. |
| A place in the order, and a generation (chosen) | The service keeps nothing. It cannot cap a worker's share, as it does not know the team's workers. |

The loop also ends, with the job open, once every wanted shard has a report or a failure. Otherwise it would wait for the deadline in a held job,
or after one failed shard. A shard with neither still makes it wait. A failure is remembered through a redo, so a loop may end while such a
shard's rerun is in flight.

## Inspect

Inspect runs every sample's first epoch before any second, so no shard was whole until the last. Reordering it takes a patch to its internals.
We run batches of about 200 rollouts instead. That costs a log for each and a wait for each one's last sample, which we did not time.
A run of 480 rollouts that was killed after 210 had saved 200, and its second run paid for the other 280. With one epoch, none that had ended was lost.

A run that ends under `min_coverage` no longer calls `close`: the job would then have closed at 98% of the run that resumed it.

## On a cluster

`python -m benchmarks.stopping_cluster`: three nodes, and 600 real workers whose shard function sleeps for about 0.8 s. The machine was
shared and overloaded, so reports were slow to be saved and more work was in flight than on a real fleet. Every rollout that began is counted as paid.
Each ten jobs had a new fleet, whose six liars had no record. [The manual](../docs/guides/stopping.md#what-it-saves) has the figures.
On no change, liars at a quarter of the usual time left 30.5% saved with 1 false verdict, and at the usual time 29.4% with 2.
On a gain of 0.05, instant liars who report 0 take the saving under the 90% that an honest fleet reaches.

With 100 jobs a case, a true rate of 6% misses would often show as 3 or as 9. So the bound on misses rests on the simulation.
Rare passes, groups and real models' results were not run on a cluster.

Our wrong guess: that the new shuffle would upset the scheduler's seeded tests. All 289 passed unchanged.
