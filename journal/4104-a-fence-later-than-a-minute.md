# Under overload, a reboot could wait after the promised minute

**Found** by a model that compared the manual's pages: D4 in [3900](3900-where-the-manual-disagreed.md).

**How it showed.** A reboot goes on once another node has been down for a minute. Behind long queues the fence came after 60 s, and the ledger's own 15 s later.

**Cause.** [2150](2150-fencing-an-absent-reducer.md) let a fence wait twice as long for short queues, and did not add the ledger's time.

**Fix.** The fence waits until 50 s at most, and the map says how late it came. The ledger takes that off its own wait, so both are done after 50 s and a few polls.

**What failed.** A fence after 40 s, with nothing new in the map. A submit of `test_every_submit_gets_201_or_a_true_429_while_the_queues_grow` then got no answer.

**Cost.** A surge that lasts from 50 to 60 s beside a dead node now gets the fence's new epoch, which restarts the rounds in flight. That was not measured.

**Test.** `test_a_dead_node_is_fenced_in_time_however_long_the_queues_are` in `tests/reducer/test_a_node_down_in_a_surge.py`. It is of the reducers. No real ledger was run under such an overload.
