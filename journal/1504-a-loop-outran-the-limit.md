# A looping worker outran the limit on late rivals

**Found by** the work on [1232](1232-a-looping-worker-on-a-closed-job.md), which left it as a limit.

**How it showed.** A worker that looped on a closed job with no pause had several times the limit stored before it was refused.

**Cause.** Late reports are counted as they are archived, up to a second after their answer. An answer also named only the shards that were full when its frame came.

**Fix.** Once a tenth of the limit waits uncounted, a replica archives before it answers, and then names the full shards. Only rivals count towards that, so the first late reports of a large job do not wait.

On real processes, one worker sent batches of 10,000 to each node in turn. Two jobs kept 130,000 and 140,000, against 180,000 and 140,000 before, on a loaded machine.

**Limit.** Calls that are already on their way are kept, and one more from each reducer that has yet to hear of it. Only a refusal by the replicas could stop those, and one of them might keep what the others refused.

**Cost.** During such a loop, or a flood of resends, answers that have late rows wait for one write to the archive.

**Test:** `test_a_closed_job_refuses_late_rivals_from_the_batch_after_its_limit`. `test_a_closed_job_refuses_late_rivals_past_its_limit` expected one batch more to be kept, and now expects its refusal, with no pause.
