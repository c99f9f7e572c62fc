"""The scheduler of one task: it deals rollouts to seats, with its state in columns. It does no I/O."""
