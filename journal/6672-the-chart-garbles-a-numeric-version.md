# The chart garbles a numeric version

An independent test of the operator's tools, run by a model, found this on 0.16.0.

## How it showed

A pool with `version: 20270110` got `--task-version=2.027011e+07`, so a job for that version never ran. With quotes, it did.

## The cause

Helm reads a number as a float, and the template prints the value without asking that it is a string.

## The fix

The chart prints a number as JSON does. The test is `test_a_pools_version_may_be_a_date`, and the script `ops-chart-garbles-numeric-version`.
