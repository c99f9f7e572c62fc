"""`clippool simulate`: load generators, fault injection, and audits of what the cluster answered.

Start at `workload.py`, which describes a load, and `run.py`, which runs one. `chaos` injects faults,
`checker` tests a record of calls against the promises, and `lab` simulates a whole fleet. See
`docs/simulate.md`.
"""
