# A `from_job` took another checkpoint's scores

**Found by** independent tests of sweeps and of workers, run by a model (`sweep-from-job-takes-other-checkpoint`, `runner-from-job-mixes-checkpoints`).

**How it showed.** A job was carried on under another `affinity`. A checkpoint that always scores 1 was final at 0.25.

**Cause.** The fields to compare were a list, and nobody added `affinity` to it.

**Fix.** The list now names the fields that may differ, so a new field is compared until someone exempts it. A job from before affinities existed may be given one, since the connectors now do that.

**Test.** `tests/model/test_seeds_taken_over.py`.
