# Extending an inferred end, once

## The problem

A second pass 5 s later, or a 3 s pause of the fleet, met a job that had closed as `inferred`: 0.050 for a truth of 0.067.
Making inference opt-in mends the default. Teams that give `min_coverage` still get it, and slow workers must not stall them.

## The rule

Ten more seconds, once, if a missing shard has a recorded failure, or if the silence began at full speed with over 3% of the
shards missing. Full speed: the latest 2% of shards took at most three times as long as usual, plus 0.25 s. Slow workers
make a map tail off, and a pause does not.

`python experiments/closing_rules.py --seed 7 --jobs 300`. Cells are the p99 wait and the healthy shards counted.

| Map | No extension | With it |
|---|---|---|
| `staggered`; `skewed` | 1.97 s; 1.80 s; 100% | the same |
| 10 s, 5% of workers slow or dead, minimum 0.9 | 1.81 s, 100% | the same |
| 2 s with a 3 s pause, minimum 0.5 | closes early, 77.6% | 6.4 s, 100% |
| 10 s with an 8 s pause | closes early, 77.6% | 11.6 s, 100% |
| 2 s with an 8 s pause | closes early, 77.6% | 44 s, 100% |
| 10 s in equal waves, 5% slow, minimum 0.9 | 3.6 s, 100% | 13.6 s, 100% |

The other 21 shapes did not change.

## What it costs

The last row cannot be told from a pause by arrival times: a full wave, then nothing, with 5% missing. We took the wait, since
the other mistake loses results. After a pause the job has learned a long patience, which stragglers then renew: hence the 44 s.

A pause that begins with under 3% missing still closes the job. That is what `staggered` looks like, and 2.5 s stands for it.

## A design that we dropped

The first shard to arrive during the extension was to use it up. One straggler at 2.5 s would then have shut out a second pass
at 5 s. The extension has a fixed end instead.
