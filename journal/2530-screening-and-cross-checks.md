# Screening and cross-checks

**Problem.** A worker that failed half its passes was never convicted in the lab, and its false scores biased results by 0.13 to 0.2 standard errors ([2330](2330-three-wrong-answers-of-the-lab.md)).

We had blamed ranks of whole shards. The lab's log showed more: that worker ran 562 draws of 331 shards, so most were single or moved rollouts. The test of ranks ignores moved rollouts, and a
block waits for its longest shard. Even a worker that scored only zeros ran 1,113 draws.

## Options

| Option | Outcome |
|---|---|
| Rank single draws, and convict on that | Not built. Four shards of 32 are the four hardest once in 36,000 deals, however many rollouts they have. No passive test can beat that without trusting a model of tasks |
| Blocks of moved rollouts | Not built. One idle worker can take all of a job's laggards, which are its hard tasks |
| Compare workers within a shard | Not built. A preempted worker's draws are the quick ones, so whoever runs the rest drifts the other way |
| **An approximate screening of every draw, and an exact experiment on whom it flags** | Chosen |

The screening may be as wrong as it likes, since it only spends replays, and those have a budget. A false conviction needs a false alarm and then odds of 10,000.

## What was changed on the way

- With odds of 100,000, and the two tests apart, a half-broken worker of 16 slots was convicted in 2 runs of 4, against 4 of 4 by ranks alone. Its replays kept it from the shards that ranks need. A pair also
  holds half the information of a draw against a known mean, so 230 to 400 pairs were not always enough. The odds are now 10,000, and what ranks have won is staked on the check.
- A worker in a check is a suspect, so jobs hold their last shards for it, as they do for any other alarm. These changes were made together.

## Figures

`python -m benchmarks.scheduling_checks power 4 200`. Each cell has the runs that convicted, the median draws for jobs until then, and the mean false scores in closed jobs.

| The worker fails | Ranks alone | With cross-checks |
|---|---|---|
| Half of its passes | 4, 816, 46 | 4, 228, 14 |
| All of them | 4, 584, 18 | 4, 186, 2 |
| Three tenths | 1, never, 96 | 2, never, 48 |
| Half, in shards of 20 | 2, never, 274 | 4, 379, 0 |
| Half, where tasks are all or nothing | 3, 880, 124 | 4, 318, 32 |
| Half, in 32 shards of 100 | 0, never, 122 | 4, 200, 0 |

**The first version was dear on sound fleets,** which we measured only after adopting it. We had reckoned that holding a draw for 2.5 mean lengths left no drift. With speeds that differ fourfold, it did.
Old running draws now stand in with the mean score of long ones, a check that gains nothing ends sooner, and a false alarm raises the level eight times as much. These were not measured apart.

| Replays, in a sound fleet's first draws (`sound 4`) | Alike | Spread | All or nothing | A few impossible | Rare passes | 32 shards of 100 |
|---|---|---|---|---|---|---|
| First, from seed 100 | 15% | 5.4% | 19% | 12% | 0.4% | 3.9% |
| Now, from seed 200 | 0.5% | 1.7% | 6.1% | 0.8% | 0 | 6.7% |

Neither convicted a sound worker, in 343,000 and 316,000 draws.

In the lab (`--scale 0.01 --rollout-s 4 --hold-s 50 --broken 0.03 --slow 0.02 --reducers 2 --seed 445785873`), one run each, with the first version:

| | Convicted, of 2 | False scores counted | Their bias | Time | Extra rollouts |
|---|---|---|---|---|---|
| Before | 1 | 174 | -0.14 and -0.13 | 1.08 | 2.5% |
| After | 2 | 7 | -0.00 and -0.02 | 1.18 | 5.1% |

The second run shared its cores with another load. Its audit found one unlisted first draw, which began 1.2 s before its worker died, where the audit excuses 1 s.

**Not built.** Replays that count toward a limit, so that limited jobs could be screened too. Several controls for each replay, which would shorten a small worker's check by up to a half.
Suspicions are not stored, so they start again when the matcher moves.
