# Clusters made samples weigh by their epochs

Found by an independent test of files, run by a model: `files2-inspect-cluster-reweighs-tasks`.

**How it showed.** A task with five epochs, beside one with clusters and one epoch, counted five times: 0.208 for 0.425.

**Cause.** Clusters weigh by their rollouts, which stand for samples only if all have as many epochs.

**Fix.** Where they do not, each sample is one rollout, with the mean of its epochs. A printed spec says so in `params`, since one task's log alone does not show it.

**Tests.** `test_samples_weigh_alike_beside_clusters_whatever_their_epochs` in `tests/formats/test_same_run.py`.
