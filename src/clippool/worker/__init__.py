"""`clippool worker`: takes rollouts from the cluster, runs a team's function on them, and sends the scores.

Start at `process.py`, and then `seated/`.
"""
