# What hosts cost in the whole lab

**Questions about dead workers.** A job asked the matcher about each silent worker at every tick, so a matcher that was behind got the same question many times. It now waits 0.4 s before it asks again.
In virtual time, with 10 of 30 workers lost beside their matcher and its successor 1.5 s behind, 12 jobs asked 1338 questions before and 782 after.

**The cost of a draw is unchanged.** In the first [whole lab](2501-the-whole-lab-on-many-machines.md), 21 cores took about 19,000 draws a second. These shares are from 5,894 samples of its hosts in the steady state.
None of the ideas was tried.

| Work | Share | Idea |
|---|---|---|
| The event loop's native code | About 15% | Fewer frames, by sending letters in rounds |
| Hearing news | 14% | One pass for each message. A shard is folded here, and again by its replicas |
| Sweeps | 8% | Keep running draws' starts in an array |
| Vouching for quiet attempts | 7% | Keep a lease for each worker, and work out an age when it is read |
| Serving workers' calls | 7% | |
| Collecting garbage | 5% | Make the small tuples of each draw untracked |
| Writing to peers | 5% | Fewer frames |
| Dealing | 4% | |
| Saving, and the replicas' part | 5% | One frame for all jobs' checkpoints |

A worker's clock reaches a host through the matcher, and so can overtake its news. A lease for each worker should come from its home, after the news has been answered.
