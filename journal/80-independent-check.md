# An independent check on separate machines

The project's own fault tests share their authors' view of the protocol, and cannot cut a machine's power. So the
load and the checker in `checks/independent/` were written from the documents alone, before their author had read
the source. It was read only afterwards, to explain what follows.

**Outcome:** in six runs with 262 faults, no result changed, no shard counted twice, and no job or saved report
was lost. In the first two, two of 24 rules broke, on a flag and on a receipt. Neither changed an estimate. In run 3,
which someone else made after both fixes, all 24 held. It found a stall of several seconds that no rule looks for.
Runs 7 to 18 held all of 28 rules. Findings 5 to 7 and 9, on `/healthz`, and 8, on a restore, came from outside the runs.
Runs 19 to 22, on 0.3.0, held all of 29 rules. Findings 10 to 12 lose no data.
Runs 23 to 26, after the last fixes, held every rule. Findings 13 to 15 lose no data either.
Runs 27 to 30 held every rule. Findings 16 to 18 lose no data, but in 16 the runbook's recovery never ends.
Runs 31 and 32 held every rule, and 16 is fixed. Finding 19 can lose saved reports, after `accept-loss` and then two lost disks.
Runs 33 to 37, 40 and 41 held every rule, and 19 to 23 are answered. Finding 24 could lose saved reports after an earlier `accept-loss`.
Runs 42 and 43 held every rule, and 24 is answered. Run 42 ended early, on a fault in the check itself (25).
Runs 44 to 46 held every rule, and 25 is answered. Findings 26 and 27, on sharing a job among workers, lose no data.
Runs 47 to 49 held every rule, but `copies.py` failed run 49 (30). Finding 26 is answered, and 27 in part. In 28 and 29,
a broken worker can win a whole job. They lose no data.
Runs 50 and 51 held every rule. Finding 29 is answered, and 28 is a documented limit. Findings 31 to 34 lose no data.
Runs 52 and 53 held every rule. Findings 31 and 34 are answered, 29 still is, and 32 and 33 are documented limits.
Findings 35 and 36 each leave a job incomplete that could have finished, and 35 came with the fix for 34.
Runs 54 and 55 held every rule. Finding 35 is answered, 31 and 34 still are, and 36 is open.

## What is promised, and the rules for it

| Promise | Rules |
|---|---|
| 1. Each shard counts once | Counted and missing hold each shard once. Each has one report, which someone sent. A saved shard is counted, in progress too, and one refused as `closed` is not. The lowest attempt counts. Conflicts are flagged, and nothing else is. Each refusal has the right code. `from_job` takes over every report. |
| 2. A result reads identically for good | The job and its counted reports are the same bytes from every node. Once any call has shown it closed, none says running. |
| 3. No silent partial | Final means enough coverage, and only final has figures. No deadline is early. `closed_by` names something that happened. |
| 4. The clip bound | The figures follow from the counted reports. Removing or replacing a report stays within the bound, by `clippool.pool` and by twin jobs on the cluster. Absurd claims are flagged. |
| 5. No accepted job is lost | It is never not found, never accepted anew, keeps one spec, closes, and is listed once. A 429 leaves no trace. 429 and 503 carry `Retry-After`. |
| Tokens | A missing token gets 401, and a wrong role 403. |

Most jobs have a deadline of a day, so that a lost `close` shows as a job that never ends. `doctor.py` forges real
records in 28 ways, at least one for each rule, and on each run's records the intended rule caught every forgery.
Before run 3, the rules were compared with the promises as they then stood. None needed a change.

## Method

Nodes had a virtual machine each, with 2 cores, 2 reducers, TLS and etcd 3.4.16. A fifth machine ran about 75
jobs at a time, of 1 to 20,000 shards, over HTTP, by `Reporter`, and by four workers that were killed every 20 to
80 s. It also flooded the cluster with million-shard jobs. Readers stayed with each node, on both sides of a
partition. A power loss dropped all unsynced writes. At the end, every job was read from every node. In run 1,
only one of the three first machines was still in the cluster by then.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commit | `63f7c8b` | `f2bb1f9` | `52e31c7` |
| Nodes, and time under load | 3, then changed; 18 min | 4; 3 min | 3, then changed; 10 min |
| Calls | 804,795 | 176,138 | 467,946 |
| Reports sent; saved | 3,813,454; 2,792,855 | 776,670; 549,029 | 2,050,472; 1,471,162 |
| Jobs: final, incomplete, cancelled | 14,006; 2,945; 1,539 | 2,605; 481; 264 | 7,765; 1,508; 808 |
| Jobs by workers; by `Reporter` | 919; 1,826 | 176; 335 | 546; 992 |
| Submissions refused with 429 | 461 | 89 | 189 |
| Power loss of one, two, all nodes | 10, 2, 3 | 1, 0, 1 | 7, 2, 3 |
| Kills of a node; of a reducer or etcd | 7; 3 | 3; 0 | 6; 5 |
| Pauses | 8 | 1 | 11 |
| Partitions; one-way ones | 14; 12 | 2; 0 | 11; 10 |
| Slow, lossy, reordering links | 6 | 0 | 5 |
| Slow disk; full disk | 1; 1 | 0 | 1; 1 |
| Clocks off, by +5 and -10 min | 2 | 0 | 2 |
| Back with an empty disk; an old one | 2; 1 | 1; 1 | 2; 2 |
| Back with its logs torn | 0 | 0 | 1 |
| Destroyed, and replaced by the runbook | 1 | 0 | 1 |

Run 1 also added a node, and drained and removed another, with faults during the drain. Two of its bad disks came
back cut off from the only other node that had the latest writes. Run 2 cut a node off for longer than
`replace_after_s`, with a spare at hand. Run 3 skipped no planned fault. Its draw had no kill of a reducer, so three
were added, with a pause of each node. Five of its pauses were of one reducer, and one was of all nodes.

## Findings

1. **A job that was not final had no flags**, so its conflicting shards went unflagged: 855 jobs in run 1. Fixed by
   `f2bb1f9`, where the same rule holds.
2. **A report with no ticket can be answered "saved" by a job with a `task`**: 6 of 919 such jobs in run 1, and 1
   of 176 in run 2. It must arrive as or after the job closes. For a closed job, `reducer/refusals.py` asked only
   whether the shard was counted. The worker's report was still the one that counted. Fixed by `a2c4a30`. In run 3,
   all 546 such reports were refused as `not_assigned`. Few met a closed job, so 180 more were sent to final,
   incomplete and cancelled jobs, through every node, before and after the faults. All were refused.
3. **Every node can say that it waits for "a quorum of the ledger" while the ledger has one**, for 4 to 6 s after an
   election. `/healthz` and the listing answer 503, and a reducer that has just restarted does not vote. Seen at
   `52e31c7`:
   - Twice in ten one-way cuts of one node, each about 2 s after another node had come back. Once, jobs were accepted
     and reports saved throughout. The other time, saving stopped for 2.5 s. The promised pause is under a second.
   - After one power loss of two nodes. The ledger answered after 3.8 s, but nothing was accepted for 10 s.

   The quorum itself was not lost. Run 3 asked each node for an unknown job ten times a second, which takes a
   transaction. Under one node's fault, the longest time with no answer from any node was 0.8 s. But a reducer judges
   the ledger by its rescan, which is a range read, as the listing is. The likely cause is that etcd 3.4.16 can drop
   a read's request to the leader in an election, and then holds all range reads until it times out. **That is
   inferred:** on loopback, 12 pauses of the leader and 10 kills of two nodes did not reproduce it.

Times in run 1, on nearly saturated machines whose speed varies by up to a factor of 2:

- Saving stopped for 7 to 13 s when two or all nodes lost power, which includes their time off and, in one case,
  a 9 s partition. No fault of one node alone stopped it for 2.5 s.
- An empty disk took 35 s to become healthy, mostly to copy the reports of some 7,000 closed jobs. A second bad disk
  must wait that long, and the wait should grow with the archive.
- `cluster replace` took 70 s, and `cluster drain` 105 s. In run 3, `cluster replace` took 48 s.

## What went wrong in the check, and what it leaves out

- Run 2 meant to tear two logs by cutting a third off their files. The files are preallocated, so it very likely
  cut only padding, and no node logged damage. Those count as kills above. Run 3 cut the last third of the written
  bytes, over 500 kB, off both of one node's newest log files. The node caught up. That is the only torn log tried,
  beyond what power loss does.
- One old disk in run 1 was skipped, and is not counted: the empty disk before it had not caught up.
- The checker crashed on two forged records that lacked fields. It now reports those.
- Not covered: `recover`, `accept-loss`, backups, five ledger members, the `Reporter`'s spool, memory under
  overload, and stalled clients. The bound is tried with 15 changes a job, which is no search.

## Runs 4 to 6, after the fix of the stall

A third person, who wrote none of the fixes, made these with the same rules. **All 24 held in each run, all 28
forgeries were caught, and the stall of finding 3 did not return.** Its first fix had a bug, which is finding 4.

| | Run 4 | Run 5 | Run 6 |
|---|---|---|---|
| Commit | `7756643` | `1f8e1fd` | `1f8e1fd` |
| Three nodes, on | network namespaces, 8 cores | the same | virtual machines, 2 cores each |
| Faults, and their time | 42 in 280 s | 42 in 281 s | 25 in 210 s |
| Calls | 134,040 | 135,246 | 144,018 |
| Reports sent; saved | 482,445; 352,390 | 438,338; 292,200 | 655,500; 476,217 |
| Jobs closed | 2,370 | 2,419 | 3,177 |
| Power loss of one, two, all nodes | none | none | 3, 3, 1 |
| Kills of one, two, all; of a reducer or etcd | 6, 2, 2; 4 | the same | 1, 0, 0; 0 |
| Pauses of one node or process, of two, of all | 6, 2, 1 | the same | 1, 0, 0 |
| Partitions; one-way ones | 5; 10 | the same | 2; 11 |
| Back with an empty disk; an old one; torn logs | 2; 2; 0 | the same | 1; 1; 1 |

- **On one machine,** 34 faults of each run hit one node, mostly the ledger's leader. The other two, each asked ten
  times a second, always answered `/healthz` with 200. Saving stopped for 0.8 s at most.
- **On separate machines,** the one-way cuts mostly came a few seconds after another fault, as in run 3. Under one
  node's fault, only that node said that it lacked a quorum, and saving never stopped for 1 s. After a power loss of
  two, new jobs were accepted again in 3.6 to 5.6 s, time off included. Twice no job was accepted for over 2 s: the
  load's submissions were all waiting on the node that was cut off or paused.
- **This is evidence, not proof.** The stall was never reproduced on one machine, and run 3 met it in only 2 of 10
  one-way cuts. At that rate, 11 clean ones would happen by chance about one time in twelve.

**Finding 4: after `4869b81`, a scan of the ledger could miss an acknowledged write.** If the leader died between the
scan's fence and its range read, a lagging follower could answer. A listing or a backup could then omit jobs. Run 3's
author saw this by reading, and run 4 did not show it. With that timing forced on real etcd, the scan missed the key
in 4 of 4 tries, against 0 of 4 at `52e31c7`. Fixed by `c73ac25`: all 4 tries were then refused as unavailable.

Not repeated: skewed clocks, slow or full disks, lossy links, and replacing a node. Nothing after `1f8e1fd` is covered.

## Runs 7 to 10: crowds of jobs, the folded listing, and an upgrade

A fourth person, who wrote none of the product, compared the rules with the documents again. Four promises had none:

| Promise | New rule |
|---|---|
| A report for a job that does not exist is refused | `unknown_jobs_are_refused` |
| Paging gives every job once, newest first, during faults too | `listing_is_whole` |
| A backup has every closed job, and names what it leaves out | `backup_is_whole`; and a restored cluster must give the same bytes |
| A node is healthy only once it has copied the closed jobs | `healthy_means_copied` |

The old load sent one job's reports in each batch, so it barely reached the counting of votes by sets. `crowd.py` opens
300 jobs at a time in each of three processes, mixes their reports with resends, invalid ones and late ones, cancels
some meanwhile, and closes the rest at once. Runs 9 and 10 add jobs that get reports many times a second while
short of coverage, which is when a table votes under a lease. Each bad disk's node is killed part of the way through
its copy, and then one of its reducers. An upgrade starts at `869aa40`, and its clients stay there.

Three nodes ran in network namespaces. Two runs at a time shared ten cores with their load.

| | Run 7 | Run 8, upgrade | Run 9 | Run 10, upgrade |
|---|---|---|---|---|
| Commit | `b59f6bb` | `b59f6bb` | `7e7b408` | `7e7b408` |
| Faults, and their time | 33 in 266 s | 22 in 174 s | 33 in 575 s | 22 in 292 s |
| Empty disks; old ones; interruptions of their copies | 3; 3; 12 | 1; 1; 4 | 3; 3; 12 | 1; 1; 4 |
| Reports sent; saved | 1,263,994; 913,896 | 880,307; 678,604 | 2,753,634; 2,059,255 | 1,634,784; 1,257,691 |
| Jobs closed | 23,507 | 18,556 | 47,131 | 27,751 |
| Walks of the listing; backups | 53; 12 | 43; 10 | 48; 14 | 42; 12 |
| Rules that held, of 28 | 28 | 28 | 28 | 28 |

The other faults were kills and pauses of one, two or all nodes, of a reducer or of etcd, cuts of both ways, one way and
one link, and packet loss. Under one node's fault, saving stopped for 0.5 s at most. The ledgers of runs 7 and 8 ended
with over 250 pages each. The doctor's 35 forgeries were all caught on runs 7, 9 and 10.

- **`healthy_means_copied` is not shown to find the bug that `3a22732` fixed.** It catches a forged record. But two
  controls on `869aa40` alone, with 2,544 and 5,160 jobs on the wiped disk, passed. Why is not known.
- The controls shared the cores with runs 9 and 10, which is part of why those took twice as long.
- A gap of 4.8 s in saving seemed to fall in a one-way cut of run 9. It belonged to the next fault, a kill of all nodes.
- Not covered: power loss, separate machines, skewed clocks, full disks, and more than three nodes.

## Runs 11 and 12, on `a5e93e3`

A fifth person, who wrote neither the product nor the check, repeated runs 9 and 10 with the same rules, load and seed,
once each. **All 28 rules held in both, and all 35 forgeries were caught.**

| | Run 11 | Run 12, upgrade |
|---|---|---|
| Faults, and their time | 33 in 588 s | 22 in 449 s |
| Empty disks; old ones; interruptions of their copies | 3; 3; 12 | 1; 1; 4 |
| Calls | 874,172 | 728,866 |
| Reports sent; saved | 2,682,363; 1,972,217 | 2,087,043; 1,680,307 |
| Jobs closed, and restored into a new cluster | 45,711 | 38,824 |
| Walks of the listing; backups | 51; 16 | 43; 13 |
| Longest stop in saving: one node's fault; two or all | 0.4 s; 5.3 s | 0.5 s; 4.6 s |

The count of faults includes the kills to copy a disk, three and one, and run 12's three upgrades. Both runs shared ten
cores with each other and with the trials below.

### One promise broke outside the runs, in two ways

The next disk may go once `/healthz` answers 200. At `a5e93e3`, a node can answer so without every copy. The runs have
no skewed clock, no damaged archive and no restore under faults, so `healthy_means_copied` could not see it. No trial
gave a wrong answer or lost data, since the other two nodes had the copies.

**Finding 5: an old disk is called well too early if the jobs that it lacks are not the newest by date.** A start's
repair stops at the first whole page of 1,000 closed jobs. Their order is that of `closed_ms`, not that in which the
ledger got them. `869aa40` has the same stop.

| Between copying the disk and putting it back | Lacking when first well | Whole after |
|---|---|---|
| 300 older jobs are restored beside 1,200, on real nodes | 300 | 1.4 s |
| 150 jobs close after 2,200, with one clock 10 min slow, in the seeded simulation | 50 | 1.3 s |
| The same, with no skew | 0 | |

In a scratch copy whose first repair never stops early, none was lacking. What that costs a start was not measured.

**Finding 6: a node stays well while it rebuilds a damaged archive.** One old page of an archive of 3,000 jobs was
zeroed while its node was down. The first read of that page set the whole file aside. `/healthz` then answered 200
throughout the 0.9 s in which the archive went from 1 job to 3,000. `on_damage` only asks for a thorough repair.

### Three changes that followed a failure or a review

- **Asking afresh before the first fold (`a33f47a`) is a true fix.** Permission used to be kept from any moment at which
  all nodes were up, so the test failed if the leader asked before the test killed a node. With a wait of 4 s first,
  and that node not leading, the unchanged test failed 2 of 2 times before the fix, and passed 2 of 2 after it. The
  output of the original failure was not seen.
- **The backup test that empties `indexes` (`a567bb7`) is stricter on restoring.** It fails on the earlier restore, which
  lists no job. But no test now reads what a new backup writes to that table. It orders a restore, and 0.1.0 needs it.
- **The gap marker (`a567bb7`) did not stall archiving.** Archiving waits only until the first repair ends, well or not,
  or finds a gap. With the list of closed jobs unreadable for 20 s, an empty disk archived new jobs, stayed unwell,
  and then caught up. One weak spot: if the marker cannot be written but the archive can, the copy goes on unmarked,
  so a restart in the middle of it could end it early. That restart was not tried.

### Promises with no rule

- Latency, throughput, and a pause of under a second. Stops in saving are only measured.
- That a result's reports are on two disks before anyone sees it, and that a stale node does not vote. Only their
  effects are checked. Nor does a rule limit how late a deadline or a close may be.
- That pooling gives the results of 0.1.0: the figures are compared with the same release's `pool`, to 1e-9. Also the
  intervals, `stderr`, `suspect_workers`, `failures`, and the flags `outlying`, `downweighted` and `undecided`.
- That the first fold waits for every node. Clients would only see it as a broken listing.
- Expiry of reports, the `Reporter`'s spool, limits on input, TLS between nodes, a restore into a cluster that has
  jobs, and waiting for an operator after two bad disks.

These have rules, but no run since `1f8e1fd` has staged them: power loss, torn logs, skewed clocks, full or slow disks,
changes of nodes, and more than three nodes.

## Runs 13 and 14, on `e5eda44`

That commit answers findings 5 and 6. A sixth person, who wrote neither the product nor the check, repeated runs 11 and
12 with the same rules, load and seed, once each. **All 28 rules held in both, and all 35 forgeries were caught.**

| | Run 13 | Run 14, upgrade |
|---|---|---|
| Faults, and their time | 33 in 207 s | 22 in 124 s |
| Empty disks; old ones; interruptions of their copies | 3; 3; 12 | 1; 1; 4 |
| Calls | 417,269 | 317,471 |
| Reports sent; saved | 1,318,700; 973,393 | 879,889; 698,022 |
| Jobs closed, and restored into a new cluster | 20,050 | 15,420 |
| Walks of the listing; backups | 51; 10 | 41; 8 |
| Longest stop in saving: one node's fault; two or all | 0.3 s; 3.5 s | 0.2 s; 2.3 s |

Faults are counted as before. The runs shared twenty cores with each other and with the trials below. They were shorter
than runs 11 and 12, so they closed under half as many jobs.

### Findings 5 and 6 are fixed

| Trial | Before | At `e5eda44` |
|---|---|---|
| An old disk, after older jobs are restored | well while lacking 300 | lacks none when first well |
| An old disk, with one clock 10 min slow | well while lacking 50 | lacks none when first well |
| A client's read finds a damaged archive | 200 throughout the rebuilding | 503 for 0.6 s, until it holds all 3,000 |
| The archive is lost again in mid-repair, in the seeded simulation | not tried | lacks none when first well |

As first written, the third trial showed nothing this time: it reads a fixed job, and saw no rebuilding. It now reads a
job that is on the zeroed page, and checks that the file was set aside. In that form it still fails on `83233f7`.

### Finding 7: a node stays well with no archive, if a backup finds the damage

A backup reads archives through the node's supervisor, which opens the file for itself. It sets a damaged file aside,
and does not tell the reducer. The reducer goes on reading the renamed file, and notices only when it next writes.

On real nodes, one old page of an archive of 3,000 jobs was zeroed, and then `clippool cluster backup` ran. **The node
had no `archive.db`, and `/healthz` answered 200 for all 30 s that the idle cluster was watched.** It turned to 503 about
1 s after the next job closed, and was whole 0.5 s later. No answer was wrong and no data was lost. The gap is older than
`e5eda44`. A restore writes by the same path, which was not tried.

Until something reads it, a damaged page also leaves the node well. `docs/promises.md` says so.

### Whether a start can fail to end

Every node became well in the runs. One wait is now wider. If a kept job's reports are lost everywhere and any node is
down, a starting reducer waits for that node, however old the job. In the seeded simulation with four nodes, it was
still waiting after 120 s, and was well within 5 s of the node's return. With no lost job, it did not wait for the return.
That is the safe side, since the absent node may have the copy.

From reading only: one failed ledger call sends the walk back to the newest job, and it repeats after 0.1 s while a copy
is out of reach. So a ledger that fails more often than one walk takes would keep a node unwell. A start with millions of
kept jobs was not timed.

### The tests are as strict about what users are promised

The removed test and two assertions were about the marker alone. The assertions that a reducer has every copy when it is
first well remain, with and without a restart. Each of these changes was then made in a scratch copy, and the 11 tests of
`test_keeper.py` and `test_archive.py` were run:

| Change | Tests that fail |
|---|---|
| A start may stop at a whole page | 4, of which 3 are older tests |
| A lost archive only asks for a thorough repair | 1 |
| A repair counts although the archive was lost during it | none |
| A quick repair ignores where an unfinished one had reached | none |

The last two guards have no test there. Nor does the new test pass through `server/main.py`, which connects damage to
`lose_archive`: it calls that method itself.

## Runs 15 and 16, on `2d53f7b`

That commit answers finding 7. A checker who wrote neither the product nor the check repeated runs 13 and 14 with the same
rules, load and seed, once each. **All 28 rules held in both, and all 35 forgeries were caught.**

| | Run 15 | Run 16, upgrade |
|---|---|---|
| Faults, counted as before, and their time | 33 in 262 s | 22 in 170 s |
| Empty disks; old ones; interruptions of their copies | 3; 3; 12 | 1; 1; 4 |
| Calls | 491,493 | 384,070 |
| Reports sent; saved | 1,453,786; 1,127,074 | 1,151,499; 882,518 |
| Jobs closed, and restored into a new cluster | 23,881 | 19,420 |
| Walks of the listing; backups | 52; 11 | 44; 9 |
| Longest stop in saving: one node's fault; two or all | 0.3 s; 3.7 s | 0.2 s; 0.5 s |

The runs shared sixteen cores with each other and with the trials below. They damage no archive page, so only the trials
test the change. Each trial zeroes one old page of one node's archive of 3,000 jobs, on real nodes.

**Finding 7 is fixed.** A backup leaves the file in place, and equals one made before the damage. The node stays well
with its bad page, which is the late finding of rot that `docs/promises.md` describes. When a client's read finds the page,
the node is still unwell until it holds all 3,000 again, which took 1.1 s. The commit's new test fails on its parent.

### Finding 8: a restore that meets a damaged page now fails every time

A restore writes through the supervisor, which no longer sets the file aside and still does not tell the reducer.

| Restore of the same 3,000 jobs | On the parent, `630ab5c` | On `2d53f7b` |
|---|---|---|
| First try | fails, and sets the file aside | fails |
| Second and third | succeed | **fail** |
| After a restart of the node | succeeds | **fails** |
| After every job's reports are read through that node | succeeds | succeeds |

It exits with 1 and `n1 did not answer: 0 bytes read on a total of 4 expected bytes`, while the node is well. Only the
node's log names the damaged file. No data was lost, and all 3,000 reads answered 200. But a restore is the runbook's remedy for
lost reports, and it stops at that page. Having the supervisor tell the reducer of damage should mend this, and would let a
backup start a repair too. That was not tried.

## Runs 17 and 18, on `ab925e1`

That commit answers finding 8. Another checker, who wrote neither the product nor the check, repeated runs 15 and 16 with the
same rules, load and seed, once each. **All 28 rules held in both, and all 35 forgeries were caught.**

| | Run 17 | Run 18, upgrade |
|---|---|---|
| Faults, counted as before, and their time | 33 in 244 s | 22 in 135 s |
| Interruptions of the copies to bad disks | 12 | 4 |
| Calls | 473,078 | 329,368 |
| Reports sent; saved | 1,512,665; 1,101,225 | 918,369; 730,176 |
| Jobs closed, and restored into a new cluster | 22,787 | 16,046 |
| Walks of the listing; backups | 50; 12 | 41; 8 |
| Longest stop in saving: one node's fault; two or all | 0.3 s; 5.7 s | 0.3 s; 0.3 s |

The runs shared twenty cores with each other and with the trials below. They damage no archive page, so only the trials
test the fix. Stops are measured within each fault's own time, so one that spans the start of a fault is missed. That may be why
run 18's kill of all nodes shows only 0.3 s.

### Finding 8 is fixed, but the node is called well for up to 5 s after it loses its archive

The trials are the same as before. A backup leaves the damaged file in place. A client's read makes the node unwell until it
holds all 3,000 jobs again, which took 0.7 s.

**A restore no longer fails every time.** The first try sets the file aside and fails. The second and third succeed, as does
one after a restart. With no second try, the idle node rebuilds its archive by itself. Every read of the 3,000 answered 200.

- The first try still exits with `n1 did not answer: 0 bytes read on a total of 4 expected bytes`. That names neither the
  cause nor the remedy, which is to run it again.
- **Finding 9: `/healthz` answers 200 from when the restore sets the file aside until the reducer next uses it.** In six trials
  that took 0.2, 1.0, 1.1, 2.2, 3.0 and 4.2 s, in which the node lacked most or all of its copies. It was then unwell for 0.5 to
  1.1 s, until it was whole. By the source, an idle reducer uses its archive every 5 s, which bounds the gap. The other two nodes
  had the copies, and nothing was lost. But the next disk may go once `/healthz` answers 200, and for those seconds that is not
  safe. Having the supervisor tell the reducer should close the gap. That was not tried.

## After run 18: one process owns an archive

Findings 7, 8 and 9 had one cause: the supervisor opened a file that its reducer also had open. Each fix had added a case.
The supervisor now passes a backup's reads and a restore's writes to the reducer, over the socket that is its standard
input. The call that finds damage makes the node unwell, sets the file aside and goes on with an empty one, so a restore
succeeds at the first try. `tests/node/test_backup.py` fails on `92b7d8c` with the error quoted above.

| Option | For | Against |
|---|---|---|
| The supervisor tells the reducer of damage | Few lines | Two processes still share the file, and the news comes after the loss |
| New messages between reducers | A channel that exists | A reducer of 0.2.0 ends on a message that it does not know |
| **A channel from the supervisor** | Nothing changes between machines | A backup cannot read a node while one of its reducers is down, and turns to the next after 20 s |

Only the last was built. With one, two and three nodes upgraded from 0.2.0, and with one rolled back, both releases'
commands backed up and restored every job. The two guards that had no test after run 14 now have one each, which fails
without it. The fix's author made these checks: the independent one has not been repeated.

## Runs 19 to 22, on `814d08e` (0.3.0)

A checker who wrote none of the product compared the rules with the documents again, and made each run once. **All 29 rules
held in each.** Every forgery was caught: 35 in runs 19 and 20, which were checked again once the 29th rule was written, and 36 after.

| Uncovered promise | Now |
|---|---|
| `interval_with_missing` holds whatever the missing shards scored | The rule `interval_allows_for_missing` |
| A replica that missed a job gets its copy | A run ends by noting every archive, before reads can fill it |
| A node can go back to 0.2.0 | `local.py --and-back`, and a trial |
| Damaged archives, removing a dead node, `accept-loss` | `trials.py`; archives are also damaged under load |

| | Run 19 | Run 20, upgrade | Run 21, there and back | Run 22, separate machines |
|---|---|---|---|---|
| Faults, counted as before | 33 | 22 | 21 | 26 |
| Calls | 643,503 | 378,455 | 649,232 | 1,143,370 |
| Reports sent; saved | 1,996,285; 1,484,608 | 1,102,563; 868,368 | 1,783,686; 1,491,357 | 2,979,128; 2,170,583 |
| Jobs closed | 32,452 | 19,207 | 32,781 | 45,082 |
| Walks of the listing; backups | 50; 8 | 40; 7 | 67; 8 | 65; none |

Runs 19 to 21 shared twelve cores with each other and with the trials, so their stops in saving were not measured. Each was
restored into a new cluster. One more backup, in run 20, met the kill of all nodes: it gave an error and left no file.
Run 21 upgraded each node, deleted two nodes' archives in turn, zeroed a page in all six archives, rolled each node back among
nine faults, and upgraded again.

Run 22 had five nodes of three cores, with a ledger of three, under load for nine minutes.

| Fault | Count |
|---|---|
| Power loss of one node; of all | 7; 2 |
| Of those, back with an empty disk; an old one | 1; 1 |
| Pauses of one node; of all; kills of a reducer | 2; 1; 1 |
| Partitions; one-way ones | 3; 4 |
| Clocks off by +5 and -10 min, for the rest of the run | 2 |
| A disk at 20 operations a second; a lossy link | 1; 1 |
| Ledger members destroyed: one removed in 30 s, and then one replaced in 66 s | 2 |

Saving stopped for 7.7 s (and 1.9 s more) and 10.1 s when all lost power, time off included, and for 4.1 s in the pause of all.
No other fault stopped it for 1 s. When `remove` and `replace` returned, each of the 23,867 and 28,439 jobs that had closed before
them was in three archives or more. `backup_is_whole` and `healthy_means_copied` had nothing to test in this run.

### Trials

All ten held, on 1,500 jobs. With damage never reported to the reducer, the two that were tried both broke, as they should.

- With bad pages on one, two or all nodes, backups and restores succeeded at the first try, and lost no job that had a good copy.
  With the same page bad everywhere, only its 19 jobs were lost. The backup named them, and a restore brought them back.
- No node answered 200 with a new archive that lacked copies. An idle node took up to 2 s to notice a deleted one.
- A dead node's stand-in had every copy when `remove` returned. With the last copies on the dead node, `remove` waited for
  `accept-loss`. When a node that had been given up came back, its copies were taken after all.
- Nodes went back to 0.2.0 after a file had been set aside and a node given up. Each release restored the other's backup.

All ten held again on `ca85db5`, where a deleted archive was noticed within 2.6 s, and the backup of finding 11 took 13 s.

### Findings

10. **A reducer asked for lost reports again every 10 s, and logged an error for each job.** With 1,500 such jobs, an idle
    node wrote 9,000 lines a minute, where 0.2.0 wrote none. `ca85db5` answers this.
11. **A backup waited 10 s for each 200 jobs that included a lost one**, as in 0.2.0. With 19 lost of 1,500, it took 53 s and
    not 2 s. `3c03fbc` answers this.
12. **A replica that misses a whole job can still go without its copy.** Near the end of run 22, 4 of 38,404 jobs were in only
    two archives, 30 s after the other nodes had caught up. All four closed during a partition, on the side of the slow clock.
    The repair that runs every 10 s stops at the first whole page of closed jobs, which are ordered by their closers' wall clocks.
    On virtual time, with pages of 4, the copy was still lacking after 120 s both when the closer's clock was slow and when two
    pages of jobs closed first. With neither, it was fetched. Which of the two run 22 met is not known. By the source, the hourly
    repair or a read of the reports ends it. Promise 2 asks for two disks, and holds.

Not covered: `recover`, five ledger members, a full disk, torn logs, expiry, the `Reporter`'s spool, and speed.

## Runs 23 to 26, after the last fixes of 0.3.0

Two more checkers, who wrote none of the product, each repeated runs 19 and 20 once. **Every rule held, and every forgery was caught.**

| | Run 23 | Run 24, upgrade | Run 25 | Run 26, upgrade |
|---|---|---|---|---|
| Commit | `ca85db5` | `ca85db5` | `1356483` | `1356483` |
| Faults, counted as before | 33 | 22 | 33 | 22 |
| Calls | 635,368 | 435,481 | 852,078 | 686,203 |
| Reports sent; saved | 1,951,133; 1,473,689 | 1,322,318; 1,042,507 | 2,684,192; 1,959,190 | 2,004,544; 1,541,236 |
| Jobs closed, and restored into a new cluster | 32,670 | 22,273 | 44,418 | 36,326 |
| Walks of the listing; backups | 48; 8 | 43; 8 | 48; 7 | 44; 8 |
| Rules; forgeries | 28; 35 | 28; 35 | 29; 36 | 29; 36 |

Runs 25 and 26 shared twelve cores with each other and with the ten trials, which all held. While the trials ran, a restarted
node took up to about a minute to be well, and a backup up to four. The nodes under faults logged no error. One logged a warning
with a traceback from uvloop, for a write to a TLS connection that had closed.

### Findings

For 13 and 14, the archives of an idle cluster with 600 jobs gave I/O errors for 12 to 15 s, and then read well again.

13. **A node took peers that could not read their archives to have no copy.** With its own archive deleted meanwhile, it answered 200
    with 0 of 600 copies. On `814d08e` it had them all within 10 s of the errors' end, but on `ca85db5` still none after 60 s.
    Fixed by `1216c64`: in one run by each checker, it answered 503 during the errors, and had all 600 within 10 s.
14. **A backup made the same mistake after `3c03fbc`,** and left out the reports of all 600 jobs, against 200 on `814d08e`. After
    `1216c64` it is 200 again: the first group, whose wait of 10 s the errors outlast. The backup names them, and exits with 1.
15. **A sound restore logs errors that "no reducer has the reports" of some jobs:** 32, 113, 18 and 220 lines in these runs, and
    some on `814d08e` too. By the source, it writes results before their reports, and a repair can look in between.
    A reducer now waits 5 s, and logs only what has still not come. Writing the reports first was the other option, but it could
    replace the copies of a different job with the same id.

`1216c64` also answers finding 12. These runs have no skewed clock, so they do not show that it does.

## Runs 27 to 30, on `2e7693e`: what no run had covered

A checker who wrote none of the product made each run once, on separate machines of two cores. **All 29 rules held in each.**
All 36 forgeries were caught in runs 27 to 29, and were not tried on run 30. No backup or disk was noted in these records, so
`backup_is_whole` and `healthy_means_copied` tested nothing. `copies.py` timed each job's third copy instead.

| | Run 27 | Run 28 | Run 29 | Run 30 |
|---|---|---|---|---|
| Nodes, all of them ledger members | 5 | 5 | 3 | 3, and a spare |
| Slow clocks | 10 and 5 min | the same | 10 min | |
| Faults | 5 partitions, a pause | 7 power losses, a full disk, a partition | 6 power losses, 2 full disks, a partition | 2 machines destroyed |
| Calls | 580,413 | 524,918 | 403,068 | 204,040 |
| Reports saved | 1,104,625 | 999,115 | 1,192,804 | 377,613 |
| Jobs closed | 17,927 | 18,498 | 20,434 | 2,230 |

- **Five members** lost power by one, two, three and all. Once all came back with two ledger disks empty, and were well in 8 s.
- **Logs** of both kinds were torn on one node and on all, cut short by 20 to 60 KB, and given a hole, each after a power loss.
  The node was well within 9 s of its start.
- **A full disk**, once through a power loss, needed no restart: the node was well within 8 s of the space's return. Ten jobs that
  closed in the second before a disk filled got their third copy only then.
- **The spool** held through 1,200 kills of workers in 60 jobs, during run 29. Each of the 4,919,879 reports whose call had returned
  counted once, under its first worker's name. Of those, about a million counted only after a job's last kill.
- **Expiry** at 30 s: all three nodes turned to 410 at 30.2 s, the archives emptied, and 300 results kept their bytes. An older open job
  kept its reports. An empty disk then became well with no error, and a backup exited with 0.
- **Finding 15 is fixed.** A restore of 20,494 jobs logged no error, against 178 on `c4f9baa`. With every archive then deleted, each
  node logged its first loss after 10.4 to 10.6 s, and within 30 s had named all 19,840 jobs that had reports, once each. A second
  restore brought the same bytes back. With one disk at 20 operations a second, a restore logged none in the 200 s before it was stopped.

### Findings

16. **After `recover --without n3`, n3 cannot be removed, and the jobs that were open never close.** In run 30, n2 came back empty
    and n3 stayed gone. `recover` took 8 s and new jobs ran, but `replace` waited "for 28 open jobs to move off n3", and n2 answered 503,
    waiting for n3. `accept-loss` exited with 0 and changed nothing. The runbook's restart of each node made n1 answer 503 too.
    By the source, a restarted replica gives up on n3 only once it has left the membership, it leaves only once its jobs have moved,
    and they move only while both other replicas vote. **It also happens when n2 only restarts, with its disk intact.** Starting n3 on an
    empty disk at its old address ended the wait in 10 s, after `accept-loss`, and the 20,434 earlier jobs read as before. The trials
    `one_node_is_gone_and_another_restarts` and `two_nodes_are_gone` both fail on it.
17. **Finding 12 remains when a node is cut off from only some others.** `1216c64` starts a whole repair only in a reducer that lost
    the ledger or every other node. After a cut from all, one way or both, a split of two from three, or a pause, every job was in three
    archives within 30 s. After 20 s cut off from just the two slow nodes, it was not so for 7 jobs in run 27, which waited 32 to 128 s, nor for 19 in run 28,
    which had 1 to 119 reports each and still had two copies 100 s later, when the final reads began. In run 29, two jobs with no reports
    lacked a copy for over 5 min. On `c4f9baa`, beside run 27 and under its faults, 20 were late, two of them after the split. Promise 2
    asks for two disks, and holds.
18. **`/healthz` can answer 200 while a full disk keeps the ledger member down.** In run 28 the member ended on a failed write, and the
    log said "needs 160 MiB free" for 33 s, in which every answer was 200. By the source, the reason reaches `/healthz` through a file on
    that disk. An operator who trusts it could stop one member too many. It was seen once: in run 29 the reducer's own writes
    failed, and gave 503. Killing the member of an idle node with a full disk does not show it, since it starts again at once.

Not covered: a spool after a power loss or on a full disk, expiry under skewed clocks, `recover` with five members, and speed.

[Vacant slots](06-giving-up-a-node.md) answer finding 16. For 17, a reducer checks all its copies when a peer returns from over 2 s
of silence without having restarted. For 18, the file is kept under another name and renamed, so it appears even if it cannot be written.

## Runs 31 and 32, on `adc806b`: giving up a node

A checker who wrote none of the product repeated runs 25 and 26 once, beside the trials, on 14 cores. **All 29 rules held in both,
all 36 forgeries were caught, and all 12 trials held,** including the two that failed on finding 16. No node in the two runs logged an error.

| | Run 31 | Run 32, upgrade from 0.2.0 |
|---|---|---|
| Faults, counted as before | 33 | 22 |
| Calls | 567,314 | 452,245 |
| Reports sent; saved | 1,775,849; 1,271,083 | 1,309,995; 1,038,596 |
| Jobs closed, and restored into a new cluster | 27,442 | 22,963 |
| Walks of the listing; backups | 57; 9 | 47; 8 |

Neither run gives up a node. So a variant of the seeded simulation ran `accept-loss` on a draining node that was only cut off, while a
machine lost power, and then took it back. Of 2,154 schedules, at least 763 had that fault. None was stuck, and one failed: finding 19.

### Findings

Findings 20 to 22 were each staged once on real nodes. Each ended with every saved report counted.

19. **`accept-loss` also accepts later losses, for every job that is open.** In the failed schedule it was run for a node that held no
    replica of the job. Ten seconds later two of that job's disks were emptied, and it went on without four saved reports and
    without waiting. Without the acceptance, the same schedule waits for an operator. Two disks at once are beyond the assumptions, but
    the promises say that the cluster then waits. 0.2.0 has the same rule. It matters more now that the command is the way to remove a dead node.
20. **An interrupted `recover` cannot be repeated.** Ended just before it makes slots vacant, it leaves the ledger running, and a second
    call is refused: "the ledger has a leader". The restarted node waits for the dead one. Adding a node, `remove`, `accept-loss` and `remove` again end that.
21. **A job accepted after `recover` waits for the dead node if another replica restarts,** and the runbook may ask for such restarts. The
    design expects this. But until the dead node is draining, the wait names no remedy and `accept-loss` exits with 0 and does not end it. On
    three nodes, a drain is refused until a fourth is added. The steps of finding 20 end it.
22. **"Bring one back" does not end the wait once the slot is vacant.** With n2 emptied, n3 returned intact after `recover --without n3`. Both
    still gave that advice 25 s later. `accept-loss` ended it.

Not covered: power loss and separate machines, `recover` with five members, and open jobs on a given-up node under mixed releases. By the
source, 0.2.0 waits for such a node as before.

## Runs 33 to 37, on `adc806b`: findings 16 to 18 again

Another checker made each run once, on separate machines of two cores. **All 29 rules held, and all 36 forgeries were caught, in
each.** No backup or disk was noted, so `backup_is_whole` and `healthy_means_copied` tested nothing.

| Run | Faults | Calls | Reports saved | Jobs closed | Outcome |
|---|---|---|---|---|---|
| 33 | A machine destroyed, and the ledger's leader power-cycled | 130,304 | 372,996 | 4,942 | `recover` and `replace` were enough |
| 34 | The same on four nodes, during a cut | 148,949 | 375,758 | 5,572 | `recover` and `remove` were enough |
| 35 | The leader destroyed, with a power cycle before `recover` and one after | 155,431 | 342,027 | 5,075 | 50 jobs waited for `accept-loss`, as in finding 21, and lost nothing |
| 36 | Five nodes, two slow clocks, partial cuts, two leaders lost | 531,934 | 1,154,388 | 16,899 | Every job had three copies within 3 s of a partial cut's end |
| 37 | Each of three disks filled until its member died | 412,576 | 1,234,073 | 18,256 | All 666 answers of `/healthz` meanwhile were 503 |

`copies.py` failed run 37: 40 jobs that closed just before a disk filled got their third copy only when it had room again, 46 to 75 s
later. It gave no verdict on run 34, since one node's record was lost. In run 37 the reason for waiting could always be written, so
only a test has run the fix for an unwritable one.

Findings 19 to 22 were answered afterwards: see [giving up a node](06-giving-up-a-node.md).

## Findings 19 to 22 again, on `69bf51e`

A checker who wrote none of the product staged each case once on real local nodes, and compared each result with the reports saved.
**Findings 20 to 22 are answered. Finding 19 is answered only on three nodes: see finding 23.**

| Finding | Steps | Outcome |
|---|---|---|
| 19 | `accept-loss`, then two of three disks emptied | Both nodes waited for a second `accept-loss` |
| 20 | `recover` ended just before it makes slots vacant, then repeated | The wait named the command, which ended it |
| 21 | `recover --without n3`, new jobs and a restart of n2; then the same with n1 | Each wait named `recover`, which ended it |
| 22 | n2 emptied, `recover --without n3`, and n3 back intact | The wait asks for `accept-loss` after the return, and that ended it |
| | `recover --without n3` twice, with the ledger running and dead n3 seated; n3 back with its disk | n3 rejoined the ledger, and jobs closed with n1 killed |
| | That `recover`, then n2 emptied | n2 waited for `accept-loss`, and another `recover` did not end the wait |

Every saved report was counted in all six. With the ledger running, `recover` refused to run with no name, or with a live node's.

### Finding

23. **An old `accept-loss` still covers later losses when a spare takes a slot, and saved reports are lost.** On five nodes with 40 open jobs:

    1. Run `accept-loss` while all is well.
    2. Kill n3, and save ten more reports in each job.
    3. Destroy n4 and n5, start n3, and run `recover --without n4,n5`.

    After `replace_after_s`, slots moved to n1 and n2, which voted without waiting. Of the first 11 jobs closed, 3 lacked 10 of their 20
    saved reports. The trial ended at the twelfth, which rightly waited: its spare was n3, restarted since the acceptance. Without step 1,
    all three nodes waited for an operator.

    The rule compares the acceptance with the start of the spare's process, which says nothing of when the disks were lost. Two disks at once
    are beyond the assumptions, but the promises say that the cluster then waits, and the runbook that `accept-loss` does not cover later losses.

## Runs 40 and 41, on `be08066`: finding 23 again

Runs 38 and 39, on `69bf51e`, were cut short with no verdict, at about the time that the machine's disk filled. So was one of their
twelve trials, `a_dead_node_is_removed`. The other eleven held.

Another checker, who wrote none of the product, made runs 40 and 41 once, beside the trials, on 14 cores. **All 29 rules held in both,
all 36 forgeries were caught in each, and all 12 trials held.** No node in the two runs logged an error.

| | Run 40 | Run 41, upgrade from 0.2.0 |
|---|---|---|
| Seed | 40 | 41 |
| Faults, counted as before | 33 | 22 |
| Calls | 617,446 | 432,309 |
| Reports sent; saved | 1,789,268; 1,411,537 | 1,318,796; 983,191 |
| Jobs closed, and restored into a new cluster | 31,204 | 21,891 |

**Finding 23 is answered, but an old acceptance can still cover a later loss: see finding 24.** Each case ran once, on real local nodes.

| Steps | Outcome |
|---|---|
| Those of finding 23 | Of 40 jobs, 19 closed whole and 21 waited. Two more calls of `accept-loss` ended the wait, and only then did 9 close without saved reports |
| The same without the early `accept-loss` | The same figures |
| Five nodes and 30 jobs, two nodes destroyed and drained, then `accept-loss` and `remove` | `remove` asked for `accept-loss` twice more, and then ended. Every job closed whole, with its reports sent again |
| Open jobs whose slots changed under 0.2.0, loaded by `be08066`; the reverse; then mixed releases and an emptied disk | All 12 closed with every saved report, so dropping `Entry.first_revision` is compatible both ways |

Following the messages ends the wait, but it took three calls to remove two nodes, where [the design](06-giving-up-a-node.md) expects two.
By the source, a reducer with a waiting job is no spare for the next, so the jobs ask in waves.

### Finding

24. **`accept-loss` still covers a disk that is lost later, if a replica is already waiting for it.** On three nodes:

    1. Pause n1's reducer, and save ten more reports in each open job.
    2. Kill n3. Kill the reducers of n1 and n2, and empty n2's folder. n2 waits for n3, whose disk is intact.
    3. Run `accept-loss`. Only one disk is lost, no message asks for it, and n2 goes on waiting.
    4. Empty n3's reducer folder, and start n3.

    | Source | Open jobs | Outcome, with no later `accept-loss` |
    |---|---|---|
    | `be08066` | 40 | Every node was well, and all 40 closed without 10 of their 20 saved reports |
    | `be08066` | 600 | Of 60 sampled, 18 closed so, and 42 waited |
    | `be08066`, without step 3 | 600 | All 60 sampled waited |
    | `69bf51e`; 0.2.0 | 41; 42 | All closed without those reports, so the fault is not new |

    The rule takes any later loss to have changed the entry. But `Replica._on_pull` answers for an empty disk before it has claimed its
    slot, and also answers a peer whose entry is older. So n2 counts two lost disks against the entry from before the acceptance, and votes.
    Two lost disks are beyond the assumptions, but the runbook says that `accept-loss` "never covers a later loss".

    In a scratch copy, a blank replica answered only if `job.claimed and job.entry.epoch == pull.entry.epoch`. With 601 jobs, all 61 sampled
    then waited, and `accept-loss` made every node well. No test was run on that copy.

## Runs 42 and 43, on `fd2f5d8`: finding 24 again

Another checker, who wrote none of the product, made each run once, beside the trials, on 14 cores. **All 29 rules held in both, and
all 36 forgeries were caught in each. But run 42 did not finish: see finding 25.** No node in the two runs logged an error.

| | Run 42 | Run 43, upgrade from 0.2.0 |
|---|---|---|
| Seed | 1 | 1 |
| Faults, counted as before | 30 of 33 | 22 |
| Calls | 357,874 | 416,443 |
| Reports sent; saved | 1,382,032; 878,733 | 1,195,627; 944,874 |
| Jobs closed | 18,430 | 20,666 |
| Restored into a new cluster | Not run | All |

Five trials ran, and all held: `one_node_is_gone_and_another_restarts`, `two_nodes_are_gone`, `a_node_given_up_comes_back`,
`a_dead_node_has_the_last_copies` and `nodes_roll_back`. The other seven were not run.

**Finding 24 is answered.** No saved report was lost without an `accept-loss` made after the loss. Each case ran once, on real local nodes.

| Steps | With no later `accept-loss` | After it |
|---|---|---|
| Those of finding 24, with 40 jobs | All 40 waited | One call made every node well. All 40 closed, without the 10 lost reports |
| The same with 600 jobs | All 60 sampled waited | One call made every node well. All 600 closed, without the 10 lost reports |
| Those of finding 23 | 19 closed whole, and 21 waited | Two calls ended the wait, and 9 closed without saved reports, as before |
| An upgrade and a rollback with open jobs, then mixed releases and an emptied disk | All 12 closed whole | Not needed |

The fix is in the replica that answers. So, by the source, an emptied node that still runs 0.2.0 keeps the fault. That was not tried.

### Finding

25. **`local.py` can end a run early. The fault is the check's, not the product's.** `bad_disk` restarts a node, waits 0.5 s, and may then
    kill one of its reducers. On busy cores n3 had none yet, so `kill_reducer` raised `IndexError`. n3 had caught up about 8 s later.
    The load still settled and made its last reads, and the last backup was checked. Run 42 lacks its three emptied disks, the last
    look into every archive, and the restore. So only run 43 emptied a disk under load, once. Run 42 was not repeated.
    **Answered by `6ba23c8`:** see run 44.

## Runs 44 to 46, on `6ba23c8`: the whole check

Another checker, who wrote none of the product, made each run once, in turn, beside the trials, on 14 cores. **All 29 rules held in each,
all 36 forgeries were caught in each, and all 12 trials held.** The nodes logged ten errors, all in run 46: one for each
archive that it deleted or damaged.

| | Run 44 | Run 45, upgrade from 0.2.0 | Run 46, there and back |
|---|---|---|---|
| Seed | 1 | 1 | 1 |
| Faults, counted as before | 33 | 22 | 21 |
| Calls | 529,600 | 402,943 | 466,327 |
| Reports sent; saved | 1,566,459; 1,149,539 | 1,214,788; 935,742 | 1,294,404; 1,074,924 |
| Jobs closed, and restored into a new cluster | 25,259 | 19,225 | 23,007 |

**Finding 25 is answered**, and the check is [as strict as before](81-changed-tests.md#localpy-at-6ba23c8-waiting-for-a-reducer).
Run 44 had the seed of run 42, and made all its faults and the restore.

The rules were compared with the promises again, and none needed a change.

| Promise | Covered by |
|---|---|
| 1 to 5, and tokens | [The rules above](#what-is-promised-and-the-rules-for-it) |
| A kill, pause, cut or restart never costs a right answer | Every rule, under those faults |
| An old or empty disk catches up before it votes or answers | `healthy_means_copied`, `progress_holds_saved`, `never_running_again`, `same_bytes`. Votes are seen only by their effects |
| What is confirmed as saved is never lost | `saved_is_counted`, `never_lost`, `all_is_there_in_the_end`, `backup_is_whole` |

The [promises with no rule](#promises-with-no-rule) still have none, and nor has [a worker's share](../docs/guides/workers.md#sharing).
These runs staged no power loss, skewed clock, or full or slow disk.

### Findings

Both came from a review of `ea2e0eb`, outside the runs. `Fleet` is that of `tests/dispatch/fleet.py`.

26. **Since `ea2e0eb`, one dead and one slow or hung worker can hold a healthy third to its share.** On real local nodes, once:

    1. Start three workers whose function returns one number, after 2 s on two of them and 40 s on the third.
    2. Submit 12 shards.
    3. Kill one of the quick workers 0.5 s into its first shard.

    The job took 240 s, though the healthy worker could do it alone in 24 s. In virtual time, this job takes 800 s for 60 s of such work,
    and 427 s if the slow worker hangs instead:

    ```python
    Fleet(3, lambda w, *_: 40 if w == 2 else 2, dies_at={1: 0.3}, shards=30, rollouts_per_shard=1).run().now
    ```

    By the source, a worker that has sent one beat and no score keeps its vote after it is lost, and `Paces.refresh` now needs two votes with
    a score. Once the slow worker has one, it is the typical worker.

27. **The limit on a share can lift after 10 s, where the documents say a quarter of `deadline_s`.** It does if the job's only other worker
    has given no score by then, even in a larger fleet. This is older than `ea2e0eb`. Here the instant worker wins all 100 shards
    in 10.3 s. With shards of 5 s it wins its 20.

    ```python
    late = {2: 15, 3: 15, 4: 15}
    Fleet(5, lambda w, *_: 30 if w else 0, joins_at=late, rollouts_per_shard=1).run().wins[0]
    ```

## Runs 47 to 49, on `44def21`: after the last fixes

Another checker, who wrote none of the product, made each run once. Runs 47 and 48 shared 18 cores with the trials.
**All 29 rules held in each, all 36 forgeries were caught in each, and all 12 trials held. `copies.py` failed run 49: see finding 30.**
No node in the three runs logged an error.

| | Run 47 | Run 48, upgrade from 0.2.0 | Run 49, separate machines |
|---|---|---|---|
| Seed | 1 | 1 | A fixed schedule |
| Faults | 33 | 22 | 19 |
| Calls | 466,934 | 422,203 | 830,811 |
| Reports sent; saved | 1,492,467; 1,108,912 | 1,221,410; 966,816 | 3,097,760; 2,160,130 |
| Jobs closed | 21,805 | 20,635 | 46,702 |
| Restored into a new cluster | All | All | Not run |

Run 49 had three nodes of two cores, under three loads for ten minutes. At one reading they were 69 to 89% busy. No backup or disk was
noted, so `backup_is_whole` and `healthy_means_copied` tested nothing. Every job was read from all three nodes at the end.

| Fault in run 49 | Times |
|---|---|
| Power loss of one node; of all | 5; 2 |
| Partition: of one node, one way, of one link, and of each from each | 4 |
| Pause of one node; of all | 2; 1 |
| A clock off for most of the run, by +5 and by -10 min | 2 |
| A disk held to 20 operations a second for 20 s; a disk full for 22 s | 1; 1 |
| A machine destroyed, and replaced at its address with an empty disk | 1 |

One of those power losses hit the new machine while it copied. It was healthy 88 s after its first start, and by then its archives
held all 27,499 jobs closed before that start.

### Findings 26 and 27 again, and "Sharing"

**Finding 26 is answered. Finding 27 is answered only if the later workers are already known to the cluster: see finding 28.**
Each case ran once, on real local nodes, with workers of one slot whose function returns one number. Four cases first failed to start, on a
name clash in the checker's script, and were then run.

| Workers, by the time of a shard | Shards | Outcome | As [documented](../docs/guides/workers.md#sharing) |
|---|---|---|---|
| Finding 26: 2 s, 2 s and killed, 40 s | 12 | 24 s, where it took 240 s | Yes |
| The same, with the third hung | 12 | 24 s | Yes |
| Finding 27: instant, 15 s, and three more of 15 s that are busy for the first 15 s | 20 | The instant one won 4 | Yes |
| The same, with those three started 15 s late | 20 | It won 20 | No: 28 |
| Instant, and 5 s | 20 | It won 10 | Yes |
| Instant, and 15 s | 20 | It won 20, in 10.3 s | No: 28 |
| 0.1 s, and 2 s | 100 | The quick one won 95 | Yes, under 50 times |
| 0.5 s, and four of 2 s | 40 | It won 20 | Yes, under 8 times |
| 0.1 s, and four of 2 s | 40 | It won 8 | Yes |
| 0.2 s, and two hung, with a deadline of 120 s | 30 | Held to 10 until 32 s. Incomplete, without the two hung shards | Yes: over half are broken |
| Instant, and four of 30 s | 20 | The instant one won 4 | Yes |
| The same, with two of the four killed | 20 | It won 20 | No: 29 |
| Three of 30 s, with two killed | 4 | 238 s, for 120 s of work | No: 29 |

In virtual time, finding 26's job now takes 58 s, or 60 s with the hang, and finding 27's instant worker wins its 20.
The section's first paragraph was not tested.

### Findings

None breaks one of the five promises. In virtual time, 28 and 29 are the same on 0.2.0.

28. **In a fleet of two, the limit on a share still lifts after 10 s** if the other worker has given no score by then. The documents
    say that the limit is 50 times, and lifts after a quarter of `deadline_s`. They do say that it cannot help when half of the workers
    are broken, but it holds this pair if a shard takes 9 s. Here the instant worker wins all 100 shards:

    ```python
    Fleet(2, lambda w, *_: 11 if w else 0, rollouts_per_shard=1).run().wins[0]
    ```

29. **Workers that die early keep their votes, so healthy attempts are stopped as hung, and one broken worker can win the whole job.**
    On real local nodes:

    1. Start five workers whose function returns one number, at once on one of them and after 30 s on the rest.
    2. Submit 20 shards, with a deadline of 400 s.
    3. Kill two of the sound workers 0.5 s into their first shards.

    The two sound workers left were stopped every 10 to 20 s, and finished nothing. The limit lifted at 100 s. At 111 s the job was
    final, **with all 20 reports from the instant worker** and no failure listed. Only one of the three live workers was broken.
    With no broken worker, it costs time: the last row above took ten attempts for four shards.

    By the source, a dead worker goes on voting with the time it had spent at its last beat. That becomes the typical pace, and sets
    the hang limit. In virtual time the stopped attempts fail as "hung", and the instant worker wins all 100 shards:

    ```python
    Fleet(5, lambda w, *_: 30 if w else 0, dies_at={3: 0.3, 4: 0.3}, rollouts_per_shard=1).run().wins[0]
    ```

30. **On busy nodes, a job's third copy can take a minute after a fault ends.** `copies.py` allows 30 s, and called 23,080 of 45,747 jobs
    late. Each fault was excused until its repair, and the lost machine until the new one was healthy. The documents promise no such time.

    | Jobs | Late | Longest wait |
    |---|---|---|
    | Closed before the machine was lost | 22,224 | 475 s |
    | The same records, judged only up to that loss | 4,058 of 20,842 | 62 s |
    | Closed around the last power loss | 856 | 50 s |

    The first row mostly measures the lost disk: once a node restarts in the middle of a copy, `judge` forgets when the old disk got each job.
    The other two are real waits, after power losses, a cut link and pauses. Before the final reads, each node's archives held all 46,595 jobs
    that had been closed for 2 s.

    `copies.py` does not read a node's log, which may have held the reports in these two cases:

    - The longest wait for a second archive was 40 s.
    - n1 answered 200 up to 3.1 s before its archives were seen to hold 340 jobs that had closed over 30 s earlier. The other nodes never did so.

## Runs 50 and 51, on `1e88cbd`: finding 29 again

Another checker, who wrote none of the product, made each run once, on one machine. They shared 18 cores with the trials and the cases below.
**All 29 rules held in each, all 36 forgeries were caught in each, and all 12 trials held.** No node in either run logged an error.

| | Run 50 | Run 51, upgrade from 0.2.0 |
|---|---|---|
| Seed | 1 | 1 |
| Faults | 33 | 22 |
| Calls | 558,154 | 396,822 |
| Reports sent; saved | 1,847,819; 1,296,255 | 1,156,544; 887,823 |
| Jobs closed, and restored into a new cluster | 26,905 | 19,302 |

These runs staged no power loss, skewed clock, or full or slow disk, and did not look at finding 30 again.

### Findings 26 to 29 again, and the documents

**Finding 29 is answered, and 26 and 27 still are. Finding 28 is unchanged, and now documented. ["Sharing"](../docs/guides/workers.md#sharing) is
still not true as written: see findings 31 to 33.** Each case ran once, on real local nodes, with workers of one slot whose function returns
one number. One case on `44def21` first failed to start, for want of a compiled module in the checker's copy, and was then run.

| Workers, by the time of a shard | Shards | Outcome | As documented |
|---|---|---|---|
| Finding 29: instant, and four of 30 s with two killed | 20 | The instant one won 7, where it won 20. No sound attempt was stopped | Yes |
| Finding 29: three of 30 s, with two killed | 4 | 120 s, where it took 238 s | Yes |
| Finding 26: 2 s, 2 s and killed, 40 s | 12 | 24 s | Yes |
| The same, with the third hung | 12 | 24 s | Yes |
| The same, with the third at 40 s | 30 | 80 s, and 58 s on `44def21` | No time is promised: 34 |
| Finding 27: instant, 15 s, and three more of 15 s that are busy at first | 20 | The instant one won 4 | Yes |
| Finding 28: the same, with those three started 15 s late | 20 | It won 20 | Yes, now |
| Finding 28: instant, and 15 s | 20 | It won 20, in 10.3 s | Yes, now |
| Instant, and two of 30 s with one killed | 12 | It won 12, in 10.1 s | Yes: two are left |
| Instant, and 5 s | 20 | It won 10 | Yes |
| Instant, and two of 30 s | 12 | It won 4 | Yes |
| The same, and one of the two raises once | 12 | It won 12, and 4 on `44def21` | No: 31 |
| Instant, and four of 15 s that each raise once | 20 | It won 20 | No: 31 |
| Instant, and two of 5 s, with each node restarted in turn | 30 | It won 20 | No: 32 |
| 2 s, hung, and one busy with another job, with a deadline of 400 s | 30 | 160 s, for 60 s of work | No: 33 |
| 1 s, 1 s and hung, under `none` | 12 | The hung shard was retried at 20 s | Yes |

In virtual time, with a deadline of 400 s and shards of 2 s, ["Failures"](../docs/guides/workers.md#failures) held for one hung worker of three,
two of four, and a job with no finished shard. It omits one exception, which "Sharing" hints at: in a pair, the hung half is stopped at
20 shard times (41 s), not at a quarter of the deadline. Its first, fifth and last rows, and the first paragraph of "Sharing", were not tested
on their own.

### Findings

None breaks one of the five promises.

31. **Since `1e88cbd`, one failed attempt lets a broken worker win a whole job, in a fleet of three.** On real local nodes:

    1. Start three workers whose function returns one number, at once on one of them and after 30 s on the others.
    2. Make one of the sound two raise 0.5 s into its first shard, and never again.
    3. Submit 12 shards.

    The job was final at 10.3 s, **with all 12 reports from the instant worker** and no failure listed. On `44def21` each worker won 4.
    All three were live, and only one was broken. In virtual time, one shard that raises is enough. Here the instant worker wins 100,
    against 34 on `44def21` and on 0.2.0:

    ```python
    Fleet(3, lambda w, shard, _: 0 if w == 0 else None if shard == 63 else 30, rollouts_per_shard=1).run().wins[0]
    ```

    It wins 34 if a sound shard takes 5 s, or yields a score every 1.5 s. By the source, a worker that has failed has no vote until it
    finishes a shard. `Paces._voters` then sees a pair, and drops the other sound worker after 10 s. Nothing waits for the first,
    since it counts as present.

    If every sound worker fails its first attempt, the instant one wins every shard without that wait. In virtual time, 0.2.0 does that too.

32. **A job's next lead gives a broken worker a second share.** On real local nodes:

    1. Start three workers, one instant and two of 5 s, and submit 30 shards.
    2. After 12 s, kill each node in turn for 4 s, with 6 s between.

    The instant worker won 20, for a share of 10. By the source, a new lead does not know what a worker was given before. In virtual time,
    one change of lead takes it from 34 of 100 shards to 68, on 0.2.0 too. The documents do not name this limit.

33. **One hung worker holds a healthy one to its share for a quarter of the deadline, if a third is busy with another job.** On real local nodes:

    1. Start a worker, and keep it busy with a long shard of another job of the same task.
    2. Start one of 2 s and one that hangs, and submit 30 shards with a deadline of 400 s.

    The healthy worker stood idle from 20 s to 120 s. The documents warn of a wait only if half of the workers hang. In virtual time,
    with a deadline of an hour, this takes 960 s, against 950 s on `44def21` and 60 s on 0.2.0:

    ```python
    Fleet(3, lambda w, *_: [2, 2, math.inf][w], joins_at={1: math.inf}, shards=30, rollouts_per_shard=1).run().now
    ```

34. **Since `1e88cbd`, finding 26's job of 30 shards takes 80 s, not 58 s, and its test was loosened to allow that.** The slow worker wins
    two shards, where a backup took over its second. See [the review of that test](81-changed-tests.md#test_policiespy-and-fleetpy-at-1e88cbd).

## Runs 52 and 53, on `81f93d8`: findings 31 and 34 again

Another checker, who wrote none of the product, made each run once. Both ran at the same time on one machine, and shared 18 cores with the
trials and the cases below. **All 29 rules held in each, all 36 forgeries were caught in each, and all 12 trials held.** No node in either
run logged an error.

| | Run 52 | Run 53, upgrade from 0.2.0 |
|---|---|---|
| Seed | 1 | 1 |
| Faults | 33 | 22 |
| Calls | 600,137 | 482,388 |
| Reports sent; saved | 1,836,051; 1,326,979 | 1,338,569; 1,086,842 |
| Jobs closed, and restored into a new cluster | 29,214 | 24,172 |

These runs staged no power loss, skewed clock, or full or slow disk, and did not look at findings 30 and 32 again.

### Findings 29, 31 and 34 again

**Findings 31 and 34 are answered, and 26 and 29 still are.** Each case ran once, on real local nodes, with workers of one slot whose function
returns one number. Two cases on `1e88cbd` first failed to start, for want of a compiled module in the checker's copy, and were then run.

| Workers, by the time of a shard | Shards | `81f93d8` | `1e88cbd` |
|---|---|---|---|
| Finding 31: instant, and two of 30 s, of which one raises once | 12 | Each won 4 | The instant one won 12 |
| Finding 34: 2 s, 2 s and killed, 40 s | 30 | 58 s | 80 s |
| The same, but the second is busy with another job, not killed | 30 | 78 s | Not run |
| Finding 29: instant, and four of 30 s with two killed | 20 | The instant one won 7 | The same |
| Finding 29: three of 30 s, with two killed | 4 | 120 s | The same |
| Finding 26: 2 s, 2 s and killed, 40 s or hung | 12 | 24 s in both | The same |
| Finding 35: 1 s and 19 s, with one long shard | 30 | **Incomplete** | Final at 76 s |
| Finding 36: 2 s, always raising, hung | 30 | **Incomplete** | Final at 60 s |

The last column is from the section above, except in the last two rows.

In virtual time, finding 31's example gives the instant worker 34 of 100. It still wins all 100 if every other worker fails its first attempt,
and finding 33's example still takes 960 s. ["Sharing"](../docs/guides/workers.md#sharing) now states both limits, and finding 32.

### Findings

Neither breaks one of the five promises: each job said that it was incomplete, and named the missing shard.

35. **Since `81f93d8`, a sound pair of unequal workers can give up a long shard, under the default `hedge`.** On real local nodes:

    1. Start two workers, whose shards take 1 s and 19 s. Shard 17 takes 50 times as long on each.
    2. Submit 30 shards with a deadline of 300 s.

    The fast worker was given shard 17 twice, and stopped before its 50 s were up. The third try went to the slow worker, and ended with
    "hung: no score for 75 s". **The job was incomplete at 300 s, where `1e88cbd` was final at 76 s.** By the source, a pair now goes by its
    faster worker, which cuts the hang limit from about 380 s to 20 s. In virtual time, with a deadline of an hour, this wins 29 shards,
    against 30 on `1e88cbd` and on 0.2.0:

    ```python
    len(
        Fleet(2, lambda w, shard, _: [1, 19][w] * (50 if shard == 17 else 1), shards=30, rollouts_per_shard=1)
        .run()
        .won
    )
    ```

    The long shard is lost in 8 of its 30 possible places, and in none on those two. Of 40 pairs, 2 to 30 times apart and with one shard
    25 to 200 times as long, 5 lost it under `hedge` and 17 under `none`. On `1e88cbd`, `44def21` and 0.2.0, those counts are 0 and 6.
    [The journal on dispatch](32-dispatch-without-a-master.md) reports such a loss only under `none`. The rule in
    ["Failures"](../docs/guides/workers.md#failures) covers the stops, but does not say which of a pair is typical.

36. **Beside a worker that always fails, a hung worker keeps its shard until the deadline.** On real local nodes:

    1. Start three workers: one of 2 s, one that always raises, and one that hangs.
    2. Submit 30 shards with a deadline of 120 s.

    The healthy worker won 29, and the job was incomplete. The hung attempt was listed as "may be hung", and never stopped. In virtual time,
    with a deadline of an hour, `44def21` and 0.2.0 do the same, and only `1e88cbd` finishes:

    ```python
    len(Fleet(3, lambda w, *_: [2, None, math.inf][w], shards=30, rollouts_per_shard=1).run(3600).won)
    ```

    Two of the three workers are bad. "Sharing" warns of this wait only if half of them hang.

## Runs 54 and 55, on `73e5277`: finding 35 again

Another checker, who wrote none of the product, made each run once, with seed 1. Both ran at the same time on one machine, and shared 18 cores
with the cases below. **All 29 rules held in each, and all 36 forgeries were caught in each.** No node logged an error.

| | Run 54 | Run 55, upgrade from 0.2.0 |
|---|---|---|
| Faults | 33 | 22 |
| Calls | 497,266 | 401,703 |
| Reports sent; saved | 1,522,888; 1,129,657 | 1,063,772; 876,890 |
| Jobs closed, and restored into a new cluster | 24,216 | 19,389 |

The trials were skipped, and the runs staged no power loss, skewed clock, or full or slow disk. Each of these cases ran once, on real local nodes:

- **Finding 35 is answered.** The job was final at 76 s with all 30 shards, and shard 17 was started once.
- **Finding 31 still is.** Each worker won 4 of 12.
- **Finding 34 still is.** The job took 58 s, or 78 s with the second worker busy, as before.
- **Finding 36 is open.** The job was incomplete at 120 s, with 29 of 30 shards.

In virtual time, finding 35's long shard is lost in none of its 30 places. Of its 40 pairs, none loses it under `hedge`, and 6 do under `none`:
the same 6 as on `1e88cbd`, all 30 times apart. The longer limit has a price. If shard 17 instead hangs once, the pair of 1 s and 19 s
takes 136 s under `hedge` and 402 s under `none`. It took 48 s and 76 s on `81f93d8`, and 152 s and 402 s on `1e88cbd`.
