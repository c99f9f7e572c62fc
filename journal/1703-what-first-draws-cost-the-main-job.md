# What the fixes of 0.10 cost the main job

Commit 23c3b5ff took turns with 0.9.0 on quiet cores. [Performance](../docs/performance.md) has the runs. `burst` costs 23% more CPU by the medians, and
its p99 is 11% higher. The cause has not been traced. The candidates are the new interval, the workers' record, provenance, and the gate before etcd.

A second comparison, of be229693, says nothing about either release: in each run the machine's cores waited 526 to 1,414 s for their host.

| In order | be229693 | 0.9.0 |
|---|---|---|
| `burst`, p99 in s | 1.35, 0.66, 0.75 | 4.74, 1.22, 0.72 |
| `tenfold` at 450 a second, jobs final of 9,000 | 2,742, 5,952, 6,773 | 2,263, 6,609, 6,522 |

## Scripts of known bugs

Of 167, 159 pass at af987764. The other eight rest on behaviour that was changed on purpose, or did not run.

| Scripts | Why | Where their promise is tested |
|---|---|---|
| Four `numbers-*` with large shards | They give `rollouts_per_shard` for uneven shards, so their jobs now stay open | Copies with `max_rollouts_per_shard` pass, and `tests/pooling` uses that field |
| `operator-node-loses-moved-ledger` | It reads another team's job, and gets 403 | A copy with `read_all` passes |
| Three `operator-*` that run beside 0.4.0 | Not run, since upgrades roll only from 0.9 | `tests/migration/test_rolling.py` |
