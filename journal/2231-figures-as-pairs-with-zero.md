# Other figures are paired differences from zero

**Problem.** The prototypes of pass@k, ratios and quantiles had no groups, missing shards, skew or readings. Pooling a derived column as one more metric would
fence it again, and a second interval would repeat `Pairs`.

**Choice.** A column takes the place of the scores in a job's `Side`, and is paired with zeros. Ratios and quantiles invert that interval numerically, so their
doubts are exact at each end. The price is 10 to 20 means for one figure. A file of a million rollouts took 3.7 s of CPU to pool, and 10.7 s for three figures in four groups.

**What failed.**

- A p95 covered only 90.2% of 400 seeds when the costliest 2% of draws were lost. The room for them was added to the margin of the reported scores. But lost draws
  gather in costly tasks, so the worst case also scatters more. Each end now comes from the column at its own extreme, and fresh seeds gave 98.8%.
  A job's own interval and `compare` add their room in the old way. We did not test whether they miss for it.
- The list of regressed tasks first left out every report that was cut. In a job that passes 90%, the fence cuts exactly the task that broke. Now only
  a cut worker of several reports, or an absurd report, is left out.
- The gate passed a file that was 0.1 worse and lacked the rows of its failed rollouts, since a file has no plan. Putting such rollouts in the interval would widen
  every comparison of jobs whose sizes differ by design. So `compare` states their largest effect, and the gate must clear that too.

**Costs that we accepted.** The correction for preemption is linear in the score, so pass@k and quantiles take every rerun as unknown. The bound charges each
report that may change its standing with the whole range. It is checked by a small search, and its factor for uneven sizes is a margin, not a proof.

**Other results,** each of 400 seeds and 400 tasks (`python -m benchmarks.questions 400 400 1000 plans gates`). A plan for 80% showed its gain in 79.5%, and 76.8% with
groups. A loss of exactly the margin passed the gate in 0 to 3.5%, where 2.5% is nominal, and was called worse in 0 to 2.8%. An equal model had a regressed task in at most 0.5%.
