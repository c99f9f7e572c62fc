# Small findings of 0.12

All four came from a full run of the tests, or a record of real clusters, on a crowded machine.

**One task's logs were read as three.** A worker wrote two Inspect logs of one job's task, which shared a `run_id`. The reader took that for two tasks of one `eval` call, so `clippool pool` found 5 rollouts of 48,
at a coverage of 30%. A log that a worker stamped as a part is no longer told apart by its `task_id`.

**A test's exact count no longer holds.** A killed Inspect worker ran 3 rollouts, and `redrawn` had 7, since [brief draws are cleared several at a time](3120-a-start-needs-clearance.md).
The test now allows for the stalled shards' later rollouts, which is looser. It still demands that exactly three run again.

**`cluster ledger` once took a running member for absent,** at a load average of 150 on 32 cores. The test passed alone. We did not trace it, and changed nothing.

**The unlisted reruns of [3195](3195-the-promises-checked-for-0-12.md) were not reproduced.** In the three of those shards that we read, the draw before the unlisted one had ended just before its worker died, and had a reserve.
The unlisted draw began within 2 ms of that end, so it had been cleared ahead. In virtual time we killed a worker, then the host and matcher, and then the next host. All of 160 seeds listed every rerun.
That harness cannot kill every reducer, so the next try should use the seeded cluster, whose checkpoints go through real replicas.
