# The nine fleets, with scores saved as they come

Every run of `clippool simulate agents` on real nodes after [2070](2070-a-checkpoint-for-each-open-shard.md), each of 200 jobs. Three runs shared four cores, unless a row says "alone".
Coverage and width are the worse of the two intervals'. Each bias is ± 0.02 to 0.04.

| World, function, rollout | Bias | Covered | Width | Mean job, last job | Extra rollouts |
|---|---|---|---|---|---|
| Slow failures, rollout, 3 s, alone, before ranges were cut shorter | +0.06 | 94.5% | 1.03 | Just over 1.25, 1.14 | 0.9% |
| Slow failures, rollout, 3 s | +0.04 | 97.0% | 1.04 | 1.24, 1.24 | 0.7% |
| Slow passes, rollout, 3 s, beside tests too | -0.04 | 96.5% | 1.03 | 1.40, 1.23 | 1.1% |
| The same seed, alone | -0.01 | 96.0% | 1.03 | Just over 1.25, 1.19 | 0.7% |
| Cost, rollout, 3 s | -0.08 | 93.5% | 1.03 | 1.26, 1.37 | 0.8% |
| Slow failures, rollout, 8 s | +0.02 | 95.5% | 1.05 | 1.13, 1.06 | 0.7% |
| Slow passes, rollout, 8 s | -0.06 | 97.5% | 1.05 | 1.12, 1.06 | 0.8% |
| Cost, rollout, 8 s | -0.10 | 93.0% | 1.00 | 1.10, 1.05 | 0.6% |
| Slow failures, generator, 3 s | +0.02 | 98.0% | 1.04 | 2.18, 2.27 | 23.9% |
| Slow passes, generator, 3 s | 0.00 | 96.5% | 1.02 | 2.00, 1.96 | 20.7% |
| Cost, generator, 3 s | -0.03 | 92.5% | 1.03 | 1.91, 1.78 | 21.8% |
| Slow failures, list, 3 s | +0.04 | 97.5% | 1.05 | 1.95, 2.00 | 18.4% |
| Slow passes, list, 3 s | +0.03 | 97.5% | 1.11 | 2.14, 1.86 | 19.4% |
| Cost, list, 3 s | +0.04 | 94.0% | 1.06 | 1.85, 2.05 | 16.3% |

**Time with rollouts of 3 s is at the limit, and more often over it.** In virtual time, two seeds of slow passes took 1.24 and 1.21. With no hold at all they took 1.24 and 1.20, so the hold is no longer the cause. With a lease of 3.2 s in place of 5 s
they took 1.19 and 1.15. The lease stays, since a shorter one would take a busy fleet's workers for dead, and real rollouts are far longer.

## Stretch

| `simulate stragglers`, on four cores | With slow workers, and with none | Stretch | Bias |
|---|---|---|---|
| Generators, two rounds | 33.7 s, 35.0 s | 0.96, and 0.99 at worst | -0.01 |
| All at once, warm | 25.2 s, 25.1 s | 1.00 | 0.00 |
| Again, on the final code | 26.1 s, 24.6 s | 1.06 | 0.00 |
| All at once, on a new fleet | 29.3 s, 24.2 s | 1.21 | -0.38 |
| The same seed, with the change below and on later code | 40.4 s, 33.3 s | 1.21 | +0.23 |

The warm runs flatter us. Their fault-free time was 19.7 s before ([1732](1732-fleets-of-agents.md)), and their time with slow workers 24.6 s. So the stretch fell because starting 40,000 attempts got slower, and the last row is slower still.
Checkpoints and the split scheduler came in between, and were not timed apart. It must be run again with cores to spare.

A new fleet cannot reach 1.1 here. Nothing shows a slow worker until the first draws end at 5 s, and a rerun may take 16.5 s, which is the whole job's ideal time.

Noise in those biases is about 0.14, so -0.38 looked real. A worker with no finished draw has only a least slowness, which puts its draws' scaled ages just at the quick outcomes. They age further before they are stopped, and are then
corrected as slow outcomes. That slowness is now doubled. One run does not confirm the cause. In virtual time, `scheduling_draws slow 24 1000` then had biases of -0.03 to +0.08.
