# 100,000 tracebacks stalled the cluster

Script: `stress-failure-texts-stall`. Found by an independent test of the limits, run by a model.

**How it showed.** Other jobs stood still for 17 s, and a restarted node never recovered.

**Cause.** Only distinct texts had a budget, but each message wrote out every copy: 100 MB, once for each slice of the table.

**Fix.** Texts are counted in bytes, each time that they are used: 1 MiB for first uses and 1 MiB for repeats. Past that a failure keeps its last 120
bytes. Only a table's first slice carries the note, a page of recovery counts it, and replicas do not compare a job while notes keep coming. Sending each
text once would not have been enough, since a result's JSON lists every failure. In the script the node now recovers in 4 s, and no other job's call fails.

**Test.** `tests/reducer/test_generations.py`.
