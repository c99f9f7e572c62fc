# A goal that seemed met was pooled again on the event loop

**Found by** an independent test of limits, run by a model: `bounds5-goal-look-stalls`. It is what [1265](1265-a-sealed-job-pooled-its-looks-on-the-loop.md) left open.

**How it showed.** A job with 1,000 groups and 16 metrics stalled its reducers for seconds as it met its goal.

**Cause.** A round trusted the cause "stopped", so that had to hold for the table as it was at that instant. Any report that came during a reading made the loop pool the look again.
Each reading also copied the whole table in one step.

**Fix** (`protocol/looks.py`). A costly look is never pooled on the loop, and its table is copied a slice at a time. An outdated reading is enough to seal the job, since pooling checks the goal anyway.
If the sealed reports miss it, `conclude` gives `GoalUnmet`, and the round lifts the seal, as it does for any that proves needless. Every replica then drops its outdated reading.
The protocol has no new step, so the model is unchanged. A round that waits for an exact reading would have kept every such job sealed for longer.

**Cost.** A job whose goal is met and then unmet within one reading is sealed for one pooling.

**Test:** `tests/reducer/test_no_long_stalls.py`.
