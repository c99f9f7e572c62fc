# Each benchmark runs in the tests, at a tiny size

**Problem.** Nothing ran the benchmarks, so changes to inner interfaces broke them unseen. Three were broken:
`scheduling_job` (`tick` had a new argument), `record_cost` (its stand-in for a replica's state had no `burst`),
and `one_archive` (its late reports did not name their own workers).

**Decision.** `tests/test_benchmarks.py` starts each as a process, with tiny arguments, and requires exit code 0
and a figure. A benchmark that is in no table fails a test. Those that exit with 1 on a slow run got an option to
turn that off. The ones that are not run are at least imported.

**Cost,** in core-seconds on a loaded machine, one case at a time.

| Cases | Each | All |
|---|---|---|
| 26 that only compute | 0.5 to 12 | about 80 |
| 17 that start a cluster | 11 to 27 | about 310 |
| 6 more that start one, with `ALL_BENCHMARKS=1` | 29 to 40 | about 190 |

No case with a cluster took under 11, so smaller loads would gain little. Four at once on four busy cores took
865 in all. Sharing one cluster would save most of this, but each benchmark builds its own, and several kill or
pause its nodes.

**What failed.** The smallest runs of `scheduling_checks` (over 180), `scheduling_cluster` (55) and
`scheduling_draws` (30) cost too much, so they are only imported. `sound_fleets` fell from 109 to 6, and
`untold_draws` from 43 to 8, with a new size argument. `calibration` divides by a standard error of 0 at two
trials, so it runs eight. `seated_worker` failed on a busy machine when no rollout had ended yet, and now waits
for the first.
`continuous_backup` failed once on two cores, when the cluster gave no age for its backup. It now prints
that as an infinite age. On two cores, two cases at a time, the usual cases took 445 in all.
