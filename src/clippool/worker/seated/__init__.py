"""The worker, which speaks `wire/fleet.py`.

Start at `machine.py`, the worker's logic as a state machine with no I/O, which `agent.py` drives. The team's
function runs in child processes (`child/`), so that its crashes never silence the worker. `messages.py` has
what passes between them.
"""
