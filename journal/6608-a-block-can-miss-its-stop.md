# A block can miss its stop

Found by an independent test of the core under faults and load, run by a model, on 0.16.0. Its script is `record-block-runs-on-after-cancel`.

## How it showed

A real worker of 100 slots ran five jobs of blocks in turn, whose rollouts took 20 ms, and each was cancelled. It began 1,600 of their rollouts over 2 s after their cancels. With no blocks it began none.

## The cause

`ShardCrew.stop` gives its verdict only to the block's present rollout. If that had just ended, unheard, `Crew._on_end` takes its score, and `Block.hear` goes on to the block's end. The leader orders a stop only once.

## The fix

The block itself gets the verdict too. The test is in `tests/scheduler/test_spoilt_processes.py`.
