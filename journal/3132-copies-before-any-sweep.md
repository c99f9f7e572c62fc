# Copies before any sweep

**Problem.** With all 40,000 rollouts at once on a new fleet, [3042](3042-the-floor-for-a-new-fleet.md) measured a stretch of 1.33 to 1.41, and argued for a floor of 1.27.

**The argument holds.** The brief gives no lengths, and ours are those of 0.9.0: a failure takes three times as long, give or take a tenth. No draw ends within 4.5 s, and the longest of 402 reruns takes 16.5 s.
So no job ends before 21 s, where a perfect fault-free one takes 16.5.

**Change.** A sweep needs the ages of all running draws, which come seconds late. The time to each worker's first score is one figure, on the host's own clock (`jobs/first_scores.py`).
A worker's draws get copies once 98% of the workers have scored in clearly less time. A queue of messages delays many at once, and then nobody is late. Copies count only if a sweep later shows the worker slow, as before.

| 600 workers of 67 slots | Before | After |
|---|---|---|
| Virtual time, two seeds, with 1.0% extra rollouts | 25.7 s, 25.8 s | 21.9 s, 21.9 s |
| Real nodes in turn, with their disks in memory | 31.2 s, 32.3 s | 33.9 s, 29.2 s |
| `simulate stragglers`, with slow workers and with none | 38.6 and 21.6 s | 42.2 and 23.7 s, 27.2 and 30.1 s, 30.6 and 22.4 s |

**No gain is shown on real nodes.** They had four cores of a machine whose load was 20 to 100. Starting the 40,000 rollouts often took 10 s or more there, where 3042 saw 3.5 s. One run of 0.11 took 31.1 s, and started all within 5 s.
We did not find whether the load alone explains that. Dealing each worker a few rollouts before filling any would show slow workers sooner, and was not built.

The first run had a bias of -0.40, where the noise is 0.14. In nine more we checked every score against the workers' own records. Only listed stand-ins differed from the first draws, and the biases were -0.12 to +0.36.

## The fleets of agents again

Single runs of 200 jobs with `--function rollout`, each on two cores of the same busy machine.

| World, and seed | Bias | Covered | Width | Mean job, last job | Extra rollouts |
|---|---|---|---|---|---|
| Slow passes, 41 | -0.03 | 97.5% | 1.02 | **1.26**, 1.17 | 0.8% |
| Slow failures, 3132 | +0.07 | 96.0% | 1.04 | **1.27**, 1.13 | 0.8% |
| Cost, 3133 | -0.07 | 97.0% | 1.04 | 1.22, 1.07 | 0.6% |

Seed 41's last job had taken 1.31. Nothing was changed for it: rollouts ignore seeds, and the ideal is itself one random schedule.
In virtual time the mean job takes 1.18. With no tenth slot for the job that has waited longest it took 1.16, but with 2.9% extra rollouts in place of 0.7%. That turn is a promise, so it stays.
