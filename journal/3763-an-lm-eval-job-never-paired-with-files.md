# An lm-eval job never paired with the harness's files

No script. A lead from an independent test of the connectors, run by a model.

**Cause.** A job names a document by its task and id, and a file by its id and hash.

**Fix.** A file's evaluation also has the job's kind of names, which are tried against any side that is no such file.

**Test.** `test_an_lm_eval_job_pairs_with_the_harnesss_own_files`.
