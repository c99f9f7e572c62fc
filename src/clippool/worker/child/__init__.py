"""The process that runs a team's code. `main.py` starts it, and `slots.py` takes each draw from grant to end.

Rollouts share this process, so most of the rest keeps one from spoiling another's score: `loop.py` and
`limits.py` count only a rollout's own time, `verdicts.py` says whose an error is, and `output.py`,
`calls.py`, `offspring.py` and `health.py` deal with what rollouts print and leave behind.
"""
