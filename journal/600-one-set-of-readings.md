# One set of readings serves a job, a comparison and a look

`compare` and a look rebuilt a job's doubts from its flags, and lost some on the way. Now `Interval` keeps each reading that it holds, and
`pooling/sides.py` hands them on. A pair is read under each reading of either job, and the farthest of both together: all combinations made a look six times slower. `compare` pools the counted
reports itself, so results of any estimator compare alike.

`pooling/gaps.py` makes room for tasks that are no pair. Each has a least and a most score and weight, and the extreme of that ratio is found exactly.
Where names do not say which tasks a job lacks, the worst are taken. All groups are read in one pass, where each took its own.

A baseline's readings follow its rows in the spec as a second zlib stream, which nodes of 0.5 ignore. For a spec that they wrote, the readings
are rebuilt from the flags, and a doubtful shard of the largest size may have been clipped.

**Tried and dropped.** More columns in the rows would break nodes of 0.5. Taking one rollout to be worth only the range narrowed
intervals where whole tasks flip (0.98 of the ideal width, from 1.02), so the widest disagreement still counts.

**Cost.** While nodes of both releases run, an old scheduler may pause dealing at a look that new replicas do not accept. The job then waits
until that node is upgraded. This is from reading, and was not run.

`tests/pooling/test_properties.py` holds five properties on 40 seeded jobs each. Release 0.5.1 fails each on 13 to 35 of them.
Every case of `tests/pooling/test_hard_cases.py` covered 93% or more of 400 jobs.
