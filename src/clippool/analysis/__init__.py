"""Questions about closed jobs, answered from their counted reports. Loads numpy.

Start at `evaluation.py`, which judges a job's reports once. `compare.py` pairs two such jobs, and `rank.py`
and `gate.py` test its intervals. `figures.py`, `regressed.py` and `plan.py` take other figures under the same
weights and doubts. `audit.py` checks a stored result. Nothing here reads a file or calls a cluster.
"""
