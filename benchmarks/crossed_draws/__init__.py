"""Real workers on a real cluster under random faults, checked against the task's own log of its draws."""
