# Open: overload, and the largest requests

These bugs were open in 0.7.0. [1260](1260-a-surge-collapsed-when-a-node-died.md), [1261](1261-first-submits-lowered-the-speed.md) and [1262](1262-an-epoch-and-a-seal-in-one-step.md) mend them in part.
What is left has a test in `tests/known_issues/test_bounds.py` that is expected to fail:

- Two of a job's three replicas that stand still for over 2 s, with no lag announced before, send nothing. Nor do two that are cut off, and then 503 is what is promised. So a submit gets 503 in both.
  Where the load stays past what the survivors can do, a 201 or a 429 still comes, but may take seconds, and closes are late.
- A new cluster on machines much faster than its guess.
- The long steps that 1262 lists as left.

The rest of this page describes 0.7.0.

**Submits with neither 201 nor 429 in a surge.** [1031](1031-submits-that-hung-in-a-surge.md) mended those that hung, and has the runs on twelve cores. What is left is the queues.

A 429 says that no job of that id exists or will, which takes all replicas but one. A reducer that has heard nothing from them cannot tell a new id from one that an earlier try has got accepted there.
So while they are seconds behind, the only true answers are 503 and waiting. Nothing bounds the share of a reducer that refusals take, so once queues pass the callers' time-outs, retries keep them long until the surge ends.
A bound would have to turn submits away unread, with 503, and the SDK would have to rest after that as it does after 429. That was not built.

Earlier runs of `simulate surge --capacity 130 --times 5 --kill --cluster-cpus 0-3` shared their cores with other work, which decided them. They left 10 to 9,899 submits unanswered, and 0.5.1 left 1,769 in one.

**A new cluster refuses jobs that it could hold.** It goes by a fixed guess of its speed until it has been busy. A trace showed a second cause: until the first map phases end, submits and heartbeats are all that it can measure,
and they pull the estimate down. At a steady 640 a second, the slowest reducer's fell to 460,000 reports a second, and was 510,000 to 570,000 under the full load. For 5 s it let in 436 jobs a second, and later about 575.
At 540 a second it refused none before it was busy. No fix was tried. A higher guess would let a slow machine accept what it cannot finish, which is how the collapses of 1031 began, and we had one kind of processor to calibrate a start-up measurement on.

**Long steps.** These each pause a reducer's other jobs, which got no error in the runs of [1032](1032-long-steps-at-the-limits.md). The figures are from a loaded machine.

| Step | Processor time |
|---|---|
| A checksum of 1,000,000 reports with 16 metrics, or the look for short ones, for a fingerprint or a close | 0.1 to 0.17 s |
| Sending, logging or outlining a result that lists 500,000 ranges | 0.1 to 0.2 s, and pauses of up to 0.5 s |
| A new epoch, which visits each open job | 0.7 s for 47,000 |

A table's checksum is one hash of all its slices, and reports land anywhere in it, so no part can be kept. Taking it in slices needs a seal before the `Prepare` and the `Promise` are made, which was not tried.
