"""Who runs which shard. There is one `TaskScheduler` for each task. It does no I/O, and time is an argument.

It asks four questions, each with its own evidence:

- Is this attempt slow? `hedging` compares its progress with other workers', and backs it up.
- Is it hung or lost? `job` goes by silence, and deals the shard again.
- Is the shard failing, the worker, or everything? `retries` looks at where failures cluster.
- Is the worker lying? `reputation` tests its residuals across jobs, and `share` limits it by its speed.

Only verdicts on workers are stored. A new scheduler rebuilds the rest from saved reports and workers' news.
"""
