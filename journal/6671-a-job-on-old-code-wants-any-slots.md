# A job on old code wants slots of any version

An independent test of the operator's tools, run by a model, found this on 0.16.0. It is not fixed, and [a test](../tests/known_issues/test_pools.py) is expected to fail.

## How it showed

A pool's workers were replaced with new code while a job with no `task_version` was open. The job waited for the old code, yet the chart's query for the new pool gave 360 wanted slots, or 45 pods, which could run none of it. KEDA itself was not run. With a `task_version`, the query gave 0.

## The cause

`census.queue` files a job under its spec's version, and not under those that it is tied to.
