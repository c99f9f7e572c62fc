# One task's lm-eval file landed in other tasks' shards

Found by an independent test of files, run by a model (`files-lm-eval-parts-wrong-shards`). After each task's file was
reported alone, a job was final at 0.85 for 0.6.

**Cause.** A lone task is numbered by `doc_id`, and `report` looked names up only for files with no numbers. How a file is
numbered depends on what else it holds.

**Fix.** `formats/fitting.py` is the one path from files to a job. It looks up every report's own name and scope, whatever
number the file gave it. A `shard` column that fits both the job's numbers and its names is refused. The same path serves a
`job` column, and names of any length.

**Test.** In `tests/formats/test_parts.py`: `test_a_random_split_gives_the_reports_of_the_whole_or_is_refused`,
`test_each_lm_eval_task_lands_in_its_own_shards`.
