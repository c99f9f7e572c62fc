# Which repeated rows are refused

**Problem.** A task's second row may be a further rollout, a rerun, another model's, or another task under a reused id. 0.4.0 always
took the first reading: two models at 0.9 and 0.1 read 0.5, and a resumed run's 0.9 read 0.75.

| Rule | Verdict |
|---|---|
| Refuse every repeat that has no rollout column | Safe, but refuses the commonest honest file |
| Refuse unequal counts in a scattered order | Refuses any parallel run that lost one rollout |
| **Refuse when scores differ, and either most tasks have one row or the extra rows all follow a complete pass** | Chosen |

My first version applied "most have one row" to `shard` columns too, and refused two small, honest fixtures. A shard is a batch of
rollouts by definition, so only the second sign applies there.

A list of headings (`model`, `agent`) cannot be complete, so any column of names that every task has equally often is refused too.

Still read as rollouts, since nothing in the file shows otherwise: a whole run appended to itself with no rollout column, and files of
equal length whose ids restart. The second has the right mean.

**Logs** carry times, so the later run counts, and no option is needed. Inspect records neither a reducer's options nor that its reduced
scores are stale after an edit. Both show as a difference between the stored reduction and one recomputed from the epochs. A score's
history, or another sample with the same scores that agrees, marks an edit; any other difference is taken for options. I expected
an edit to be stale under every reducer, but summaries are rewritten, so only stored reductions are.

**Cost.** On a million CSV rows (8 reserved cores, data in memory, three alternating runs), a file with a `model` column and 0/1 scores
first went from 3.4 to 4.3 s (one run), for turning every cell of that column into text. Skipping a constant column, and summarizing
pass/fail shards once for each count of passes, gave 3.7 to 4.0 s against 0.4.0's 4.1 to 4.5; the two were not timed apart.
Graded scores in 500,000 tasks take 7.8 to 8.4 s against 6.6 to 8.0. Nearly half of that is `summarize`, once a shard, which is kept
because a file must give the same bits as the SDK.
