# The copies of a redone worker's rollouts were forgotten

**Found** by the run of entry 3611, in 1,132 rollouts.

**How it showed.** Under `replicate:2`, a worker was banned or redone. Its rollouts were drawn afresh, although a sound worker had run a copy of each, and `redrawn` did not say so.

**Cause.** A copy is not saved, and a host forgets it once its shard is done.

**Fix.** When such a rollout is dealt again, it lists one `preempted` draw at the least age. The copy gave way whatever its outcome, so that moves no estimate. A host cannot tell whether the copy had begun, so it may list one that had not.

**Test.** `tests/scheduler/test_redone_losses.py`.
