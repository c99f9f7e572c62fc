# Memory beside the tables

## Measuring it

The target is 500 MB a reducer, plus its open jobs' tables, which had never been measured apart.

| Option | Outcome |
|---|---|
| Subtract the planned size of open tables | It flatters: an empty job of a million shards plans 65 MB, and holds none |
| A gauge in the reducer | It misses a peak inside one turn of the loop |
| **Mark the tables' mappings, and read their resident pages and the kernel's peak from outside** | Chosen |

Reading the mappings takes 8 to 60 ms, so the meter reads one reducer's at each sample, and those of any that may have set a record. Pages that
closed small jobs leave for the next count as tables. Our first version charged a table that had just closed to the rest, and gave 932 MB for 531.

## `crowded`

Tables were 560 MB of the 1.1 GB. The rest was 143 MB at rest, about 110 for stalled clients, 208 for the reports of a peek, and copies of 56 MB
for a close, a reader or a restore. The peek's copy stayed while a helper process pooled a second one.

A large look now gathers its slices in a file in memory, which the helper maps. So there is one copy, and it is the helper's input. It is still
the machine's memory, and the meter counts neither it nor the helper, which needs up to 1.4 GB. Sending the slices down the pipe as they come
would count the same, but could not start again after a redo, or fall back to the reducer.

| `crowded --jobs 1600 --reducers 1`, on 4 cores, one run each | Largest reducer | Beside tables |
|---|---|---|
| Before | 1,101 MB | 541 MB |
| After | 940 MB | **440 MB** |

## `from_job`

The reports were copied about eight times. Now they are chosen and merged in slices, a message is encoded once for all replicas, and a large block
of the log goes through the usual buffer in pieces. The changes were not measured apart. `benchmarks/taking_over.py`, 950,000 reports, on 4 cores:

| | Before | After |
|---|---|---|
| One metric, 53 MB: the largest reducer | 503 MB | 382 MB |
| 16 metrics, 395 MB | 3,203 MB | 1,745 MB once; 2,800, 2,987 and 3,290 MB in three other runs |

**The target is missed for the largest job.** In the two worse runs that we traced, a second replica bid for the job, and the reports were encoded four
and seven times. We take the cause to be that copying one frame stalls a reducer for so long that its peers and its client go elsewhere.

Fewer copies cannot meet the target. While the reports are a register's value, a replica holds them and their frame at once, 950 MB with the
process itself. They must be sent ahead in slices, as [342](342-taking-over-the-largest-job.md) says, which changes recovery and the model. We also
thought of accepting the job empty, and saving the reports as a worker would. But a submitter's death would then leave a job with only some of them.

Closing that job takes 531 MB beside its table, since the sealed copy is as large as the table.
