# The failures of a full run under load

A full run of a5b35453 took 1,664 s, on 32 cores at a load of up to 250. It had 17 failures.

| Tests | Cause | What changed |
|---|---|---|
| The light client (1) | It imported a C module | Fixed in 373f0543 |
| `test_job_errors.py` (4) | They planted errors in `pool_reports`, which a close no longer calls | They plant the same errors in `_pooled` |
| `test_gate.py` (2), `test_unlike_sides.py` (1), `test_parts.py` (1) | Epochs that score apart were refused | They only get a note, since 627a008a |
| `test_docs.py` (1) | A link to a deleted test | Fixed in e9192110 |
| `test_held_draws.py` (1) | Since d2ef66bc a met goal stops a job of draws on purpose, without its leader's word | One test says so. Another says that a job which misses its goal still waits for its leader |
| `test_slow_uploads.py` (1) | A bug of the client, also in 0.15 | Fixed, as below |
| `test_fixtures.py` (2), `test_long_listings.py` (1) | Starvation | Nothing |
| `test_chaos.py` (2) | Probably starvation | They now print every violation |

`test_retiring.py` did not fail in this run. Its earlier failure came from a fake version made with `id()`, which 316380cc replaced.

## An upload that began again

A plain-HTTP ping that waited behind an upload timed out after 8 s. That marked the node as unfit, and the upload began again elsewhere, although
it was moving. The test's upload takes 5 s, so only load brought it past 8. With a line half as fast, 0.15 fails it with no stall at all.
Now such a ping is sent again while the upload moves. Of four patterns of injected stalls, two failed the test before, and none does now.
The test opens sockets, so it has also moved out of the pool that runs at the lowest priority.

## What shows starvation

- **The fixtures.** They ran in two unrelated clusters. In both, ledger members that had been serving stopped answering their own nodes, first at 09:11:46
  and 09:11:50. One cluster was new and empty. In the other, one node had printed its first line 12 s after its peers.
- **The listing.** All 29 answers of 503 came from one node. Each of its two reducers answered no cancel for a second or two and then refused those
  that had waited, as a node that stood still must. The other nodes answered throughout. With less load, the longest such gap in two runs was 0.15 s, and 0.19 s in 0.15.
- **The chaos tests.** The evidence is weaker, since their logs were deleted and the message was cut short. Both began with `recovers`. In one, a node's health
  check timed out. The other had 41 more violations, which were not shown. Held to one shared core, that load fails on 0.15 too, with
  `recovers` and 36 violations about jobs that had yet to close. On seven shared cores, both tests passed, in 94 and 64 s against 429 and 244.

On one core the new code also ended with 61 unclosed jobs against 35, and no node served its counted reports. That is one run each, so it is no comparison.
Its one `progress_holds_saved` was the checker's mistake. A redo got no answer but took effect, and the job's progress listed just those shards
as void. The checker knew of no such redo, since the job never closed.

## Two changed tests, read again

- "A further run" in `test_plans.py` is as strict as before. Every row of the second file is still in the first. Its old passes scored 0 and 1, which is now refused.
- The test of a misspelt filter now iterates a generator. It asserts the same error and the same mark, and both workers read that mark from an error in an iteration.

Two files with `rollout` 0 and 1 that score 0.1 and 0.9 were pooled by 0.15, as its docs say, and are now refused. So are three passes
whose last is middling. `--repeats rollouts` gives 0.15's figure for both, and `--one-model` only for the first. So the changelog needs that step.

## The quick tests

`make quick`, which CI does not run, failed 15 tests, as it does in 0.15. They start a process or open a socket and lacked the `integration` mark, which they now have.
