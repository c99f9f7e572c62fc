# A resumed job prefers a redone worker's old reports

An independent test of the operator's tools, run by a model, found this on 0.16.0. It is not fixed, and [a test](../tests/known_issues/test_resumed_jobs.py) is expected to fail.

## How it showed

In a job with no task, a worker was redone, and eight reports that it was still running came afterwards. Every disk was then lost. In the resumed job those eight beat their reruns, and a true 0.52 was given as 0.44. After a cancel and a `from_job`, they gave way.

## The cause

`interrupted._close` does not set `Closed.outdated`, so `taken_over` does not mark those reports.
