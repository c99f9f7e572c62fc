# Jobs whose samples differ only in metadata paired by their default ids

**Found** by an independent test of the clients, run by a model: `clients-metadata-jobs-mispair`.

**How it showed.** Every sample had one input, and its task in `metadata`. After one was dropped, two jobs paired by shifted ids, and `regressed` listed 16 of 59 unchanged tasks. Their logs paired rightly.

**Cause.** The connector never read metadata for this, and described no questions if half of the texts repeated.

**Fix.** It hashes the metadata as the reader of logs does, and describes any samples that differ at all. Metadata may vary from run to run, so only keys that agree are evidence.

**Test.** `test_jobs_whose_samples_differ_only_in_metadata_pair_by_it_unless_it_varies`, in `tests/analysis/test_inspect_sides.py`.
