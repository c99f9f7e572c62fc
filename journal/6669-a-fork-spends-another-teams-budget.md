# A fork spends another team's budget

An independent test of the operator's tools, run by a model, found this on 0.16.0. Its script is `ops-fork-spends-other-teams-budget`.

## How it showed

A rollout kept a forked process, which called `spend` after its job had ended. The shared worker was then running another team's job, which spends nothing. That job was charged $50, and ended `incomplete` by its budget. If it began after the call, it ended final.

## The cause

`_spender` charges the only running job, though the message names another.

## The fix

An amount from a task or fork that has outlived its rollout counts only if no other job runs. Otherwise the worker warns, and leaves it out.
A grader that job A left behind looks just like a server that A's first rollout started, and that now works for B. So such a server's amounts are left out too, unless it is a command or a pool.
The test is in `tests/worker/parts/test_spenders.py`.
