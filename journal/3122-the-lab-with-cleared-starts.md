# The lab with cleared starts

**Question.** Now that [a start needs clearance](3120-a-start-needs-clearance.md), do the whole lab and a drained lab at `--scale 0.4` pass an audit that excuses no unlisted rerun, even if a node is starved of CPU as in [3072](3072-the-lab-at-the-end-of-0-11.md)?
And what does the waiting cost in rate? The whole lab and its load need 66 cores.

**Answer.** The whole lab passes, and is no slower than 0.11.0. The starved lab fails, with 9 unlisted reruns in 3 jobs, and just misses the limit on bias.

**Method.** That of [2501](2501-the-whole-lab-on-many-machines.md), at `26ad2620`, which lacks two later fixes of unlisted reruns. The machines were AMD EPYC of family 25. One Python loop took 55 to 103 ms on the nodes, against 36 to 75 in 3072.
So 0.11.0 then ran on the same machines and seed. Its gate `load` failed narrowly, at 90% busy.

| | Scale 1, seed 31222, no drain | The same on 0.11.0 | Scale 0.4, seed 31225, drained and starved |
|---|---|---|---|
| Running rollouts, and scores a second | 197,555 and 10,135 | 169,974 and 8,696 | 147,558 and 7,743 |
| Results that pass the audit | All 2,383 | All 2,130, by the older audit | 1,120 of 1,123 |
| Stand-ins, and the unlisted among them | 290,611 and 0 | 230,342 and 0 | 360,379 and 9 |
| Bias, where failures are slow and where passes are | +0.06 and -0.07 | +0.05 and -0.04 | +0.27 and -0.26, each ± 0.04 |

The whole lab's rate halved before the zone was lost, in both versions. One reducer, probably the matcher's, stayed at 0.96 of a core. In a profile of three reducers 90 s after the loss, an eighth of the time went to reading jobs again.

**The starved node.** From 300 to 360 s, busy loops left one node's reducers 0.07 of a core each, which is far harsher than in 3072. The fleet's rate fell by nine tenths, and then recovered.
The three jobs' first draws that the audit names began at 308, 360 and 375 s. In one job, a worker that lived on finished two first draws, and copies that began 15 and 23 s after them counted. **The cause was not found.**
Jobs that closed before 300 s lay 0.19 standard errors from their fault-free runs on average, and later ones, which are also larger, 0.53.

The runs took 129 core-hours. About 55 of those were wasted on machines that stood idle.
