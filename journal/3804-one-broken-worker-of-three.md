# One broken worker of three was named, but not cut

**Found.** Script `listed-K4-short-job-interval-misses`, from an independent test of the listed bugs, run by a model.

**How it showed.** After [3441](3441-a-named-workers-rollouts-in-other-shards.md) the interval covered, but about half of the estimates were still near 0.1 for a true 0.5. In synthetic jobs of 100 shards, 9 of 30 were far off. None is now.

**Cause.** A suspect must stand out four times as far as the median worker. Among three workers that median is one chance difference between the two sound ones. It grew further when selection explained more of one's effect than of the other's.

**Fix.** The median counts only beyond what chance gives so few workers, and only if their plain effects differ too.

**What remains.** In a job of 30 shards the broken worker meets the others in about a dozen, and a conviction that is wrong once in 1,000 jobs takes 14. The result names it, and its interval holds the mean without it.

**Test.** `tests/pooling/test_replaced_workers.py`, and `tests/known_issues/test_verdicts.py` for what remains.
