# The lab on this release's code

**Question.** Does the whole lab hold for its ten minutes through a lost zone, and do its results and those of a drained lab at `--scale 0.4` pass the audit? The cluster and its load need 66 cores.
