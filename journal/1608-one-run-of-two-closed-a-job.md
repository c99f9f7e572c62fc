# One run's log closed a job that planned two

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-log-parts-close-planned-job`.

**How it showed.** A job with `rollouts_per_shard=2` went final on the first run's log or lists, with a coverage of 100%. A CSV was refused.

**Cause.** Only rows of single scores were held against the plan of a spec that was not printed.

**Fix.** All files of scores are. Clusters and whole lists may be uneven, so they pass if their largest shard fills the plan.

**Test:** `test_one_run_of_two_is_refused_whatever_its_format` in `tests/formats/test_parts.py`.
