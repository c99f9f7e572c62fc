"""The scheduler's I/O: it runs the state machines of `clippool.scheduler` inside a reducer process.

Start at `scheduling.py`, where workers' calls arrive. `places.py` says which reducer runs each part of a
scheduler, and `post.py` carries the messages between the parts. `loader.py` reads a job from its replicas,
and `saving.py` writes its scores back.
"""
