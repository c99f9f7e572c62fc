# A record of steering and spending under faults

Pins, budgets, rates, preemption, affinities, needs, drains and cancels by label were new, and no record had them. Someone who wrote none of them repeated
[5391](5391-the-record-repeated.md) with all of them in the load. Each record had 11 real workers and three teams, on three cores of an overloaded machine.

## The promises

Those of [5390](5390-a-record-of-the-rebuilt-system-under-faults.md), and these:

- `spent` is never more than was spent, for any worker. It has what each saved score spent, and all that a sound worker spent well before the close. `unmetered_draws` covers the rest.
- A job stops at its budget and not before, and stops no running draw. A rate caps starts.
- A draw has its affinity loaded and its needs met. A sound worker's draw is preempted only for its team's urgent job.
- A drained worker starts nothing, and `drained` means that nothing runs. A changed priority reads so everywhere. A cancel by label takes just that owner's jobs with the label.
- No job stands still for 25 s of health. A resting task wakes, and a job closes soon after its last end.

## The records

Nodes were killed, paused, cut off both ways and one way, and came back with empty or old disks. One or all lost power, which dropped their unsynced writes. Workers were killed, paused, cut off, banned and drained.
This load is too small for a handover, or to fill a reducer. So some records gave the pins made-up costs. Those with long `uri`s had a limit of 25,000 shards, and 5,000 for the oldest job's share.

| Seeds | Commit | Beside the usual mix |
|---|---|---|
| 57100, 57101 | 19f8a266 | Handovers. The code may have changed under the last restart of 57101 |
| 57102 | d7b2aece | Handovers, long `uri`s |
| 57103, 57104 | a0efb4c7 | Two reducers a node in the first. Many drains, and only cuts and pauses, in the second |
| 57105 | 1fdcf0f2 | Handovers, long `uri`s |
| 57111, 57112 | d05c4338 | The same in the first. Five nodes in the second |
| 57113, 57114 | 5c4b5fd0 | Handovers. Long `uri`s in the first, and two reducers a node in the second |
| 57115, 57116 | 8ed68fb3 | Handovers and long `uri`s in the second |
| 57117 | f17df662 | Handovers |

Seeds 57111 to 57116 had 935 jobs, 135,728 draws, 85 faults of nodes, 186 of workers and 350 handovers. No result changed, no score was false or counted twice, and no amount counted twice.
Of 579 intervals, 99% held the truth. The bias toward quick outcomes was 0.01 ± 0.03 standard errors with stand-ins, and 0.18 ± 0.04 in resumed jobs, whose plain mean's was 0.57.
With healthy nodes, the last start came at most 1.4 s after a budget was spent. The worst burst was 0.6 s of a rate.

The checker caught 46 of 47 forgeries of seed 57104. It missed a named limit that was lowered by one, since that load stayed under it. It caught the same forgery of seed 57117.

## Fixed

1. **A cancel by label took a job that had lost the label.** The records showed only an old priority on a node that was just back. The same amendments chose the jobs of a cancel, and a staged history showed that.
2. **A listed `uri` could vanish,** as 61 did in seed 57102. A row that was sent again without its text tied with the saved one.

## Open

These have tests in `tests/known_issues`.

1. **A job whose `uri`s can never fit waits for every older job.** In seed 57111 it stood for 180 s behind a job of 40 rollouts, and all teams' submits got 429.
   In 57113, other jobs stood for up to two minutes beside such a job, presumably since their own `uri`s waited for its memory.
2. **A reducer that is back from a cut can lead before it has read the drains.** In seed 57104, 40 rollouts began 3.7 s after a drain.
3. **The list of workers is not `partial` while a task is between leaders.** In seed 57105, a worker of two tasks showed only `drained`, with 32 rollouts running.
4. `unmetered_draws` leaves out the draws that a ban or a redo stopped. Not every flag of that rule was traced to this.

These have none.

- An open job's `spent` can read a few draws lower than it did before (57101).
- Three rollouts began over a named limit 2.2 s after it was lowered, where the manual says about a second (57103).
- In seed 57101, two jobs waited for over 100 s for the draws of workers that had died just before all nodes lost power. Nodes restarted every 20 s or so, and each restart seems to begin those 30 s again.
- In seed 57115, a rollout failed three times on the only worker that was not drained, which broke for 11 s. Its job then waited for its owner, and said so.

## Flags that were judged by hand

Draws that ended while the order to preempt them was on its way, or whose worker died before they were saved, are listed as lost. Copies behind a banned worker's score do not count in a `from_job`.
A poisoned job that the load had resumed waited for its deadline. Only a sample of each kind was read.

## Not tried

Handovers that real load causes, large fleets, lists, goals, liars, two versions of the code, `job.spend`, `RetryLater`, backups and full disks.
Nothing checked that a changed priority changes who runs first, or the order in which a new leader loads its jobs.
