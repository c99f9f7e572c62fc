# What the checker could not see

**Found by** a review of the checks, run by a model. Row K42 of the known bugs is here too.

The load had no held job, and the rules took any `map_ended` or `inferred` close. They checked coverage for the first metric only, and ignored
peeks and which rival counts.

| Added | Forgery that it catches |
|---|---|
| A held, manual or `auto` job whose `close` a redo undoes, and a held-up copy of that `close`: `undone_close_stays_undone` | `map_ended` in its progress; its last `close` taken out |
| `inferred_after_a_silence` | Its cause changed to `inferred` |
| `peek_holds_the_saved_reports` | Another coverage; another estimate |
| A sparse second metric, in `status_fits_coverage` | That metric taken out of the counted reports |
| `earliest_report_counts` | A rival that was saved first |
| Late rivals: `heir_has_the_lowest_late_attempt` | A higher attempt |

Two forgeries were missed now and then. That of `clipped_is_flagged` tried the first 60 final jobs, and now tries those with an absurd claim. That of
`rollout_coverage_is_right` needed a job far short of rollouts, which a short run might not draw, so each play of that scenario now has one.

A first `earliest_report_counts` took two reports through one node to share a clock, and failed where clocks are minutes off. A relay stamps what it
passes on, so the rule was wrong. It now holds for any two nodes, past the skew that the jobs' times of acceptance show.
