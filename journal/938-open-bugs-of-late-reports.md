# Two things that late reports lacked in 0.7

Both were found while [930](930-late-reports-lost-whole.md) to [933](933-late-rivals-in-one-frame.md) were fixed. They are fixed in [1230](1230-a-whole-copy-hid-a-loss.md) and [1232](1232-a-looping-worker-on-a-closed-job.md).

**A loss on two disks of three can go unsaid.** Both holders of a late report lose it at once, and the third replica has only the job's other late reports. Its whole copy mends
their broken chains, and a `from_job` lacks the report with no 410. This takes two bad disks where one is promised, within the seconds before the third would have copied it.

Mending only from a copy with an equal tag was weighed and dropped. Tags differ whenever rows are in flight or a log was replayed, so two damaged disks would often give 410 for good, though
the third has everything. An exact test needs each row's hash in the witness, and chains that stay broken while they take rows in. That was not built.

**Late rivals have no limit.** None can be dropped, since a `from_job` with a narrow `value_range` may take any one. So more must be refused. But a refusal must not be kept by another
replica, and must spare each shard's first report, so replicas would have to agree that a job is full. That was not built.
