# A problem's draws were taken for the tasks

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-sample-index-as-shard`.

**How it showed.** In `problem_id,sample_id,score`, the ten draws became the shards, and the standard error was a third of the true one.

**Cause.** `sample_id` always came before the other names for a task.

**Fix.** If one such id has several values of `sample_id`, the file is refused, and `--shard-by` chooses. With `prompt_id`, the same layout may well mean the opposite.

**A first version,** as an independent test of it by a model showed (`sdk9-spec-shard-by-refused`), also refused a file whose job says which column it is, and ids that agree within each suite.

**Test:** `test_a_problems_draws_are_not_taken_for_tasks` in `tests/formats/test_tasks_of_a_shard.py`.
