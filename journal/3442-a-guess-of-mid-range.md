# A draw with no heir scored the middle of the range

**Found.** Script `figures-preempted-gets-mid-range`, from an independent test of the figures, run by a model.

**How it showed.** One preempted task, alone in its group, made a mean cost of 0.5 come out as 2.5.

**Cause.** With no finished draw in its stratum, the guess was an offset of 0, from the middle of the range.

**Fix.** It keeps its stand-in's score, or gets its own task's other scores. A trend is also followed no farther than twice the span of the values seen, so one draw that hung for hours no longer doubles a cost.

**Test.** `tests/pooling/test_replaced_workers.py`.
