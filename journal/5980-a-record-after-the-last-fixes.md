# A record after the last fixes

Loading in batches, vetting, lending, drains and lists had all changed since [5710](5710-a-record-of-steering-and-spending-under-faults.md). Someone who wrote none of them repeated it with loads that aim at them.
**Every seed ran on ba436cb6,** five or more at a time on 20 busy cores. A seed fixes the kinds of job and the order of faults, but not the timing.

## The promises

Those of [5390](5390-a-record-of-the-rebuilt-system-under-faults.md) and 5710, and these:

- A job counts one version of the code, or those that it was allowed, and lists them. A job that stops has met its goal, and accounts for every shard. A deadline fires.
- A job counts no worker that was convicted well before it closed. No sweep counts a worker that has failed every draw from its start.
- A list that dies alone has one cause in all of its rows.
- A job that closes in a burst has its own figures, which equal those of a twin with the same reports, whoever pools it.

## The records

The usual mix has 11 real workers, goals, `seeded`, budgets, limits, redos, bans and drains, and 110 s of the faults of 5710, with losses of power. Links were also delayed by 20 to 400 ms, through a relay, since the kernel had no `netem`.
A *crowd* keeps 160 to 300 small jobs of one task open, on two versions of the code, with rollout functions, generators and lists among its workers. A *sweep* keeps 40 jobs of ten checkpoints open, on six workers, of which one is broken from its start.
Most faults of nodes were aimed at those tasks' leaders. A *burst* closes 40 jobs of 8 metrics at once. In the first four seeds with bursts, a borrower hung or died at 3% or 4% of its loans.

| Seeds | Load |
|---|---|
| 59801, 59808, 59816 | The usual mix and a crowd. The first and last had a liar, and the second had lists |
| 59802, 59807, 59813 | The usual mix and a sweep, with lists, a second liar or both |
| 59803, 59817 | The usual mix, bursts, lists and a liar. The second had five nodes, and 90 s |
| 59804 | The usual mix and a liar, with many drains, and only cuts, delays and pauses of nodes |
| 59806, 59814 | The usual mix, a crowd and bursts. The second also had a sweep and lists |
| 59809 | The usual mix, lists, a liar and handovers, with mostly bad disks and losses of power |
| 59811, 59812 | Only a sweep, with no faults and with kills |
| 59818 to 59821 | Only bursts. In the first two, most or all nodes died during each |
| 59805, 59810, 59815 | Replicas with no workers, on drives that lose unsynced sectors. The last had five nodes |

In 59801, 59802, 59807 and 59808, a mistake in the load cancelled and resumed the crowd or the sweep again and again. They were kept, and account for most of the jobs.

The 18 records that were not of replicas had 16,579 jobs with a task, 357,901 draws, 148 faults of nodes, 189 of workers, and 27 losses of power. Leaders took up 6,225 jobs in batches of ten or more that had rows.
They had 3,720 jobs in bursts, 2,775 loans, and 15 borrowers that hung or died. No result changed, no saved score was lost, no score was invented or counted twice, and no job counted a version that it should not.
Of 4,631 intervals, 98% held the truth, and so did 48 of 49 with a goal. The bias toward quick outcomes was 0.01 ± 0.02 standard errors with stand-ins, and 0.06 ± 0.02 in resumed jobs, whose plain mean's was 0.23.
That leaves out 202 final jobs that counted a liar. Two of the 14 liars were never convicted, and both were in sweeps.

The replicas' records had 1,612 jobs and 16 losses of power. One flag was left, in a `from_job` that had inherited a rollout with no score. A new score of it was saved as conflicting, and did not count. That confirms a guess of 5390.

Their checker caught all 54 forgeries of seed 59814. One of them had to be restated, since a new exception hid it. The replicas' caught 35 on seed 59805, where no job fitted one more.

## Open

None was fixed. Each has a test in `tests/known_issues`.

1. **A worker that fails every draw can get through a sweep, if scores are not just 0 and 1.** In seed 59802 it was never a suspect, and five jobs ended at 0.03 or less, for a truth of 0.45 to 0.7.
   In 59811, with no faults, it was convicted only after 17 jobs had counted it. We first blamed the changes of leader, and then the two names of the metric. In virtual time neither mattered, but the record's habit of moving each score by 0.0001 did.
   Without ties the ranks presumably win less for each draw than vetting expects. With partial credit and loads of 5 s, it kept 266 to 348 of 1,920 scores in six seeds of eight. With none, it kept at most 8.
2. **A score can stay uncounted, so that its job waits.** In seed 59816, one job stood at 26 of 27 rollouts for the last 100 s. Its leader had been paused just after a slot came free, and the next ran that rollout as draw 3, and its neighbour as draw 2.
   A new leader numbers the first rollout that is left of a run's shard past all of the shard's draws. So it does not overwrite a grant that only one replica has. When that turns up, it is an earlier open draw, which nobody awaits.
   The record has no replica's rows, so that is inferred. In virtual time, those steps give the same numbers. A brief search found it only where a shard function and a rollout function share a shard.
3. **A list whose start was never heard has two causes.** One row is `crashed` and the others `preempted`, and the result gives all of them the first row's cause. Five jobs showed it.

## Flags that were judged by hand

- Two pairs of twins differed in their figures, and each read the same for good. Both closed just as the cluster began to doubt one of their workers, which widens an interval. Their whole results were not kept, and 2,600 later jobs whose results were kept showed no difference.
- One job's `spent` lacked two amounts of sound workers, although no saved score lacked its own. It was not traced.
- A worker that a job has redone may run new draws of its `from_job`. Only `without_workers` keeps it out.
- Known already: a `spent` that read lower than before, two draws that living workers lost as `preempted` near a cut, and waits of 30 s for a dead worker after all nodes had restarted.
- The 168 starts after one spent budget were all trials. Five ids were refused for their length. Jobs that were still starting draws when their record ended were not judged.

## Rules that were restated

A list that stands for only some rollouts is shuffled, so its scores are matched within their shard. In a crowd, a shard function's log cannot tell its replays, so only rollout functions' draws are checked for order, attempts and `unmetered_draws`.
A job that was told of no amount has no `unmetered_draws`. A job may wait for a cross-check. For replicas, a shard whose rollouts may have no score can be `short`.

## Not tried

Large fleets, teams' own workers, backups, full disks, overload, and a crowd of thousands.
