"""Scheduling within one job: which worker holds each rollout, which draws count, and when the job can end.

Start at `job.py`. `dealing.py` gives out work, `hearing.py` takes workers' news, and `timing.py` acts on
time-outs. `draws.py` has the rule that a rollout's first draw counts, and `accounting.py` derives the
draws that are lost.
"""
