"""`clippool worker`: takes rollouts from the cluster, runs a team's function on them, and sends the scores.

Start at `machine.py`, the worker's logic as a state machine with no I/O, which `agent.py` drives. The team's
function runs in child processes (`slots.py` and `slot_main.py`), so that its crashes never silence the
worker.
"""
