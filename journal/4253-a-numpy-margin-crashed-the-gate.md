# A margin from numpy crashed the gate

Found by `benchmarks.awkward`, which a model wrote.

**How it showed.** `gate` raised `TypeError` when it could not tell because of absent rollouts, if the margin was a numpy number.

**Cause.** A list was multiplied by numpy's bool.

**Fix.** The margin is made a float first.

**Test.** `test_a_gate_takes_a_margin_from_numpy`.
