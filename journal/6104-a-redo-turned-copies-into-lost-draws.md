# A redo turned copies into lost draws

**Found by** an independent test of the table of draws, run by a model. The script is `rows-redo-turns-copies-into-lost-draws`.

**How it showed.** Under `replicate:2`, a redo of half of the shards listed about 160 of 600 rollouts as `preempted`, though no draw was lost. The interval grew from 0.09 wide to 0.35.

**The cause.** A copy that is no longer needed is saved as lost, which has no say behind its rollout's score. The redo made that score void, and kept the loss.

**The fix.** In a named shard, `after_redos` drops a lost or open row that is behind a score of its own generation. Such a copy goes whatever its outcome, so that is fair.
A redo of a worker is as it was: there another worker's copy would have counted had it ended, so it is a true loss at its age.

**The test** is `test_a_redo_of_a_shard_lists_no_copy_that_was_behind_a_score`.
