# Piles of zeros, and four figures that stay open

The first is a lead of an independent test of the statistics, run by a model.

**A tenth of one-shard workers send zeros or ones.** `interval` covered 64 to 83%, and on 2,000 shards often never. Such workers pass every test.
Where honest scores thin out toward that end, the pile shows, and is now a doubt (`one_shard_workers_that_pile_up_at_an_end` in
`tests/pooling/test_hard_cases.py`). A first try put half of honest J-shaped jobs in doubt, so the pile must stand well above its neighbours. On 200
shards with a wide spread, it shows in only three jobs of four.

These stay open, each with a test in `tests/known_issues/test_numbers.py`. In each, both worlds send the same reports.

| The reports | One world | The other | Holding both |
|---|---|---|---|
| 20% zeros, in a flat or U-shaped job | 20% of tasks score 0 | 11% do, and a tenth of the workers are broken | Adds 0.05 to a margin of 0.016, on most real benchmarks |
| Ten of 500 workers each have one score 1,000 times the rest | Ten tasks are that costly | Those workers sometimes send milliseconds | The interval does. If a few of them repeat, the estimate is right too ([617](617-occasional-wrong-units.md)) |
| 30 costs, the largest 10 times the median | That is the tail | One task in 100 costs 100 times as much | Has no limit |
| One pass in 100 tasks of 20 rollouts | One rollout in 2,000 passes | Also 1.5% of tasks always do | Makes a rare pass rate's interval over 10 times as wide |
