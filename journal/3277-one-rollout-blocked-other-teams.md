# One rollout blocked other teams

Found by an independent test of the guards, run by a model: `guards-one-rollout-blocks-other-teams`.

**How it showed.** The first rollout of a very large job took the reducers past their limit, and every other job's rollouts got 503.

**Cause.** Past the limit, all jobs waited alike.

**Fix.** A quarter of the limit stays open to small jobs, and to the teams beside the largest.

**Test.** `tests/reducer/test_rollout_memory.py`.
