# Reading agent harnesses as they publish

**Problem.** Harbor, tau2-bench and SWE-bench files were refused. promptfoo's became one shard, and a retried NeMo Gym rollout counted twice.

Each harness has a small reader that declares its plan. Dotted paths alone would not do, since each format also says what was planned, and
what an error means.

| Public files | Result |
|---|---|
| sierra-research/tau2-bench: 12 results files | All equal the leaderboard's pass^1 |
| Harbor: 4 small jobs in zignd/harbor-tbench-worktrial | Each equals the job's own mean, from its folder and from its summary alone |
| Harbor: 23 folders of trials in ayansk11/harbor-practitioner-tasks | 8 equal a mean computed directly. 15 are refused, and the five that were looked at mix agents or models |
| scaleapi/SWE-bench_Pro-os: 9 reports | All equal their share of `true` |
| SWE-bench: 3 run reports in Eliguus/swe-bench-results | Resolved over submitted, such as 373 of 479. A note gives 373 of 500 |
| NVIDIA-NeMo/Gym: 4 run folders with their metrics | Two equal Gym's mean. Two have uneven tasks, and Gym weighs rollouts: 0.560 for 0.551, and 0.536 for 0.500 |
| promptfoo: 5 outputs with their stats | Three equal the pass rate. Two have two prompts, and are refused until one is chosen |
| Terminal-Bench 1: 17 run folders, read as plain tables | No trial counts twice, though most are in two files. A null verdict is missing here and a failure there |

Of Gym's 262 example files, 240 gave the mean of their rewards at the first try. The others showed three faults: `reward` lost to other outcome
columns, a `task` column that held categories, and rows of different questions under one index. The last two are now refused.
Only two public Parquet files could be had, and neither has a published figure.

**Errors.** Harbor, SWE-bench and promptfoo score an error as 0, and tau2-bench and Gym leave it out. Treating all as missing would be
uniform, but a team's first check is its harness's own figure. So each reader follows its harness, and `--errors-missing` gives the other reading.

**Instances with no prediction** stay missing. The report of a run of 20 instances lists the other 480 so, and counting those as failures would
give a sure, wrong figure.

**The leaderboard's list** names only resolved instances. Its shards get names that match no other file's, since `compare` would otherwise
pair two runs on just what both resolved.
