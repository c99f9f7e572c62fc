# A block keeps the declared scores of a spoilt process

Found by an independent test of the core under faults and load, run by a model, on 0.16.0.

## How it showed

A task that always passes raised a device's error from each process's 5,000th rollout on, in a job with a `score_on_error` of 0. With 2,000,100 rollouts, six faults gave 25,298 zeros among 55,309 scores.
With 2,000,000, which need no blocks, they gave six. Such frequent faults make a worker wait before each replacement, so rarer ones cost fewer zeros each.

## The cause

`Block.hear` adds the declared score as soon as a rollout fails. `Crew._judge` later turns the suspects' ends into losses, but by then `ShardCrew` no longer knows their blocks. A single draw's end is kept back for just that.

## The fix

A block's end is kept back with its failures, and the block is lost if one of them is. [The decision on experiments](6408-an-experiment-before-declared-scores.md) has the rest, and the test.
