"""`clippool worker`: takes rollouts from the cluster, runs a team's function on them, and sends the scores.

Start at `machine.py`, the worker's logic as a state machine with no I/O, which `agent.py` drives. It speaks
`wire/fleet.py`. The team's function runs in child processes (`child/`), so that its crashes never silence the
worker. `messages.py` has what passes between them.
"""
