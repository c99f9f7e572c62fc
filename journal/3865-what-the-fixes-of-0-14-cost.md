# What the fixes of 0.14 cost

**Method.** We ran 0.13.0 and `c9b66cd0` alternately on 32 cores, three times each. The machine ran nothing else, but its host was busy: its cores waited 10 to 146 s in a run of about 50 s.

`clippool simulate agents --world slow-failures --function rollout --jobs 100 --rollout-s 1`, with seeds 7101 to 7103:

| | 0.13.0 | With the fixes |
|---|---|---|
| Bias in standard errors, with a limit of 0.25 | +0.45, +0.33, +0.14 | -0.14, -0.16, -0.07 |
| Median width | 1.33, 1.23, 1.06 | 1.02, 1.01, 1.01 |
| Coverage | 99%, 99%, 99% | 99%, 97%, 99% |

So the bias of entry 3540 is gone.

`clippool simulate burst`:

| | 0.13.0 | With the fixes |
|---|---|---|
| p99 in ms | 236, 230, 184 | 227, 288, 197 |
| The service's CPU seconds for a million reports | 6.6, 6.6, 5.5 | 6.3, 7.1, 5.7 |
| CPU seconds of both workloads, with the load | 224, 213, 205 | 213, 214, 197 |

The ranges overlap in each row. The costs to backups, spools, the ledger and calls that change a job were not timed.
