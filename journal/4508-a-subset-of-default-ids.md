# A subset of default ids passed for a dataset's own ids

**Found** by an independent test of the clients, run by a model: `clients-subset-of-default-ids-mispairs`.

**How it showed.** Two runs of the same 60 ids of 2,000 had no question in common, since an earlier sample had been dropped. They paired, and `regressed` listed 16.

**Cause.** Ids that were all above the number of shards were taken for a dataset's own, and their questions were never compared.

**Fix.** Ids may be a count if they are within the dataset's size. A job's `params` already say whether they are.

**What failed.** A log's own `dataset.samples` was not enough: the connector gives Inspect only the samples that it runs. It now puts the whole size in the log's metadata.

**Test.** `test_a_subset_of_default_ids_pairs_no_other_questions`, in `tests/analysis/test_inspect_sides.py`.
