# A larger `from_job` strands rollouts that never ran

Found by an independent test of [the fix in 6200](6200-a-larger-from-job-dropped-saved-rollouts.md), run by a model. It was fixed: such a job keeps its source's rows. The script is `frows-resize-strands-unrun-rollouts`.

**How it showed.** A job of 20 shards of 100,000 rollouts was cancelled with 16,304 saved and at most 8 running. Its `from_job` of 21 shards never ran about 260,000 others, and stood at a coverage of 88%. It could end final only after a `redo` of those shards, which drops their scores.

**The cause.** A block that has one saved rollout runs none of its others. 6200 takes the saved rollouts for neighbours, but a deck deals them shuffled. So the cost is up to a block for each *saved* rollout, and not for each running one.
Release 0.16 dropped those scores, and ran their shards again.
