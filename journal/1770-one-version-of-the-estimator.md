# One version of the estimator

**Problem.** Pooling and looks had 33 branches on the estimator's version, so that `verify` could recompute results of versions 5 to 8.
Version 9 would have added more, in nearly every file.

| Option | Against it |
|---|---|
| Keep the branches | Every reader of the estimator reads four old ones too |
| Keep each old estimator as a frozen copy | About 4,000 lines each, which an old release already has |
| **Delete them, and name the release** | `verify` no longer catches a small change to an old interval |

Of an older result, `verify` still checks the shards, coverage, status, `plain_mean` and `rollouts`. Where nothing was cut or weighed by
precision, it checks the estimate, and that the interval holds it. It used to fail any old interval that missed today's estimate. That would
now call an honest result of 0.6 forged because a later estimator cuts other reports, so such an interval is only listed as outdated.

Tests that ran version 7 as a control now patch out the one reading that they are about.
