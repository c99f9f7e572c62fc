# The whole lab on many machines

**Question.** [A quarter of the lab](2002-a-quarter-of-the-lab-on-nine-nodes.md) fills 32 cores. The whole lab needs 36 for the cluster and about 30 for its load.
What saturates first with 36 reducers and 5,000 workers, and does the target hold there?
