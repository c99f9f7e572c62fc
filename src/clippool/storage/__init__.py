"""A reducer's disk: the log of open jobs, the archive of closed ones, and repair from other replicas."""
