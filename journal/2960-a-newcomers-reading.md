# A newcomer's reading of the manual

A model that had not seen the source followed the README, ran an evaluation from the manual alone, and guessed where three changes belong.

## The evaluation

Three models ran 120 tasks in two suites, 8 unseeded rollouts each, with a cost, on four workers of 64 slots. A pass took 0.1 to 0.3 s and a failure 1 to 2 s.
One worker got SIGKILL after 3 s. The script had a busy Python thread, a timer thread and its own asyncio loop, with OpenBLAS held to one thread. It worked at the first try, in one run.

| Model | True rate | Estimate | 95% interval | Lost draws |
|---|---|---|---|---|
| small | 0.292 | 0.285 (plain mean 0.304) | 0.247 to 0.332 | 63 preempted, 1 crashed |
| mid | 0.417 | 0.419 | 0.377 to 0.464 | none |
| big | 0.542 | 0.540 | 0.495 to 0.582 | none |

## What misled, and what changed

| The reader | The manual now |
|---|---|
| Had to join three pages to run suites and a cost on workers | The workers' guide has the whole example |
| Expected a SIGKILL to count every lost draw as a crash | That guide says that one draw of each job does |
| Took an `attempt` of 2 or 3 in `job.rollouts()` for a rerun | The column's entry says what it numbers |
| Expected `print(ranking)` to show the command's table | The ranking guide says what it shows |
| Had to guess what `workers()` returns, and left `worker` out of a token's request | The references say both |
| Found the file for a new log reader, but guessed `scheduler/matcher.py` for the order of jobs, and only `server` for a dashboard column | The design page names `scheduler/order.py` and `server/dashboard/overview.js` |

`docs/limits.md` and `docs/reference/http.md` were regrouped under headings, and their longest cells became prose. A script confirmed that no number or link was lost.
About 50 HTTP calls checked their sizes, statuses and refusals on a local cluster. One claim was loose: with `own_scores`, `clip_bound` was 0.5 for an estimate of 0.5 in [0, 1],
which is the distance to the far end of the range, and not the whole range. The limits on connections, restarts and zones, and the statistical figures, were not measured again.

## Seen in the product

- The demo, with seed 84891553, said "Others ran its 0 shards again". It counts a redo's whole shards, and not its single rollouts.
- After a worker's SIGKILL, its witness process printed a `ConnectionResetError` traceback.
