# Fencing an absent reducer

**The problem.** With C down, a reboot of A stopped every job until an operator ran `recover --without`. [574](574-open-bugs-of-storage.md) shows why: A's disk may be a copy from before a report
that only A and C had. That argument needs a report that rests on C, and a copy that cannot be told from the true disk. Either can be ruled out ahead of time.

| Option | Outcome |
|---|---|
| Give C up by itself, as `recover --without` does | Unsafe. `FENCE_NEEDS_NO_MARKS` loses a decision after 95,000 states: A comes back as a copy from before the fence. |
| Fence C, and renew both survivors' slots, so that each copies from the other | Not built. Neither votes while it recovers, and they are the only quorum. Every long absence would become an outage, and recoveries have taken 25 s in a surge. |
| Fence C, and have them copy from each other while they vote | Not built. Copying votes into a replica that is voting is a new rule for seals, refusals and withdrawals. It would also let A come back empty. |
| **Fence C, and have each survivor log a mark** | Chosen. It costs one change of the map and one log record, and copies nothing. |

A mark makes a copy from before the fence evident. A copy from after it lacks only what A and B both stored, so B has that. The survivors need not agree on what they hold.
The price is that an empty disk, or a copy from before the fence, still waits for C or for `accept-loss`, though B usually has everything by then.

**A fence is a restart that has not claimed yet.** It raises the run's `incarnation`, and C lifts it with an ordinary claim. So epochs, tenures and moves needed no new case.
A reducer that is cut off stays fenced until it hears a quorum, or it would lift the fence every 30 s. The ledger orders fences and claims, so C can return beside either survivor.

**The model.** These hold: any old copy (4.2 million states), a report and a close (84 million), a move (82 million), two restarts (10 million) and two proposers (1.4 million).
With a report, a close and a fence at any moment, the search ran out of 6 GB at 129 million states, with nothing broken. So the largest instances fence before they restart.
Five planted bugs are found, one of them by `everyone_recovers`, which shows that the rule does let a reboot through.

**The seeded simulation** kept every promise in 200 mixed schedules, and in 100 aimed at absences. It first missed the planted bug `trusts_a_fence_without_marks` in about 160 schedules: the lagging survivor
caught up before the old disk came. Swapping the disk as the absence begins found it at seed 6.

**What it cost.** The new epoch restarts the rounds in flight. With queues of seconds, that took the slowest submit of `test_a_node_down_in_a_surge` past 30 s. A fence now waits for short queues.
