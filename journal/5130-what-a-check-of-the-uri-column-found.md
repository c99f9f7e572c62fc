# What a check of the uri column found

**Method.** Sixty random stories ran over HTTP on three real nodes. Each had single rollouts with uris, rivals, redos, late rollouts and three `from_job` heirs.
Their 8,905 answers were compared with those of 0.15, in four runs: this release alone, an upgrade at each of two points, and one with kills, empty disks and a restore.
The 14 stories with a goal were left out, since where such a job stops depends on time. So were times, a receipt's `conflicting`, and the answers that the first bug below changes. The other 46 agreed in every run.

## `explain` missed late rollouts

Two runs of 0.15 disagreed about a shard. A replica read the cells of the shard's rollouts, and then cut its answer down to the cell of the whole report.
Only the job's earliest late row got through, since that is always kept. So the shard was called missing, or its late report had one rollout. A `from_job` reads all cells, and lost nothing.
Both steps now ask one function for the cells.

## A late rollout with a uri never covered its piece

A series has a rollout with its uri's tag, and a late report has the uri in its source. `covers` compared their hashes, so it said no, and the series kept the job's pieces until they expired.
It now converts the rows that found no match, and compares those again. Converting every row would run Python for each rollout.
