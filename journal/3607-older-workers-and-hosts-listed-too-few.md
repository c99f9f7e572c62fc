# Older workers and older hosts could rerun draws unlisted

**Found** by an independent review of the journal and the manual, made by a model.

**How it showed.** A worker before 0.12 runs on while it is unheard. A host of 0.12 ignores the field of a checkpoint that says how far a slot has got past its unsaved scores.

**Cause.** Both were taken to keep to a grant that they do not know.

**Fix.** A worker that has no window, or that is seen to pass its reach, is granted its whole range. In a job from before format 11, an attempt with unsaved scores is saved as a batch, all of whose draws an older host lists.

We first had new workers declare that they keep to a reach, and dropped that: every preempted worker of 0.12 or 0.13 would have listed its whole range. So a worker of 0.10 or 0.11 that is lost before its first score in a job is still believed.

**Test.** `tests/scheduler/test_mixed_releases.py`, `tests/scheduler/test_older_readers.py`.
