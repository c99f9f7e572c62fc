# An independent check of 0.5.0, with power loss

This check was made without a part in writing the code. It looked where [the last one](210-independent-check-of-the-partitioned-core.md)
could not: stopped and held jobs, `wanted`, very large jobs, log format 3, surges, and the rolling upgrade.

## What is promised, and what judged it

`clippool simulate check` has 42 rules. Beside its load ran a second recorder over plain HTTP, with rules of its own. That one takes only
`verify` and, for `exist_ok`, the SDK from clippool. Seven forged records were each caught by its rules. It is not kept.

| Source | Promise | The second recorder's rule |
|---|---|---|
| Promise 1 | Each shard counts once. A saved report counts, unless it is redone or `unused` | Counted, missing, skipped and unused split the plan. Each counted value was sent. In jobs of 100,000 shards, with 40,000 rival attempts and a racing `close`, a lower attempt saved before the `close` wins |
| Promise 2 | A result is replicated first, and reads the same for good | One result and one list of reports from every node, and no "running" afterwards |
| Promise 3 | Too little coverage is incomplete, and no deadline is early | 97 of 100 shards give no estimate |
| Promise 4 | No report moves the estimate past `clip_bound` | Only `verify`; the checker's own load has the liars and twins |
| Promise 5 | An accepted job is never lost. A 429 has a hint and leaves no trace | Surges of 2,500 submits, each tried once. Every refused id is 404 at the end, and every accepted one closes |
| `stopping.md` | A verdict is decided once, and `verify` recomputes it. `wanted` gives a shard once, and again after a redo. Carrying on runs only what is new, and says so | Jobs run only what `wanted` gives, stop, and are carried on with 200 more shards |
| `closing.md` | A held job waits for `close`, even with every shard | It is redone while whole, and counts only the reruns |
| `CHANGELOG.md` | A closed id is a `Conflict`, unless `exist_ok` | The first submit never conflicts, even when it is repeated through a fault |
| `upgrading.md` | Jobs keep running, results keep their bytes, and new fields are refused until the last node is upgraded | A refused job does not exist |
| `promises.md`, `deploy.md` | After power loss, or one old or empty disk, no operator is needed | None was used |

## Method

Two clusters ran side by side on virtual machines, with two reducers a node and TLS. A had four nodes of 3 cores. B had three of 2 cores,
began on 0.4.0, and was upgraded during the faults; its workers stayed on 0.4.0. The loads had machines of their own. A power loss dropped all unsynced writes.

## First pass, on `dd68bff`

| Faults | A | B |
|---|---|---|
| Power loss of one node | 4: one came back with an old disk, and one stayed away for 48 s while another lost power | 5: two came back upgraded, and one with an empty disk, which lost power again 9 s later |
| Of two nodes | 1 | |
| Of all nodes | 4: one 4 s into a recovery, and one with slow disks | The same 4, two of them with mixed releases |
| A cut one way, for 10 s | 1 | 1 |

| | Jobs | Calls | Saved reports | Rules broken |
|---|---|---|---|---|
| A, the checker | 18,014 | 640,654 | 1,949,855 | none |
| B, the checker | 10,674 | 338,760 | 987,542 | none |
| A, the second recorder | 854 | 41,038 | 2,228,023 | none |
| B, the second recorder | 718 | 37,227 | 2,054,058 | none |

A bug in the second recorder lost its record of those faults. Its rows are from 100 s more on the same clusters: power loss of one
node, twice of all (once with disks at 100 operations a second), and a cut the other way. Its surges drew 9,471 refusals.

No node logged a traceback. Three things looked like findings, and are not:

- Nodes on 0.4.0 logged 65 ignored messages. They are `Working`, [as designed](260-slow-closes.md).
- A new client gives up after a second while every node is down, as `docs/reference/python.md` says.
- On B, `check --forge` exits 1 with 14 forgeries missed. Eleven need a stopped job, which a load that began on 0.4.0 never submits. Three
  change figures, and most likely drew only results of 0.4.0, which it cannot pool again. On A it caught all.

## What this cannot see

- A torn 4 KiB block, or a disk that lies about a sync. Any sync here also saved all creates and renames, so a missing sync of a folder would not show.
- How many disks held a result when it was first read. It sees only that results outlast the faults.
- Rare windows. Faults came at fixed times, and none was aimed at a look or a close. [The seeded simulation](171-simulating-the-partitioned-core.md) reaches more.
- Whether intervals cover the truth, and any speed.
- Rollback, backups, bit flips, clock skew, five replicas, a held job that meets its goal, and held or stopped jobs with a task were not tried.

## The repeat, on the frozen `5c81162`

New clusters took four and a half minutes of faults, where eight were planned. Both recorders ran throughout.

| Faults | A | B |
|---|---|---|
| Power loss of one node | 4, as before. The partition map changed while the node was away, and another then lost power | 6: as before, and one came back upgraded with an old disk from 0.4.0 |
| Of two nodes | 1 | 1 |
| Of all nodes | 4: one 6 s into a recovery, and one with disks at 100 operations a second | The same 4, two of them with mixed releases |
| A cut one way | 2 | 1 |

| | Jobs | Calls | Saved reports | Rules broken |
|---|---|---|---|---|
| A, the checker | 18,195 | 631,828 | 1,834,081 | none |
| B, the checker | 8,512 | 298,970 | 825,247 | none |
| A, the second recorder | 1,123 | 74,723 | 4,571,646 | none |
| B, the second recorder | 1,581 | 63,077 | 3,207,252 | none |

The second recorder had 303 stopped jobs, each verified and carried on, 285 held ones, and 51 of 100,000 shards. None of 12,694 submits
that got 429 left a trace. No node logged a traceback or needed an operator. `--forge` caught all on A, and on B missed the same 14.
