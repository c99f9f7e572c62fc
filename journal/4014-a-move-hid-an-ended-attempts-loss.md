# A move hid an ended attempt's loss

**Found** by an independent test of the promises, run by a model (`record-move-hides-ended-attempts-loss`).

**How it showed.** Under `replicate:2`, a worker was preempted, and then the job's node was killed. A stand-in that ended within 5 s counted with no lost draw, which favours quick outcomes.

**Cause.** The attempt had a score that was not saved, so the new host took it up as live, in case its worker told of that again. A live attempt had no losses, and its range stopped short of the lost rollout, so nothing waited for it either.

**Fix.** An earlier host's attempt has the losses that its checkpoint lists, until its worker is heard.

**Test.** `tests/scheduler/test_crossed_faults.py`.
