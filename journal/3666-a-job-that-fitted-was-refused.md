# A job that fitted was refused

Found by an independent test of the fix of entry 3655, run by a model: `again-calls-no-room-blames-oldest-job`.

**How it showed.** The oldest job had a third of its rollouts refused for good while a younger, held job had the memory.

**Cause.** That fix, which was never released, took all begun jobs to be waiting for the oldest.

**Fix.** Only a job that would not fit alone is refused, by what it has and half of what it seems still to need. A second review found that this took `max_rollouts_per_shard` for a plan (`third-calls-no-room-counts-unused-rollouts`), so such a job now counts only what it has.

**What is left.** Jobs that each fit alone, and each need over half the limit more, can wait for one another until one is closed or cancelled. To end that, the oldest would have to pass the memory limit, or a job that fits would be refused.

**Test.** `tests/reducer/test_rollout_memory.py`.
