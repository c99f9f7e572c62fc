# Pages of lost draws held other jobs

Found by an independent test of the guards and limits, run by a model. It was a lead, with no script.

**How it showed.** With 2,000 rollouts of 1,000 lost draws each, one page of `/rollouts` held another team's jobs for seconds. So did explaining a shard of 200,000 rollouts.

**Cause.** Pages, and the replicas' answers behind them, were sized in rollouts. The shard was folded on the event loop.

**Fix.** A replica ends its answer at 4 MiB of bulky sources, and a page ends there or at 100,000 lost draws. A large shard is explained beside the loop. `/reports` was already sized in bytes. The pauses were not timed again.

**Test.** `tests/reducer/test_bulky_input.py`.
