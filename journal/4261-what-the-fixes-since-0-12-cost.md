# What the fixes since 0.12 cost

**Method.** We ran 0.12.0 and `8f248e7b` alternately on 32 cores, three times each. The machine ran nothing else, but its host was busy: its cores waited 16 to 199 s in a run of about 55 s.

`clippool simulate agents --world slow-failures --function rollout --jobs 100 --rollout-s 1`, with seeds 7201 to 7203:

| | 0.12.0 | With the fixes |
|---|---|---|
| Bias in standard errors, with a limit of 0.25 | -0.10, -0.07, -0.10 | -0.02, 0.00, -0.04 |
| Coverage | 98%, 95%, 97% | 100%, 99%, 98% |
| Median width | 1.02, 1.00, 1.01 | 1.00, 1.00, 1.01 |
| The mean job's time over the ideal. Both miss the limit of 1.25 with rollouts this brief | 1.69, 1.77, 1.80 | 1.79, 1.77, 1.79 |
| Extra rollouts | 0.61%, 0.92%, 0.64% | 0.86%, 0.88%, 0.60% |

`clippool simulate burst`:

| | 0.12.0 | With the fixes |
|---|---|---|
| p99 in ms | 286, 656, 247 | 445, 280, 234 |
| CPU seconds of both workloads, with the load | 210, 263, 241 | 267, 270, 263 |

The median CPU is 11% higher, and just above the old range. The other times overlap. The costs to backups, the ledger and the connectors were not timed.

**Against 0.14.0.** The same workloads, with seeds 7301 to 7303, ran on 0.14.0 and `561c730e` on a quiet host.

| | 0.14.0 | With the fixes |
|---|---|---|
| Bias in standard errors | -0.05, -0.04, -0.14 | -0.01, -0.05, -0.05 |
| The burst's p99 in ms | 213, 221, 180 | 194, 198, 180 |
| The service's CPU seconds for a million reports | 7.0, 5.8, 5.0 | 5.8, 6.2, 5.0 |
| CPU seconds of both workloads, with the load | 215, 185, 184 | 198, 208, 182 |
