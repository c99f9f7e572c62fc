# What the lab found first

**Problem.** The lab was run while the scheduler was being split and single rollouts were being added, to find what stops the target.
Every run had three nodes of one reducer, sharing four cores with the load. Each row is one run. None was at scale 1.

## CPU

| Design | Scale | Draws a second | Reducers' cores | Milliseconds a draw |
|---|---|---|---|---|
| One scheduler, whole shards | 0.03 | 850 | 1.05, with 0.8 on one | 1.2 |
| Split, with checkpoints and single rollouts | 0.03 | 800 | 1.8 | 2.2 |
| The same, with the supervisors and the ledger | 0.05 | 1,300 | 2.4 | 1.8 |
| The same as the second, saturated, with a starved load | 0.08 | 2,000 | 2.5 | 1.25 |
| The twin, with the SDK and rollouts of 5 s | 0.1 | 10,000 | 1.35 | 0.14 |

Scale 1 has about 25,000 draws a second, and 24 cores once a zone is lost. So a draw may cost well under 1 ms. Saving it fits, and scheduling it does not yet.

1. **Heartbeats.** One scheduler spent 48% of its time hearing workers, because each attempt was told of every second. With quiet attempts, a draw still takes 1.1 calls
   and 3.8 pieces of news, of which 0.9 carry a score.
2. **The matcher** was 14% of its reducer at scale 0.08. It is one process at any scale, so that is about 1.6 cores at scale 1.
3. **Sweeps** were 11%, mostly to compare workers' speeds.
4. **Overload.** At scale 0.08, the loss of a node took the rate from 2,000 draws a second to 400. One reducer peaked at 1,534 MB, where the lost one had 293, and reads went unanswered.
5. **Pings.** The SDK pings for any call that takes over 60 ms, which adds wake-ups just when reducers are busy.

The default limits admit the lab. Three reducers took its 2,000 jobs at 100 a second, with a p99 of 29 ms, and held 750 MB each with one rollout in sixty reported.

## Answers

The first row is at scale 0.005 with rollouts of 2 s. The others are `--scale 0.01 --rollout-s 4 --hold-s 50 --broken 0.03 --slow 0.02 --seed 764969216`, which has 45 jobs.

| Design | Zone lost | Lost first draws that results hide | Bias: slow failures, slow passes | Time | Extra | Worst latency |
|---|---|---|---|---|---|---|
| One scheduler, whole shards | Yes | In 14 of 24 jobs, and 1,082 in one | | 1.54 | 11% | |
| With checkpoints and single rollouts | Yes | None | +0.59 ± 0.19, -0.51 ± 0.20 | 1.30 | 3.8% | 1.05 s |
| Split | Yes | 18, in 5 jobs | +0.44 ± 0.14, -0.60 ± 0.26 | 1.23 | 3.8% | 2.35 s |
| Split, with the correction made within tasks | No | 8 | +0.07 ± 0.07, -0.05 ± 0.07 | 1.11 | 2.4% | |

- **Workers that die with their scheduler bias the estimate.** The next scheduler sees no wave, so 1,200 to 1,900 draws were `unaccounted` or `crashed`, and got no correction for age.
- **Holding a draw's news for 2 s hides draws.** A quick score dies with its worker, and nobody hears that the next rollout started.
- **Latency** had a median of 40 to 48 ms. The worst jobs were ones that gave up an overdue draw, but the others reached 0.27 and 0.69 s.

The twin at scale 0.1 passed the audit in all 262 jobs that had ended when it was cut short. Through a lost zone its bias was -0.03, its intervals covered 97% at a width of 1.12, and its receipts had a p99 of 0.115 s.
