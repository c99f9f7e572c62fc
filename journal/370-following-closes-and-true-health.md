# Following closes, and a health that is true

## The problem

[Entry 303](303-the-final-runs.md) left two findings open. On overloaded machines, a healthy node lacked up to 458 closed jobs or their reports after 25 s.
And once, all reducers began to wait for copies together, 35 s after the last fault.

## Causes

| Cause | How we know |
|---|---|
| **Health looked the wrong way.** A reducer doubted its archive when *another* came back. So the two that had missed nothing turned unhealthy, and a paused one, which sees nobody go, stayed healthy | Seeded tests: after a pause, a cut, a restart or a wipe of one node, all three were unhealthy. A paused node said 200 without the jobs |
| The wait 35 s after the last fault was most likely that rule too. The checker pauses each node in turn to copy its disk, from 25 s after the last fault | Reading. That run's logs are gone |
| A replica that lost frames without seeming away had no way to know. A routine repair did not count towards health, even when it failed | Seeded tests that drop frames. In a real surge, a returned node said 200 for about 15 s while its archive had 275 results without their reports |
| A routine repair was one chain of a dozen calls or more, 10 s after the last. Each made the donor sync its archive, and rested up to 1 s in a surge. One failure started it again | Reading. On four cores, a reducer waited for copies for up to 32 s |
| Under load the digests always differ, by the jobs in flight. So each repair walked every partition's keys | Reading |

The first group of tests in `tests/reducer/test_catching_up.py`, ten cases, all fail on 0.5.0.

## Options

| Option | Cost of a round | Outcome |
|---|---|---|
| Compare more often | The archive's size | Not built |
| Digests that leave out recent jobs | Little, but the archive's size after any pause | Not built |
| The proposer resends until each replica confirms | What is missing, but the debt dies with the proposer | Not built |
| **Heartbeats count archived results, and siblings ask for the new keys** | A lookup for each close, and no disk | Chosen |

The keys of the last 65,536 results are in memory. A sibling that is further behind, or meets a new run, compares whole archives once.
The question has an extension name of its own, since 0.5.0 would stop at an unknown repair request. With such a peer, archives are compared every 10 s, as before.

## What healthy means

Every close is on a quorum. So a reducer that has caught up with enough siblings to make a quorum with itself has every earlier close, and any one
sibling may be away. It is unhealthy:

- if that was last so more than 9.6 s ago, whatever the reason;
- after it lost its quorum or stood still for 0.96 s, until it is so again. If nothing is missing, that takes one round trip and no disk;
- while it copies a job that it had never heard of.

We did not make every known gap count at once. A slow replica often closes a job without its reports, so health would flicker on all nodes under load.
All nodes can still say 503 together, but only if each was itself stalled, cut off or behind.

## Results

`simulate chaos --faults 17 --copies 1`, with cuts and full disks, squeezed onto a few cores of a shared machine. A spell is one reducer's wait for copies, from its log.
One seed does not give the same faults on two commits.

| Code | Cores | Seed | Spells | Median | Longest | All three nodes waited | Broken rules |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 6 | 1 | 187 | 2.7 s | 9.7 s | 45 s | none |
| 0.5.0 | 4 | 2 | 222 | 8.2 s | 31.8 s | 185 s | none |
| This change alone | 4 | 2 | 84 | 1.3 s | 9.0 s | 2.5 s | `backup_is_whole`: see below |
| With [entry 371](371-pacing-a-return.md); restarts, pauses, torn writes, cuts and loss only | 4 | 3 | 64 | 1.5 s | 4.7 s | 0.8 s | none |
| A rolling upgrade from 0.5.0, with 9 faults | 4 | 4 | 58 | 3.8 s | 19.5 s | 15.9 s | Two rules that were themselves wrong, about estimator versions and redos |
| 79a7155 | 4 | 5 | 69 | 1.3 s | 8.0 s | 3.3 s | **`healthy_means_copied`**, for 57 jobs: see below |

Neither run of 0.5.0 broke the two rules, so these runs alone do not show that the finding is mended. The seeded tests do, for the causes above.

### The last run broke the rule

The cluster that was started on a refilled disk listed 57 too few of its closed jobs. The evidence points to the listing, and not to the disk.
Every job checked among the newest 500 or so, which is one page, was there. Of the older ones, all of one reducer's were there, and none of the three others'.
That is what a page looks like when only the serving reducer answers in time. Such a page says `partial`, and the checker's reader ignored that. It now asks again.

**This is inferred.** The page was not recorded, the disk was deleted after it was read, and no run was made after the change. That node's disk was whole at the run's end.

## Two other faults came to light

**A backup called 514 jobs damaged.** It ran while a wiped node had results without their reports, and put those jobs off until its end. Then all nodes were killed, and it took
their silence for "no copy". It exited with 1. It now waits 30 s for them, and otherwise fails. We read this from the code and the backup's account; a test stages the last step.

**A new sibling's death went unnoticed for up to 1.4 s,** in the first second after a change of the map. The short time-out now starts as soon as the sibling has the same map.
