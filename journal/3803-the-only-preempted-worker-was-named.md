# The only worker that a wave took was named

**Found** by a model, in simulated waves that took one worker of six.

**How it showed.** That worker was named in 11 of 800 jobs. In seven it was cut, which moved the estimate by 0.03 to 0.05.

**Cause.** A worker that lost every long draw has lengths at the very limit of what its losses explain, and only 1.5 errors were allowed past that limit. In the other four, its shards had lost a third of their draws, but an excuse also needed a large effect within tasks.

**Fix.** 2.5 errors are allowed, and the effect that an excuse needs falls as its shards' losses grow. None of those jobs, nor of 800 with two workers taken, names a worker now.

**Test.** `tests/pooling/test_replaced_workers.py`.
