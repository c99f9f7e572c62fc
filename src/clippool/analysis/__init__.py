"""Statistics on final jobs: comparisons, rankings, pass@k, regressed tasks and sample sizes. Loads numpy.

Start at `evaluation.py`, which decides once how far each of a job's reports is believed. `compare.py` pairs
two such jobs task by task, and `rank.py` and `gate.py` test its intervals. `figures.py`, `regressed.py` and
`plan.py` use the same weights for other questions. `audit.py` recomputes a stored result. Nothing here reads
a file or calls a cluster. `docs/internals/comparing.md` has the methods.
"""
