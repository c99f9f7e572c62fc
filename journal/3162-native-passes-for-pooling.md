# Native passes for pooling

**Problem.** Pooling 2,000 reports should take 0.6 ms. In a burst on 12 quiet cores a close took 3.3 to 3.7 ms, which was 40 to 45% of the last reducer's loop ([3161](3161-resends-to-sealed-jobs.md)).

**Design.** `pooling/passes.py` has twelve short functions of arithmetic, such as a sum by worker, the numbering of workers, and a reading's moments. They hold no threshold and no rule, so each rule is still written once.
`_passes.c` runs them for up to 8,192 values, in numpy's order of addition, and hands any other arguments back to the numpy version. The client has only that version.
A test compares each pair's bits and types. Three early exits came with them, for claims that cannot be honest and for equal sizes.

The versions took turns in one process, on a busy machine, twice. The first three rows are each job's least time of 30, which flatters all columns alike.

| ms | Before | The early exits alone | With the native passes |
|---|---|---|---|
| 2,000 reports | 0.72, 0.84 | 0.69, 0.86 | 0.63, 0.71 |
| With three liars | 1.43, 1.19 | 1.38, 1.19 | 1.22, 1.02 |
| With three reruns | 3.40, 2.29 | 3.49, 2.28 | 3.34, 2.17 |
| Whole closes of 64 jobs from a real `burst`, as the median share of the time before | 1 | 1.05, 0.96 | 0.86, 0.83 |

So the passes gain about 15%, and the exits nothing that we could measure. Results kept their bytes in 6,120 hostile, brittle, extreme and usual jobs, and in those 64.

**0.6 ms is missed.** We had guessed 25% from a sampled profile, in which `count` and `Groups.sum` were a ninth. We suppose that the samples fell on the next Python call after each cold operation of numpy.
A trace of every line now shows no function over 4.5% of a close. The largest are the test for absurd claims, encoding the result, the test for stuck workers and ten sorts, at 2.7 to 4.3% each.
With reruns, the largest is `for_pooling` at 7%. The rest is the interpreter and numpy's set-up in some 300 functions, most of which decide something. Moving those to C would write the estimator twice.
