# Comparing two jobs under doubt

## Problem

When 5% of the tasks fell from 0.85 to 0.10 (a true difference of -0.038), `compare` said "no clear difference", from
-0.005 to 0.005. The second job had cut those shards, and `compare` dropped every pair that a job had cut. It also ignored
missing shards, and paired by shard number, so the same scores sent as one log and as three were paired wrongly.

## Options for the difference

| Option | Verdict |
|---|---|
| Pool the differences with the estimator alone | Not built. With shared seeds most differences are 0, and it forgets what each job knew of its workers from other metrics. |
| Subtract the two estimates, with a paired error | Not built. Under `auto` an estimate leans toward precise shards, which hides a gain in the noisier suite, and a shard missing from one job stops cancelling. |
| A plain mean of trusted pairs, repeated for each way to judge the undecided | Chosen. It needs only a result's public flags. |

A stored result of estimator version 1 is pooled again for its flags, since its own would drop the fallen tasks.

## What we got wrong

We took each job's word on its workers to be enough. Then we shifted a tenth of one job's workers by a sixth of the
spread of tasks. Neither job can see that, but pairing makes the interval 8 times narrower:

| 2,000 shards, 100 to 150 trials | Coverage | Width over the ideal |
|---|---|---|
| The jobs' flags alone | 1% | 1.1 |
| Also pool the differences by each job's workers | 100% | 4.1 |

That second pooling first took in the undecided pairs too, and doubted them twice: a suite on its own workers went from 9
to 22 times the ideal width. It now takes only settled pairs. At 200 shards the two shifted workers are at the edge of
what any test can find, and coverage went only from 69% to 75%.

## Pairing by sample

| Option | Logs given together | Logs sent apart | Cost |
|---|---|---|---|
| Number the names of all files at once | right | wrong | none |
| A list of all names, given with each part | right | right, if the team remembers | an option is no safe default |
| A key of the name in each report | right | right | 8 bytes a report |

We built the first and the last. On 30 identical scores sent apart, pairing by shard gave a standard error of 0.136, and by
sample 0.05, which is only the allowance for ties. The key's low 20 bits mix in the task's name, because suites count their
samples from 1. If the whole keys do not match, the upper 44 bits pair the same dataset under a renamed task.
