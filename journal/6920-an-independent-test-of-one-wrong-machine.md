# An independent test of the rule for one wrong machine

A model ran this test of [the rule](6300-checked-by-another.md), on real clusters and workers, on a busy machine. Each find passes with its trigger left out.
[All seven were then fixed](6306-what-a-tester-found-in-the-halves.md).

| Find | Seen | In 0.16 | Cause, as read |
|---|---|---|---|
| A broken machine with two workers runs both halves | 4 of 16 jobs were final at 0.00 [0.00, 0.07] for 0.70, with nobody named, in both runs | None of 16, twice | Halves go by name, though both workers gave one zone. The docs say so, but vetting caught it |
| With sound workers, a quantile of a metric in large units has no interval | `p50(tokens)` was from -inf to inf in every job | About 400 tokens wide | `columns._column` keeps `parts`, which are in the metric's units |
| A worker that always raises `RetryLater` stalls a job for half of its deadline | A job of 5 s still waited after 130 s | Final in 6 s | `halves._bar` counts a resting worker's slots |
| The wait for a busy second worker makes a job incomplete | A job of 30 s with a deadline of 40 s ended at 92% and 93% | Final | The wait ignores how long the rest takes |
| One broken worker of two gets past `cost/pass` and `pass@4` | They missed in 15 and 8 of 60 jobs, and the mean in none | 14 and 13 of 30 | A ratio has only its top's `parts`, and those of pass@k are too small |
| A goal's verdict does not name its baseline's unchecked worker, nor does `figures` | A candidate of 0.5 was "higher" than a baseline of 0.7 | The same | `with_baseline` keeps only the doubted workers |
| One broken worker of six gets past `interval_these_tasks`, with a shard function | It missed in 12 of the 45 jobs that counted that worker | Not tried | `Moves.margins` scales the room down with the margin |

## What held

The mean's interval held with uneven workers, continuous scores, small groups and three restarts of nodes. No sound worker was convicted. Results of 0.16 verified after a rolling upgrade.
A second worker that was paused, failed its load or failed every draw held no job up.

## Tests that were only loosened

- `test_disputes`: the two broken workers were {0, 1} and {4, 5}, and are now ones that never share a job. With the old ones, two jobs are final at 0. That is the first find.
- `test_own_scores`: "is named" became "is named or held to half", which the halves make true. The old form fails for 10 shards.
- `test_broken_sweeps`: an outage that "costs none" may now cost one load, and does.
- `test_needs`: a sound fleet may now get a doubt.
