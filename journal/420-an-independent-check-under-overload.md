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

The later `31ec732` changes recovery. It first had 90 s on one machine, with kills and no power loss: an upgrade, three empty disks, an old one, a
lone node and an aimed kill. No rule broke in 1,974 jobs. The last section has its full run.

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

## Again, after the change to recovery

`31ec732` ([382](382-what-a-returning-node-pulled.md)) then ran on the same kind of machines, under 8 minutes of faults aimed at recovery. No promise broke.
The second recorder also kept 1,100 to 1,600 jobs open. Each saved 60 false values, had them redone, and reran half, so a lost redo would show in its reports.
About 2,500 of its jobs opened, 3,500 were redone and 3,100 were closed while a recovery was unfinished. Its rules caught each of 29 forged records.

| Faults | Count |
|---|---|
| Power loss of one node | 11: five during a recovery, and five within 2 s of a recovered node's first 200 |
| Of two nodes | 2, both of the donors of an empty disk |
| Of all nodes | 3: two during a recovery, and one just after |
| An empty disk, and an old one | 4 and 3 |
| A cut of the recovering node, one way | 2, one in each direction |
| A kill | 3 |

| | Jobs | Calls | Saved reports | Rules broken |
|---|---|---|---|---|
| The checker | 3,346 | 196,091 | 74,867 | none of 42 |
| The second recorder | 14,364 | 644,904 | 15,046,222 | none |
| The second recorder, with two nodes moved to `b7cb1eb` | 3,860 | 65,182 | 4,628,676 | none |

The last row is 45 s of load, with one power loss of a node and one of all. `b7cb1eb` changes only nodes that share a machine, and none did, so this shows only that the two versions work together.
Clients gave up on 620 jobs after long refusals or the outage below. Nearly all had never been accepted, and every accepted job was there at the end.

**A slow link to a recovering node can hold up the whole cluster.** With that node capped at 100 Mbit/s, no job was accepted and no report saved for 147 s.
More faults fell in that time, but twice all three nodes were up for over 30 s and none recovered. The two good disks waited for the slow node, as the design
says they must after both restart. Writes came back 9 s after the cap was lifted. With no cap, a power loss of two or three nodes stopped writes for 11 to 13 s.
With the cap and a current disk, a power loss of all stopped them for 11 s. We did not find whether the slow recovery would have ended, or whether `90435e9` does the same.
