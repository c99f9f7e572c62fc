# A fork spends another team's budget

An independent test of the operator's tools, run by a model, found this on 0.16.0. It is not fixed, and [a test](../tests/known_issues/test_late_spending.py) is expected to fail.

## How it showed

A rollout kept a forked process, which called `spend` after its job had ended. The shared worker was then running another team's job, which spends nothing. That job was charged $50, and ended `incomplete` by its budget. If it began after the call, it ended final.

## The cause

`_spender` charges the only running job, though the message names another.
