# Reading what failed

**The problem.** An API's credit ran out under `score_on_error=0`, and the job's rate fell from 1 to 0.5 with no sign of an error. Each failed draw's row already held its trace (5051), but nothing read it.

**The choice.** One function, `failed_draws.errors_in`, reads the rows for both a result and a running job's progress. Nothing more is stored. `errors` is absent if nothing failed, so other results have the same bytes as before.
Like `failures`, it is history, which `verify` does not recompute from the counted reports.

| Question | Chosen | Passed over, by reasoning only |
|---|---|---|
| When are two errors one? | If they differ only in words with a digit. The first is shown, and `varies` says if the others differ | Exact lines: a request's id makes each one unique. Showing the masked line: it hides the status code. The worker's signature: rows do not hold it |
| How does progress find failed rows? | A pass in C, skipped while no row has a cause. Past 2,000 failed rollouts it reads a sample, and says so | A running tally: a redo voids rows, and replicas get rows in any order. Reading all: 40,000 traces on a replica's loop, at each poll |
| How is a shard's text bounded? | Pages of 50 draws, cut between rollouts | An offset among draws: new failures would shift it, and each page would read the whole shard |

**Cost,** in CPU time, for 40,000 rollouts with traces of 1 KB. Each is the range of five runs on a busy machine.

| Failures | Added to the close | Added to a read of progress |
|---|---|---|
| None | 0.02 to 0.09 ms | 0.003 to 0.02 ms |
| All, with one error | 26 to 29 ms | 3 to 12 ms |
| All, each with its own request id | 317 to 321 ms | 18 ms |

The last row's extra time goes to unlike lines, which one regular expression masks 2,000 at a time.

**Still open.** The worker gives some declared scores itself, and its row then says nothing of them. That holds for a block of a job with over 2,000,000 rollouts, and for some epochs under an Inspect reducer.
A summary would have to carry their counts and one trace.
