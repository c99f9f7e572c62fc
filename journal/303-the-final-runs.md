# The final runs of 0.5.0

## Capacity

`tenfold` on 12 cores for 300 s, with the load on 20 others. One run each, at `dd68bff`, on a host that kept its processors waiting for 206 and 59 s in all.

| Rate | Final | p99 | CPU s a million | Largest reducer |
|---|---|---|---|---|
| 500 | all 150,000 | 0.46 s | 10.0 | 528 MB at 33 s, and 555 at the end |
| 570 | all but 818, refused in the last 33 s | 0.64 s | 9.0 | 547, and 600 |

So capacity is between 2.4 and 2.8 times [0.3.0's 205](300-a-load-that-starved-itself.md), which was measured on another host. At 570 admission
refused jobs while p99 was 0.65 s, once late reports had reached their full rate. We have not shown whether the reducers or admission's estimate set that limit.
At 615 (`833bd51`, a starved host), 30% were refused.

## Light loads

`docs/performance.md` has the p99s of three alternating runs at the same commit. The baseline's `burst` took 403, 404 and 418 ms, at 5.0 to 6.0 CPU s a million.
Against 0.4.0, every load is cheaper, and all but the steady one are faster. **Against 0.3.0, `burst` and the steady load are still slower and dearer.** Receipts' p99 in `burst` was
100 to 126 ms, against 79 to 95. Entry 330 estimates what stops each.

## Seeded schedules and real faults

One of 10,000 schedules failed, and [is mended](340-two-ways-that-a-replay-went-wrong.md). `simulate chaos --forge` ran on twelve 8-core machines, with no cuts or full disks.

| Pass | Commit | Faults a run | Outcome |
|---|---|---|---|
| 1 | `dd68bff` | 18 | Seven runs ended early, with a node that did not come back or a health check that read its own request. Two of those logs showed a port taken by an outgoing connection: those kernels use 16384 to 32767. Of the other five, two were clean. Two had a healthy disk that lacked some results after 25 s, and one could not start clusters on two lone disks |
| 2 | `eb72dc0`, with the ports mended | 18 | Eight were clean. The four others had shared their machine with a run of pass 1, by our mistake. See below |
| 3 | `5c81162` | 17 | Eleven of twelve were clean, and seven sampled their disks. **In one, a healthy disk still lacked 14 results after 25 s, and the run did not end with three healthy nodes.** [Entry 370](370-following-closes-and-true-health.md) has the causes |

In pass 2, one node took over 90 s to get its copies, and three runs had healthy disks that lacked closed jobs or their reports after 25 s, up to 458 of them.
Routine repairs were then skipped in a surge, and these overloaded clusters refused thousands of jobs. They now only slow down. That cause was inferred, and pass 3 shows that it is not the only one.

One of those three also ended with no healthy node to read from, so thousands of its jobs count as unread. All its reducers had begun to wait for copies within 1.5 s,
35 s after the last fault, and had caught up 7 s later. Its last backup passed the checker's rule. **We do not know what started that wait.**

## A clean system

In a minimal Debian 12 root, `make demo` and an install outside the checkout worked. `make test` failed, as its Python has no `filter` in `tarfile`, and the docs'
examples need `curl`. It also showed that `drain` could return while the node still listed open jobs. With those mended and `curl` installed, 2,665 tests pass and 78 are skipped.

In a Git worktree, the packaging tests copied the `.git` file, and so committed their stripped copy to the worktree's branch. They no longer copy it.
