# A sound worker was convicted

**The problem.** [A whole lab](5361-the-main-job-and-the-lab-on-separate-machines.md) convicted one sound worker of 5,000 as "less scattered". The level that convicts there is 22, or odds of three billion.

## Reproducing it

`benchmarks.scheduler_lab` runs the lab's own jobs, machines and faults on the real scheduler in virtual time. At a twentieth of the size, the second of six seeds convicted a sound worker of the same thing, 71 s after the zone was lost.
In four of the six, the sound worker with the most evidence had it on that bet.

Then the bets were fed sound scores directly, in shards of six, with long draws five times as likely to be lost (`tests/scheduler/test_lost_scores.py`).
Each cell is the most evidence in 12,000 passes and failures, before and after.

| The worker loses | The others lose 10% | A third | Half | 80% |
|---|---|---|---|---|
| No draw | 1.7, 0.3 | **260**, 0 | **974**, 0 | **1,648**, 0 |
| A tenth | 2.6, 2.3 | **125**, 0 | **742**, 0 | **1,349**, 0 |
| All | 0, 0 | **17**, 0 | **31**, 0 | 0, 0 |

Three grades and continuous scores failed too, with up to 1,504. Over four kinds of score and 49 pairs of losses, the most is now 3.7.

## Two causes

1. **The three readings do not bound a bet on scatter.** Every unscored draw of a block is read as the same score. So they tie, and with a third of them they are the block's majority under every reading.
   Their workers then look less scattered, and the survivors more. The median was meant to cover that, but the median of passes and failures is one of the two extremes.
2. **Each reading had its own CUSUM,** and the least of the three was the evidence. But the least of three maxima is not the maximum of the least.
   "Scored the least" won while other workers lost draws, and "scored the most" won later, as the worker died. Each forgot its own losses, so for a while both were high. A bet's readings now begin afresh together.

## Options for the first

| Option | Result |
|---|---|
| A fourth reading, that leaves such draws out or splits them | Rejected on paper. It is the truth only if losses ignore the outcome |
| Rank only the known scores, and give the others the block's extreme or central rank | Rejected on paper. If all the others' passes are lost, a worker with no losses never loses that bet |
| The worst case for each score, on every bet | Rejected on paper. With 13% lost on both sides, a worker that fails three tenths of its passes would never be found |
| The worst case for each score, on the two bets on scatter | Sound, but a worker with a seventh of the usual spread won nothing once a tenth of the draws were lost |
| **The same, only in blocks whose median is an extreme or that lack over a third of their scores** | Sound, and that worker is convicted within 600 draws |

The time to catch a shift is unchanged: 115 s for 114 if half of the passes fail, and 179 s for three tenths (`scheduler_evidence power 8 200`).

**What is left.** The readings bound a shift if one side's losses include the other's. If a worker loses only passes while the others lose as many failures, it does gain evidence, once that is over about 6% of the draws.
And a CUSUM has false alarms in the end. In a lab, the bound on its 14 bets allows one in 230 million draws. There are fewer, since lost draws are read kindly.

## The same mistake in the test of slowness

The same runs showed **105 to 117 sound workers of 250 taken for slow** after the takeover, in three seeds of six, and 53 in a fourth. They got only trials for minutes. That was the lab's dip after its lost zone, which had been put down to the leader's core.

A new leader finds each slot's long draw still running, and has not seen the brief ones end. It counted the whole age against the worker. The test divides by the fleet's median, which hid that until new workers came, with no such ages.
Each odd worker's draws then left the hazard, and the rest looked worse.

Exact delayed entry, which counts only the time since the takeover, would be blind to a slow worker whose slots are all full of old draws. So an inherited draw is credited with the ends that its slot should have had, up to two.
No sound worker was slow in six seeds, and a slow one is found within 15 s of a takeover. A worker that was cleared had the same fault, and was slow again at the next review.

Four new seeds, with the lab's own share of broken workers, convicted all four of those and no other, and held no job for over a second.

The fleet's record was not changed. It already swaps a stand-in for a draw that outlasted the lost one, and it convicts nobody.
