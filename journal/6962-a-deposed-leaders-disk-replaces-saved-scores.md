# A deposed leader's disk replaces saved scores

**Found by** an independent test of [6107](6107-a-series-kept-a-deposed-leaders-scores.md) and [6700](6700-draws-go-back-as-draws.md), run by a model. The script is `lost-disk-revives-dropped-draws`. It is not fixed.

**How it showed.** A leader was cut off as draws ended, and stayed down. The other nodes finished the job. A second disk was lost, `accept-loss` followed, and the job had lost nothing. Then the leader's disk was put back. It changed 195 of 1,200 listed scores, and their mean went from 0.529 to 0.588, with an interval of 0 to 1.

**The cause.** `giving_back._open_jobs_of` exports whatever the disk holds. No quorum can confirm those rows, and `top_up` writes them under a new epoch.

**A possible fix.** Compare the disk's adopted epoch with that of the job's table.

**The test** is `test_a_deposed_leaders_disk_replaces_no_saved_score` in `tests/known_issues/test_restores.py`.

0.16 has it too.
