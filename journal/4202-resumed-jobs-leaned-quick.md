# Resumed jobs leaned to quick outcomes

**Found** by the run of [3611](3611-the-main-job-under-faults.md), by a model: 0.46 standard errors over 68 jobs. Its 21 jobs under `replicate:2` leaned by 1.19, and the rest by 0.14.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A running draw's age came from its attempt's saved scores. A copy's earlier draws often do not count, so its draw had no age. That also took away the age of the other copy's | A checkpoint has the length of such draws. It is written when one is held anyway. The oldest copy gives a rollout its age |
| A draw of twice the longest finished length was taken for hung, and got no age. Before any slow outcome has ended, that is every slow one | Each keeps its age. The estimator sees whether draws of either job end anywhere near that age ([4200](4200-draws-that-met-their-own-ends.md)) |
| With one rollout a shard, only first draws were heirs. If no slow one had finished, the running draws had none, and kept their stand-ins | Long stand-ins are then the heirs, as for preemption |
| Ages ended at the last saved watch, though quick scores were saved after it | They run to the end of the last saved draw, but not past the time at which the next watch was due |

Biases in standard errors, in virtual time. A job has 400 rollouts on 96 slots, and failures take 5 s for a pass's 1 s.

| Cancelled after | Before, 10 jobs | Now |
|---|---|---|
| 3 s | 1.60 ± 0.40 | 0.23 ± 0.13, 8 jobs |
| 3 s, with all rollouts running at once | 8.91 ± 0.98 | 0.00, 8 jobs |
| 8 s | 0.41 ± 0.13 | 0.17 ± 0.05, 60 jobs |
| 8 s, under `replicate:2` | 1.83 ± 0.18 | 0.15 ± 0.05, 60 jobs |
| 25 s, under `replicate:2`, with a tenth of the draws hung | 0.61 ± 0.23 | -0.16 ± 0.06, 60 jobs |

**What failed.** At first a draw was hung if hardly any stand-in outlasted it. An independent test, run by a model (`again-draws-quicker-resume-leans-quick`), resumed a job on quicker machines, and it leaned by 4.3 standard errors.
Asking instead that hardly any draw had ended past half its age let a dozen truly long draws score 80 hung ones (`again-draws-few-long-draws-score-the-hung`).
Now the hung share is that of the stand-ins that are missing past half the age, and only if draws were not still ending just before it. That script went from -3.2 to -0.5.
Stand-ins that ran three times as slowly also reached the hung draws' ages (`third-draws-slower-resume-scores-the-hung`, at -4). Their lengths are now scaled by how much slower their quickest are.
Draws that the earlier job never began still dilute that share, which leaves about 0.5 to slow outcomes (`tests/known_issues/test_verdicts.py`). The same test (`again-draws-hung-suite-scored-as-slow`) hung a quick group beside a slow one, whose lengths made those ages look ordinary. Each group is now judged by itself.
Ages at first ran on to the latest start of any attempt, by up to a second. In a run like that of 3611, 61 resumed jobs then leaned to slow outcomes, by 0.03 to 0.36 in three seeds.
The table is from before those changes.

The fixes were not measured apart, and the run of 3611 was not repeated.

**Test.** `tests/scheduler/test_resumed_ages.py`, and `tests/pooling/test_crashes.py` for hung draws.
