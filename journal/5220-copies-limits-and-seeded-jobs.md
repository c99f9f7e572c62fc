# Copies, limits and seeded jobs in columns

[5040](5040-a-scheduler-in-columns.md) left out `replicate`, `parity`, named limits, and all of `seeded`. Each had to come with no Python for a rollout,
and with no state that the jobs' tables cannot give a new leader. Figures are from the scripted fleets of `tests/cell`, in virtual time.

## Several draws of one rollout

A *family* is a row for a rollout that has copies. It counts the open draws, and holds the next number and the lowest score. One mechanism serves `replicate`,
the copies for a missed beat and for a likely hang, races, and the checks of `seeded`. The table's rule already made the lowest number count.

| Option for a wanted copy | Outcome |
|---|---|
| A queued row, like a rerun | Argued against. It would count as work that the job awaits, and a rerun that fits no seat is only put off |
| A greedy match in Python | Argued against: a loop for each rollout |
| **A count on the family, and up to 16 rounds of random pairing in numpy** | Chosen |

A turn runs 1,363 lines with 256 slots and 1,580 with 8,192. With `replicate:2` it runs 2,540 and 2,805, and under a named limit 1,574 and 1,786.

Copies wait in spare seats like any grant, so they do not all run beside their first draw. Under `replicate:3` on 12 workers of 32 slots, both copies had begun by the middle of
the first draw for 92% of 1,920 rollouts, and for 84% of 1,000. On workers of one slot that was about half. No spare seats would fix that, and would starve such a job beside any other.

**A stopped copy keeps its age.** It has no say unless a ban voids the draw that scored. 0.15 forgot all copies, and listed them at the least age. Here a copy that ended first is
saved, and it is a quick outcome. With failures five times as slow, one worker of three banned, and 60 jobs of 300:

| Stopped copies | Bias, in standard errors |
|---|---|
| At the least age | +1.44 ± 0.12 |
| **With their ages** | +0.06 ± 0.12 |

The same holds for a copy that is stopped because its silent worker is heard again.

What failed:
- A copy of a rollout that had killed its worker killed another: 13 workers died where 7 had. Such a rollout now gets none, and a family passes on its deaths.
- Copies went to workers that had themselves missed a beat.
- Races began past the 99th percentile, which one slow worker's draw sets in a small job: 80 s against a limit of 73. They begin past the 90th.
- A race against a generator was never decided, since its call had other grants. Once those were given back, they went to the same slow worker.
- The time to a deadline came from the wall clock. After all nodes had been down, copies would have overtaken first draws long before it. It now comes with the claim.

## Lost draws of a `seeded` job

| Option | Why not |
|---|---|
| As 0.15: save no lost draws, and redo the reports if two draws differ | It missed those of earlier leaders |
| A flag in the job's note | Built first. But stored results are folded again from their rows alone, and often from a slice |
| Write a loss as DENIED, and raise it to LOST later | A denied draw must never have begun. Failures and a `from_job` with new seeds need the real rows |
| **The stand-in's row waives them, and a later row of that rollout withdraws the waiver** | Chosen. It is four lines in `drawn_of`, and goes with the rows into a `from_job` |

A job that adds rollouts and inherits unfinished ones with lost draws is not taken as seeded at all. 0.15 listed only those draws, so its interval was narrower there.

## Named limits

0.15's keeper and loans are kept. A demand now says for how long its leader has asked this keeper, in place of a heartbeat by which a keeper noticed its own stall.

- A limit's room is shared out before the workers' pools are dealt. Pool by pool, the first pool took all of it, and a team with workers of its own got none.
- A grant counts while it waits for a slot, and an end until the next beat. On a full fleet, each of two owners held 6 of a limit of 12, and ran 4.9 on average. 0.15 ran over 5.
  Hurrying those ends would make the times of frames depend on the draws, and so bias ages.

## `RetryLater`

Each hand-back leaves a denied row. A longer wait for each rollout bounds those at about 50 a rollout, and delays recovery. Reusing the draw's number breaks the table's rule. A window from the first
refusal would throttle a service that refuses some calls at random. So a job has a budget of its size, 100, and four for each score. Past it, the job runs only what the service took.

## Who may use up a rollout's tries

The old tests found five faults in the rules of 5040.

| Fault | Seen as | Fix |
|---|---|---|
| Four broken workers of ten passed for an outage, again after each success | 6 rollouts of 100 given up, and 191 runs | One that fails again after others have recovered is suspected at once, and a worker that has just failed gets no spare seats. Under 160 runs, and none given up |
| A worker in a crash loop, or one that hangs, got the same rollout again | Rollouts given up, or held for a quarter of the deadline | One that has not scored in the job leaves risky retries to those that have |
| A hung trial outlived the failures, and passed for a success | The worker got more work to hang | Only a trial of a usual length does |
| Trials of a job that fails everywhere put off a worker's own trials, and excused its failures in other jobs | A sound worker stayed `failing`. 3,574 errors in a job of 200 | They speak only for that job |
| The last try shunned its worker for a thirtieth of the deadline | Stalls of 3,300 s | One second, as for any try |

A job of lower priority got its tenth turn as grants that urgent ones kept passing: 103 scores where 130 were due. A goal's new leader did not know the scores so far, and dealt a further look.

## `parity`

Frames are numbered, and those sent on a dead link are lost. Sending them again through peers would need receipts. So each frame that goes through peers is a whole session, with its `Hello`.
Such a session takes no orders, and so any leader may hear it. The cell needed no change. The price is that a cut-off worker tells of all its seats each time, and gets no new grants.
