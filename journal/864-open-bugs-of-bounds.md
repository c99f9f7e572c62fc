# Open: overload, and the largest requests

These bugs are open. Each has a test in `tests/known_issues/test_bounds.py` that is expected to fail.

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
