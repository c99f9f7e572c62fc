"""The workers' half of scheduling: each one's liveness, speed and standing across jobs."""
