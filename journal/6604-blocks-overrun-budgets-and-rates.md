# A job of blocks overruns its budget and its rate

Found by an independent test of the core under faults and load, run by a model, on 0.16.0. It is not fixed.

## How it showed

A rollout function ran 3 shards of 1,000,000 on 100 slots. It spent 30,024 calls of a budget of 5,000. Under a rate of 50 a second, 1,221 rollouts began within one second.
With 2 shards, which need no blocks, those figures were 5,090 and 59.

## The cause

A spent budget recalls only the grants that have not begun, and a rate is charged for a whole block as it is granted. The worker then runs the block's rollouts one after another, and knows of neither. The test covers only the budget.

[A test](../tests/known_issues/test_summed_rows.py) is expected to fail.
