# An independent check of 0.5.1, under overload

This check was made without a part in writing the code. It looked where [the last one](360-an-independent-check-with-power-loss.md) could not: refusals in rounds,
the new meaning of health, the fast paths for rows, stragglers, and version 4 of the stopping rule. It found no broken promise.

## What is promised, and what judged it

Beside `clippool simulate record` ran a second recorder over plain HTTP, which takes only `verify` from clippool. Its rules caught
each of 25 forged records. It is not kept.

| Source | Promise | The second recorder's test |
|---|---|---|
| Promise 1 | Each shard counts once, and bad values are refused | Batches mix rows of open, closed and unknown jobs with ten kinds of bad row. Each value depends on its job and shard, so a misplaced row shows |
| Promise 2 | A result reads the same for good | One result and one list of reports from every node, and no "running" afterwards |
| Promise 3, `closing.md` | Too little coverage is incomplete, and a straggler closes its job | Jobs one shard short of their minimum get `close(expect=)`, and then up to three stragglers at once, or none |
| Promise 4 | No report moves the estimate past `clip_bound` | Twin jobs differ by one lie, which must be flagged |
| Promise 5, `http.md` | A 429 has a hint and leaves no trace. A repeat of an accepted job is never refused | Floods of submits. Refused ids must be 404 at the end, and free for another spec. Accepted ones are repeated on every node, at once and much later |
| `http.md` | A late report is refused as `closed`, and kept | A `from_job` after all the faults must count each one, and no bad row. Jobs of 120,000 shards are peeked at, and taken over at once |
| `design.md`, `promises.md` | A healthy node holds every result, so the next disk may go | Each node loses its disk once the one before says 200. In other trials the two others pause at that moment, and 500 results are read from it alone |
| `stopping.md` | A fault does not change a verdict, and `verify` recomputes it | Six goals with fixed seeds and scores must each give one stop, estimate and interval for each estimator version |
| `upgrading.md` | Jobs keep running, and results keep their bytes | The cluster began on 0.5.0. One node also went back to it, and one was refilled while a sibling still ran it |

## Method

`90435e9` ran on three virtual machines of 2 cores, with two reducers each and TLS, and the loads ran on a fourth. For 12 s in every 20,
up to 500 jobs of 2,000 shards were offered each second. The nodes were 82 to 97% busy when sampled. A power loss dropped all unsynced writes.

| Faults, in 16 minutes | Count |
|---|---|
| Power loss of one node | 7: one while it was being refilled, and one of its donors during the same refill |
| Of two nodes | 1 |
| Of all nodes | 5: one with mixed releases, one during a recovery, one with slow disks, and one a second after a refill |
| An empty disk, and an old one | 7 and 2 |
| A cut one way | 3 |
| A pause of one node, and of two | 3 and 5 |
| A kill within 50 ms of the last shards of 18 looks | 3 |

| | Jobs | Calls | Saved reports | Rules broken |
|---|---|---|---|---|
| The checker, from before the upgrade | 5,016 | 208,564 | 304,072 | one, by this check's mistake |
| The checker, after it | 12,056 | 474,434 | 826,332 | none |
| The second recorder | 24,346 | 760,497 | 25,557,938 | one, by 503s that are allowed |

The second recorder got 267,295 refusals, and all 231,952 ids that had only refusals were 404. None of 88,142 repeats was refused. It had 2,175,914
late rows, 22,500 refused bad rows, 1,964 takeovers, and 917 jobs with a goal, of which 140 were version 3. Its rules count a batch as one call for each
job in it. No node logged a traceback or needed an operator.

The later `31ec732` changes recovery. It had only 90 s on one machine, with kills and no power loss: an upgrade, three empty disks, an old one, a
lone node and an aimed kill. No rule broke in 1,974 jobs.

## Findings

- **A 429 speaks only of its own call.** In 16 cases a submit got a 503 or no answer, its repeat got 429, and the job later existed.
  A failed call may take effect, so no promise is broken. But a client that gives up there cannot take "Nothing was accepted" to mean that there is no job.
- **A lone node gives a few 503s for results that it holds.** In four of five trials, 2 to 8% of jobs got one. In the one such trial that asked again, all 30
  were then served while the others were still paused. The 73 in the three trials before it were not asked for again, so those trials do not show that the node held
  everything. The cause was not found.
- **`verify` passed a forged estimate in 20 of 20 stopped results of 0.5.0,** since it only counted their reports. That was fixed before the run, and it now
  catches all 20. Their intervals still take 0.5.0 to recompute. Each release's `verify` matches all 917 results.
- **`redo_takes_the_right_shards` was too narrow.** It did not count two differing reports of one worker as rivals, though `http.md` does. It now does.
- **The first checker was stopped too soon,** so a node was killed during its last listing, and `all_is_there_in_the_end` failed 717 times. All its 5,016 jobs were
  read after the last fault, and had the same results.

## Changed tests

Every changed or removed test and rule since 0.5.0 was read. The edits of inputs and names weaken no assertion, and the removed test of a repair's rests has a
stricter successor. The redo rule allows more, but only what the manual allows. The band of the test of room for a return moved with its constant, and is narrower.
`figures_follow_from_reports` now excuses an older estimator whenever a load began on another version, and does not pool again the results of 0.5.0 that have a goal.

## What this cannot see

- A torn block, a disk that lies about a sync, or a missing sync of a folder.
- Whether a healthy node holds the results of its last seconds, or every late report. The lone node was asked only for results from before it left.
- Rare windows. Only the kills were aimed at looks, and no power loss was.
- Overload with no break, the SDK's packed rows at a flood's rate, more than three nodes, clock skew, rot, backups, and nodes of 0.4.0.
- Whether intervals cover the truth, and any speed. `check --forge` was not run.
