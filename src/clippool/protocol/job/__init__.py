"""One replica's state of one job: when it is due to close, its redos, and how its result is computed."""
