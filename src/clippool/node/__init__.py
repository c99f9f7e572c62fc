"""One machine's part of a cluster: a supervisor, its reducer processes, and perhaps a member of etcd.

Start at `supervisor.py`, which is `clippool node`. `config.py` reads the cluster's folder, and `guard.py`
decides when etcd may safely start. `admin` and `backup` carry out the operator's commands, and `local.py`
runs a whole cluster on one machine.
"""
