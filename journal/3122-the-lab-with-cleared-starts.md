# The lab with cleared starts

**Question.** Now that [a start needs clearance](3120-a-start-needs-clearance.md), do the whole lab and a drained lab at `--scale 0.4` pass an audit that excuses no unlisted rerun, even if a node is starved of CPU as in [3072](3072-the-lab-at-the-end-of-0-11.md)?
And what does the waiting cost in rate? The whole lab and its load need 66 cores.
