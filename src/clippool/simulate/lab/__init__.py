"""The `lab` workload: many teams' jobs on one large fleet, through faults. See `docs/internals/lab.md`.

`shape`, `tasks` and `machines` say what the lab is, and `ideal` when its jobs arrive and could end. `teams`,
`workers` and `sandboxes` are the processes of the load, which `run` starts. They log every draw (`draws`).
Afterwards `audit` holds each result against that log, and `figures` holds the run against the target.
"""
