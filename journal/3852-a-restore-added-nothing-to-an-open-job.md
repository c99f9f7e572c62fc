# A restore added nothing to an open job

Found by an independent test of backups, run by a model, as a lead on `accept-loss`. It has no script.

**How it showed.** A cluster came back on old disks, which had a job open. The series had later reports, a redo and an extension. `restore` listed the job as left out, and exited with 0.

**Cause.** A restore turns a series' open jobs into interrupted ones, which never replace a job that the cluster has.

**Fix.** The series' pieces are a replica's copies, so each replica merges them as it would a sibling's (`node/backup/topping_up.py`). Redos go first and a close goes last, each to all replicas in turn, so that the job cannot close on part of them. If the cluster has decided other redos meanwhile, the series' redos of workers are asked for again, only the reports from before the histories parted are merged, and `restore` exits with 1.

**A second bug.** The test showed that such a cluster's writer replaced the series' redo with its own, since it compared only how many each had. A later restore then counted void reports. A standing now replaces only one whose redos it has, and each piece of reports names its history (`histories.py`).

**What failed.** Dropping whole pieces from after the histories parted: one round saves a redo together with reports from before it.

An independent test then broke the first fix twice. Histories were told apart by their requests' ids, which a team may repeat (`again-ledger-repeated-redo-revives-void-reports`). And the other history's redo was applied last, which made later good reports void (`again-ledger-old-redo-voids-later-reports`). Reports from before the parting are now sifted through the abandoned history's redos, unless they were saved after it ended (`third-tasks-lost-redo-voids-reruns`).

**What is left.** If the histories have parted, the team must repeat a lost redo of shards. A redo from the series is taken as decided, with no vote. If a team's own redo of that job is being decided in the same instant, the replicas may take different ones.

**Test.** `tests/backup/test_open_in_both.py`.
