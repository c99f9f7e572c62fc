# What a job knows of its questions

## An lm-eval job's documents

A job knew them only by number, so two editions of a dataset were paired and carried on. Its `params` now have 8 characters for each task: a hash of the harness's
`doc_hash` of all its documents. A whole run's samples file gives the same hash. Workers, `from_job`, `compare` and a goal's baseline all check it.

- **A hash of only the documents that ran** would keep a job with `limit` from pairing with a whole one, so the hash is of the whole dataset.
- **Inspect's description of questions** would allow for rewording. But lm-eval's files name their shards otherwise, and a document does not hold its prompt, so it was not used.
- **The cost.** One corrected document ends pairing, and documents with pictures do not pair between a job and files. Both are refusals, with `--unpaired` left.

The `params` also name the default filter, so a job that names it pairs with one that does not. A NaN is an unscored document, for a worker and in files.

## Each document's score

With one document to a shard, the connector is now a generator, so the job keeps each score. A batch still keeps only its mean. We read two ways to change that, and built neither.

- **A generator that scores the batch at its first seed.** That rollout would take the whole batch's time against `rollout_timeout_s`, a move would replay the batch, and only one of its draws would be listed as lost.
- **Sending the list as single draws,** as a worker does when a shard has saved scores. The scheduler that is being replaced lists a lost batch with the whole batch's age, and each draw would have a share of that as its length.

When shard functions move to the table of draws, a list's rows are stored anyway. The connector's list is in the documents' order, so it then needs a way to say "do not shuffle", and each row
needs the batch's length. Rollout r of shard `task/d` is document `d + r * (the task's shards)`, which is its name. `tests/known_issues/test_connectors.py` has the test.

## Stored logs

A job that stored several Inspect tasks said nothing of its questions, since their shards alternate and one task's prompt passed for a sample's own words. Prompts are now
found within each task, each task is judged apart, and the job keeps each shard's task. A stored log also keeps one byte for each marked shard's pictures.

## Resumed jobs with no task

[4345](4345-a-from-job-promotes-a-redone-report.md) is still open. The new job must inherit the redo's ranking, which the table of reports, its outranked rows and job tokens all read.
Moving single rollouts to the table of draws rewrites those, and the ranking must then be inherited by both tables.
