# A report gave way at its job's cost

Found by an independent test of the fix of entry 3665, run by a model: `third-calls-beaten-report-leaves-job-short`. The second fault was found with Spin.

**How it showed.** A redone worker's saved whole report gave way to single rollouts that did not complete its shard, or had fewer scores. The job waited for its deadline, or was `incomplete`.

**Fix.** It gives way at once only to rollouts that complete the shard and cover it as well, in each metric. If the rollouts would cost something, the table keeps both, so the job can close. The result then leaves out as many such reports as `min_coverage` allows, and all of them if the job misses it anyway. That choice follows from the rows alone, so every replica and every replay makes the same one.

**What failed.** The first version let the report count whenever the rollouts would cost anything. So a liar that scored everything beat a sound rerun with one unscored rollout, though the job had coverage to spare. An independent test of the fix, run by a model, showed that before it was released: `again-calls-redone-report-beats-rerun`.

Another such test found two faults in the second version. It left out only a prefix of the reports, in an order that was not their cost, so one that was needed kept others (`third-core-needless-old-reports-count`). And a second redo of the worker voided the rerun with the report (`third-core-second-redo-voids-reruns`). Each report is now weighed by the coverage that it brings, and such a redo only reopens the shard.

**What is left.** A goal reads the table while the job is open, so a job with a goal keeps the rule of entry 3665. It may want the shard again, and keeps no report aside. And a job that is cancelled before it is covered leaves out all such reports, so its `from_job` can be `incomplete`, as in 0.14 (`third-core-cancel-erases-needed-reports`).

**The models' two exceptions to "a saved report counts".**

- `rivals.pml` excused a report whose job token a redo had ended. That is not needed. Without it, the model fails only if a redo does not carry a winner that some replica lacks, and the code always carries one. The exception is gone.
- `rollouts.pml` excuses an old whole report if both rollouts count in its place. That is needed, or `outdated_comes_last` could not hold. But the model never redid the sound worker. Once it did, a saved shard was lost: one replica dropped the report for a rollout that only it had, a quorum without it voided the other rollout, and the next quorum had neither. A replica now keeps such a report aside, and takes it back after a redo. `BUG_BEATEN_WHOLE_FORGOTTEN` plants the old behaviour.

With `COSTLY`, `rollouts.pml` also has the report that stays until the close, and a second redo beside it.

**A regression.** The first version changed the rule for every job. But a log names a close's reports only by their digest, so after an upgrade with a full stop, a job that had just closed could not be replayed, and intact disks were called lost. An independent test of this fix, run by a model, found that before it was released: `again-calls-old-log-replays-otherwise`. The new rule now begins with a job's first redo in format 13. For the same reason, a report that is kept aside is judged again whenever its shard changes, so that a rewritten log gives the same table.

**Test.** `tests/reducer/test_ended_rows.py`.
