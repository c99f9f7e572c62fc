"""The highest rate of rollouts, what each costs the nodes, and what a fault does to it."""
