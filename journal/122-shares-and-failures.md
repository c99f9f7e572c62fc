# Shares and failures, tried on random fleets

**Choice: only a score is evidence of speed, and a worker that goes past its share with nobody to vouch for it is named in the result.**

## The problem

In [0.3.0](32-dispatch-without-a-master.md) one median set backups, hang limits and shares, and four of the checker's findings stayed open
(28, 32, 33 and 36). Two of them look the same from outside: an instant worker beside a sound one with no score yet (28), and a sound worker beside a
hung one (33). No ratio tells them apart. Only the scale does, so a worker whose shards take 0.1 s or more cannot be outvoted by one other.
It is named instead, which makes the remaining guess visible.

All four are now tests in `tests/scheduler/`. Finding 32 went with reading each worker's count from the saved reports.

## What random fleets found

`python -m benchmarks.scheduling fleets N` draws 1 to 20 workers that are slow, instant, hung or failing, with deaths, pauses, a 5 s outage and moves of the
scheduler. A fleet is *troubled* if a job does not finish, an honest worker is convicted, or an instant one passes its share unnamed.
The first version passed every scripted test but a few, and had these faults all the same.

| Each row adds to the last | Troubled |
|---|---|
| First version | 9 of 600 |
| Stop hung attempts after a move too; keep a shard's last try for a worker that has finished something | 21 of 2,500 |
| Only live workers vouch; backing carries over to other jobs and schedulers; hang limits stay under a quarter of the deadline | 6 of 2,500 |
| Writing off silent or failing workers lets the rest go on, but never unnamed; copies that fail together are one try | 1 of 4,000 |
| Go on after 10 s when nothing of the task runs at all; as it stands | 2 of 5,000 |

- The worst fault was ours by design. We left failing workers out of the vote, so that a fleet is not held up by them. In an outage the sound
  workers fail and the broken ones answer, so two instant workers of twenty vouched for each other and won 113 of 134 shards.
- Shares rounded up give an instant worker one shard of every small job: 133 of 2,000 shards, for a share of 40. A worker that one job shows to be hasty now
  has its share rounded at random. Jobs of one or two shards can show nothing.
- Of the two fleets left, one had a shard that really failed three times. In the other, two sound workers died and the scheduler moved, which left two instant workers of three.
- About 3% of the fleets wait out a quarter of the deadline or more. Most of those have a hung worker under `none`, or one whose job lost its paces in a move.

## Whose failure it is

A bad shard fails again on every retry, so only first tries count as evidence of a broken worker or an outage. We planned a pause for the whole job, with probes.
A rest for each worker, doubling with each failure, is both at once and needs no extra state.

The last few bad shards of a job look just like an outage. Rerunning a good shard would tell them apart, but under `none` a team expects no shard to run
again without cause. So a job that can close without them waits 10 s, and one that cannot keeps probing, which costs it nothing but a few attempts.
