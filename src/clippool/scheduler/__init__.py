"""Decides which worker runs which rollouts. It does no I/O, and time is an argument.

A *draw* is one run of one rollout. Each rollout's first draw to start is the one that counts, since it was
chosen before its outcome existed. If it gives no score it is *lost*: a later draw stands in, and the report
says so. A wrong guess about a worker or a hang can therefore cost time or width, but cannot hide a bias.

`jobs` tracks each job's draws, and `homes` tracks the workers. The two share no mutable object, and exchange
only the values in `messages`. `task.TaskScheduler` carries those between them.
"""
