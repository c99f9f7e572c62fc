"""What a task's matcher knows of each worker: its liveness, speed and standing across jobs."""
