# The leader's backstop charges rollouts for pauses and waits

Found by an independent test of the core under faults and load, run by a model, on 0.16.0.

## How it showed

Three real workers ran 120 rollouts that pass in 4 s, with a `rollout_timeout_s` of 10, a `cleanup_s` of 1 and a `score_on_timeout` of 0. All three got SIGSTOP for 30 s.
The 60 running rollouts scored 0, and the job was final at 0.500 [0.407, 0.593]. A pause of 20 s gave 1. With the default `cleanup_s` and a limit of 6 s, a pause of 140 s did the same.
With no fault, 16 rollouts that each blocked their shared event loop for 2 s gave 0.000 [0.000, 0.203].

## The cause

A worker does not charge a rollout for such time, and gives it up as lost only at four times its limit. But `hangs.review` stops it at twice the limit, plus twice `cleanup_s`, plus 5 s, by its plain age.
With a declared limit it always gives the declared score. Only a learnt limit asks whether the worker was paused. A leader that hears no worker gives none up, so the draws are still open when the fleet wakes.

[A test](../tests/scheduler/test_backstop.py) failed before the fix.

**Fix.** Only a worker knows what to charge, so the leader's backstop gives no declared score, and the rollout runs again. It now also waits for the four limits that a worker allows.

An older test expected the declared score from a worker that ignores its limit. To the leader, that looks just like one that rightly does not charge a wait. The test now expects a listed time-out, and no score.
