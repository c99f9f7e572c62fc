# Time left

The forecast was the job's age times its missing shards over its arrived ones. It read 17 minutes for a queued job that ended 49 s later.

## A job's own pace

Reports already have stamps. Each is charged the pause before it, and a group's pace is that of the latest half of its reports.
The table has the forecast over the truth, as a median and its 10th to 90th percentiles. Each row is 20 simulated runs with lognormal lengths, at 18 moments each.

| Job | By age | By recent pace in each group |
|---|---|---|
| 1,000 shards on 20 slots | 0.98 (0.87-1.05) | 0.95 (0.85-1.04) |
| Such a job of a minute, after a wait of 1,000 s | 35 (18-157) | 0.93 (0.80-1.02) |
| 1,000 shards of 0.3 s, then 200 of 15 s | 0.08 (0.03-0.12) | 0.81 (0.06-1.10) |
| 5 shards for each slot, of even lengths | 1.35 (1.07-1.96) | 1.24 (0.69-1.80) |
| The same, with a log deviation of 0.5 | 0.53 (0.04-1.04) | 0.45 (0.04-0.77) |
| All shards at once, with a log deviation of 1 | 0.04 (0.01-0.09) | 0.06 (0.02-0.13) |

The last two are mostly a wait for stragglers, which no pace shows. That would need the lengths of the running draws. The last was called stalled at 0.8% of its moments, and the others never.

## The queue

Recent pace does not help a queued job, since every tenth slot goes round all jobs and gives it a trickle. So a peek asks the matcher how many of the team's shards
are ahead, and how fast that team's are being dealt. Other teams show only in that pace, so nothing of theirs is given away.

The trial was the last of four jobs on four real workers, over 32 s. By age it read 219 to 447 s while it was queued. At first the job went back to its own pace
at the head of the queue, and read 164 s with 7 s left, because its latest reports were still the trickle. Now it goes by the team's pace for as long as it has shards to deal.
The forecast was unknown for 2 s, then 3.4 s off once, and within 1.6 s at the other 57 peeks. Those jobs were alike. Other jobs' shards are taken to be as quick as the latest.

`status` makes a peek for this, so that reading a job over HTTP or with `--json` costs no more than before.
