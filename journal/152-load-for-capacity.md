# A load that can find the capacity

## The problem

The old load sent reports for refused jobs, so under overload it measured a flood of `unknown_job` that no real team would send. It did not time
receipts, where 0.3.0 had hidden work. And 600 jobs of 2,000 shards a second is 1.3 million reports a second, which had never been offered.

## Only accepted jobs

| Option | Verdict |
|---|---|
| Start each job's map when its submit returns | The schedule would slow down with the service, and reports could not be made ahead |
| Send a message to the workers' processes for each job | Up to 3,000 a second, to each of eight processes |
| One byte for each job in shared memory (chosen) | A refused job's reports are never made, so a 5x surge costs little more than capacity. It works on one machine only |

A team has 1.9 s to get its job accepted. Workers look once when they make a second's reports, and again just before they send them.

## Cost

Measured on a busy machine, in processor time:

| Step | Cost |
|---|---|
| Making, sorting and packing a report | 1.07 µs |
| A batch through the SDK, with its receipt | about 80 µs, from a run at 40 jobs a second |
| Planning a job for its team | 1.25 ms |
| 600 jobs a second for 45 s, against a stub that saves nothing | 60 million reports; 122 s in the workers' processes, 246 s in all: 5.5 cores |

That last run kept the rate, but p99 of its batches were 4 s late. It had four processes for the workers, on eight cores that it shared, each
needing two thirds of a core under one interpreter lock. There is now a process for each 75 jobs a second. **I have not run that on quiet cores.** A
hold whose load ran over 0.5 s late does not count, and says so.

## Beside 0.3.0

Today's SDK cannot report to 0.3.0. A sender of twenty lines speaks the older stream, one batch at a time, as that SDK did. It costs the load less than the SDK does, and it
does not fail over on silence, so time 0.3.0's faults with 0.3.0's own simulator. Its results cannot be pooled again here; they are checked against the reports sent.
