# A second top-up drops shards that have a summary

Found by an independent test of the core under faults and load, run by a model, on 0.16.0.

## How it showed

A shard function gave one score more than it had seeds. Its job of 20 shards was topped up from 2 rollouts a shard to 4, which ended final, and then to 8. The last job began with no score at all.
One top-up from 2 to 8 kept them all. An earlier test had seen this twice, with no script.

## The cause

After the first top-up, a shard has inherited sent rows and a leader's summary. `Jobs._take_over` packs the sent rows, so `with_whole_reports` counts too few rows to call the shard complete. `reblocked` then drops it.

## The fix

`reblocked` folds a shard from its rows, the sent ones included, and [drops no unfinished shard](6200-a-larger-from-job-dropped-saved-rollouts.md). The tests are in `tests/scheduler/test_carried_on.py`.
