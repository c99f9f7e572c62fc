"""Decides which worker runs which rollouts. It does no I/O, and time is an argument.

A *draw* is one run of one rollout. Each rollout's first draw to start is the one that counts, since it was
chosen before its outcome existed. If it gives no score it is *lost*: a later draw stands in, and the report
says so. A wrong guess about a worker or a hang can therefore cost time or width, but cannot hide a bias.

A task's scheduler has three kinds of part, which share no mutable object and exchange only `letters`:

- A worker's `home` is the reducer that it calls, and passes its messages on.
- A `host` has some of the `jobs`, and tracks their draws.
- The one `matcher` tracks the `workers`, and decides which job each free slot goes to.
"""
