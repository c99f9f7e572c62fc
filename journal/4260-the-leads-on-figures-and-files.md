# The leads on figures and files

Independent tests of 0.12, run by a model, left these with no script.

| Lead | Outcome |
|---|---|
| One hung, preempted draw doubles a mean cost | Fixed: [3442](3442-a-guess-of-mid-range.md) |
| A pass rate of 1.6, and a tag that a cut helper ran | Fixed: [3807](3807-two-leads-on-the-estimator.md) |
| Unpaired ranks have a normal tail | Fixed: [3462](3462-rank-small-group-false-win.md) |
| `pass/cost` covers 67%, and a helper that is only in `others` | Fixed: [3480](3480-two-leads-on-figures.md) |
| A plan from one job of single rollouts is no lower bound | No fix is possible. Tasks that all pass half the time give the same scores as tasks of which half always pass |
| A renamed first metric, and named jobs that fall back to unpaired | Fixed: [3455](3455-two-more-false-passes.md) |
| A goal's baseline ignores bans | Fixed: [3808](3808-a-goal-ignored-bans.md) |
| `regressed`'s column `doubted` | Fixed: `test_regressed_marks_the_tasks_of_a_worker_that_was_doubted_later` |
| A standing has a stale interval | Fixed: [3447](3447-unpaired-comparisons-ignored-bans.md) |
| A shard whose only scores are a cut worker's | Its interval holds the mean without that shard: [3441](3441-a-named-workers-rollouts-in-other-shards.md) |
| Spellings in `--split-by` and tags, the dialects of `--tags`, and promptfoo's `metadata.policy` | Fixed: [3759](3759-tags-metadata-and-spellings.md) |
| NeMo Gym's masked rows | Fixed: [3758](3758-masked-rows-without-indices.md) |
| A spec from one leaderboard list refuses another | Fixed: [3757](3757-leaderboard-lists-could-not-pair.md) |
