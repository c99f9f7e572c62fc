# The chart garbles a numeric version

An independent test of the operator's tools, run by a model, found this on 0.16.0. It is not fixed, and [a test](../tests/known_issues/test_pools.py) is expected to fail.

## How it showed

A pool with `version: 20270110` got `--task-version=2.027011e+07`, so a job for that version never ran. With quotes, it did.

## The cause

Helm reads a number as a float, and the template prints the value without asking that it is a string.
