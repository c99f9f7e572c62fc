# Real faults on the partitioned core

Every run is `clippool simulate chaos --faults N` on one shared 32-core machine, whose load average was 25 to 110. So these
runs say nothing of speed. "Full" is the load with crowds, floods and spools, from one process of teams; "light" is `--light`.

| Run | Commit | Seed | Cluster and load | Faults | Closed jobs | Broken |
|---|---|---|---|---|---|---|
| 1 | `72fcb03` | 944882558 | 3 nodes, light | 2 | 183 | Findings 1, 2 and 3 |
| 2 | `ab745d9` | 590134738 | 3 nodes of 2 reducers, full | 20 of 44 | 8,503 | 1 and 2 |
| 3 | `6e0e10f` | 299293367 | The same, with copies | 45 | | 7. Stopped by hand, and its records were never checked |
| 4 | main, 15 minutes later | 912293960 | 4 nodes, light | 29 of 45 | 5,425 | 6 |
| 5 | `dfb6248` | 924605022 | 4 nodes, light; only `lose-node`, `restart-all` and `zero-pages` | 12 | 1,866 | None |
| 6 | `dfb6248` | 24981133 | 3 nodes, light | 45 | 4,092 | None |
| 7 | `84d39f5` | 674250173 | From 0.3.0, `--upgrade at-once`, light, with 0.3.0's workers throughout | 8 before, the upgrade, 8 after | 1,020 | None |
| 8 | `84d39f5` | 19623370 | 3 nodes of 2 reducers, full; 22 backups, 1 restore, 4 lone disks | 45 | 15,699 | None |
| 9 | `67bc9f8` | 277644654 | 4 nodes, light | 45 | 7,077 | None |
| 10 | main, just after seals began to send only the rows that differ | 511545345 | 3 nodes of 2 reducers, full | 45 | 13,984 | None |

Runs 5 to 10 have 200 faults on the new core, besides the upgrade and the 8 before it, and about 10 million saved reports. They are on
four commits, not one. Runs 8 and 10 also caught every forgery. Runs 6, 8, 9 and 10 each had all 43 kinds of fault.

## Findings

| | What | Then |
|---|---|---|
| 1 | A starting reducer asked itself before it had handlers. Calls got 500, and a report crashed it: after a restart of all nodes under load, the cluster stayed down until the load stopped. | Fixed |
| 2 | A job with every shard closed from the first replica's table alone. A saved attempt 0 lost to attempt 2, and conflicts went unflagged: 8 findings in 8,503 jobs. The seeded simulation met it at the same time. | Fixed: every close seals |
| 3 | `redo(workers=[w])` also voids a shard for which two other workers' reports vie, if replicas differ on it. | By design, since the named worker's report may hide behind one. The rule allows just those shards |
| 4 | A node with rotten copies of its newest jobs said that it was healthy, even after logging the damage. 0.3.0 verified its newest 100. | Fixed |
| 5 | An idle node did not notice that its archive was deleted. | Fixed |
| 6 | After a clean restart of four healthy nodes, the cluster waited for an operator, with "most disks lost". | Not seen again in runs 5 and 9. A fault in the log's replay with that symptom was fixed meanwhile; that it was the same is not proved |
| 7 | A cluster on one good disk of about 25,000 jobs had not recovered after nine minutes. Reducers grew to 4.5 GB, giving each other open jobs and timing out. | The four lone disks of run 8 recovered |
| 8 | A closed job's reports reached the third disk only with the next repair. | Not a fault: it is within the 25 s allowed, and the trial had asked too early |
| 9 | One result that was rotten on all replicas made every listing 503. | Fixed: the listing is partial |

On the old core, an hour earlier, the new rules also found a 500 from the gate on new spec fields, and a job that showed itself before its
`from_job` reports were there. That core is gone.

## What I got wrong

- Two checks were the checker's own errors. `plain_mean` now weighs by planned rollouts, and the fake clock moved Python's time but not
  gRPC's, so that every call to the ledger expired at once.
- I expected to aim flips at stored estimates by their bytes. Where the archive compresses them they cannot be found, and the flip falls anywhere in the file.
- I expected lone disks to be cheap. With 15,000 jobs on a busy machine each took about two minutes, so run 8 tried only four.

## Loose ends

- A reducer that starts on a full disk logs a traceback and is started again. No promise breaks.
- In run 10 the load's own processes logged hundreds of uvloop's "Fatal error on SSL protocol", for writes to connections that were already closed. I did not trace which client made them.
- `nodes_roll_back`, and the `rolling` and `and-back` upgrades, have not been run: there is no earlier release with this core's format.

## A listing that ended early

`test_every_promise_holds_through_faults[network and a full disk]` failed once in a full test run: a walk skipped its 46 oldest jobs and was not
`partial`. A job that is being archived was listed twice by its replica, from memory and from the archive. The two filled the
replica's page, so the merged page looked like the last. Replicas now list each job once. A test that stages that moment fails without the fix;
that this was the failing run's cause is inferred, since its record was not kept.
