# A node that was starved again kept its schedulers

**Found** by an independent test of the scheduler under faults, run by a model (`draws-K16-starved-again-keeps-schedulers`).

**How it showed.** At a second starvation within ten minutes, the fleet ran at a third to a half of its rate.

**Cause.** A relapse was blamed on the schedulers' own load, though the reducer got under a fifth of a core.

**Fix.** A starved reducer always gives them up, and after a relapse it does so for ten minutes. Its share of a core already keeps a busy scheduler from chasing itself round the cluster. The older test demanded that a starved reducer keep its schedulers, so two tests replace it. A slow host still holds up its workers' other jobs until it gives them up, which is a known issue.

**Test.** `tests/reducer/test_slow_node.py`.
