# One checker, from two

## The problem

There were two checkers of the same promises. `simulate/chaos` (1,240 lines) drove the SDK and kept packed rows.
`checks/independent` (2,350 lines, untyped, outside CI) drove plain HTTP and kept JSON. Each had rules and faults that the
other lacked, so no one run showed everything. Both also knew the old core from inside: the first its packed report, the
second its SQLite tables and etcd values. Neither would have outlived the move to partitions.

## Options

| Option | For | Against |
|---|---|---|
| Port the second's rules onto packed rows | About ten times less memory a report | Rows cannot hold invalid reports, metrics or a wrong token, and the layout was about to change |
| Port the first's load onto the JSON record (chosen) | One record for every transport; rules read what users read | 790,000 reports and 145,000 calls take 38 s to check and forge, on four cores |

The SDK's killed workers became a small program that reads batches on stdin. The load's own process records
what it hands over and what comes back, so a kill loses no record, and the program runs on an older release too.

To ask what a disk holds without opening it, I weighed searching its bytes for a job's id (fails once anything is
compressed), a counter from the service (the service's own word) and starting a cluster on the disk alone. The last costs 10 to 25 s a disk,
and is stricter than reading keys was: it compares every result and every list of reports, byte for byte.

## Where each old rule went

Where both had a rule, the new one fails if either would have.

| `simulate/chaos/checker.py` | Now |
|---|---|
| An unexpected status | `answers_are_documented` |
| A valid report refused as `invalid` or `not_assigned` | `refusals_are_right` |
| Reports saved for a job that nobody saw | `unknown_jobs_are_refused`, now for any job never seen, not only one never submitted |
| 404 or 429 after acceptance | `never_lost` (404, 429 and 201) |
| `unknown_job` after acceptance | `refusals_are_right` |
| 200 for another spec, 409 for its own; id, spec or time changed | `one_spec`, which also checks the defaults of the fields not sent. The drawn seed is left out as before |
| Accepted and never closed | `closes_in_the_end` |
| A result, or its reports, reads differently | `same_bytes` |
| Running after closed | `never_running_again`, now also for a job that never shows a result |
| A cause that had not happened; incomplete before the deadline | `closed_for_a_reason`. A task that cannot fail must still end by `all_shards` |
| Status against coverage; an estimate only if final | `status_fits_coverage` |
| Coverage, counted and missing agree, exactly | `shards_add_up` |
| Saved is counted; `closed` is not | `saved_is_counted` |
| Counted reports cannot be read; double count | `one_report_a_shard` |
| Made-up report; a task's report follows from its seeds, exactly | `counted_was_sent` |
| Every field equals `pool`, to the bit | `figures_follow_from_reports` |
| The lowest attempt wins | `lowest_attempt_counts` |
| Conflicts flagged, and only those | `conflicts_are_flagged` |
| Removing the farthest report | `bound_holds`, which removes the lowest and the highest, one of which is the farthest |
| A large n is flagged | `clipped_is_flagged` |
| No recovery in 90 s; tracebacks counted | `recovers`; the same |

The 27 rules of `checks/independent` keep their names, except for these:

| Old | Now |
|---|---|
| `conflicts_are_flagged_without_estimate` | Part of `conflicts_are_flagged` |
| `roles_are_needed` | `wrong_calls_are_refused` |
| `answers_are_documented`: a receipt's counts | `receipts_add_up` |
| `saved_is_counted`: `from_job`'s shards | `heir_has_the_counted_reports`, from the heir's first answer on |
| `backup_is_whole` read each backup's tables | Each backup's own account is checked. `--copies` of them, and the last, are restored and compared byte for byte; before, only the last was. A large `--copies` restores all |
| `healthy_means_copied` read the archive's keys | A cluster is started on the disk alone, for `--copies` mended disks and all three at the end |
| `spool.py` | `spools_lose_nothing` under load, and the trial `workers_with_spools_are_killed`, at the same sizes |
| `doctor.py` | `--forge`: all 36 forgeries, and more |
| `copies.py` timed each job's third copy, on separate machines | **Narrower.** It read SQLite. What is left is the check of all three disks 25 s after the last fault, on one machine |

Rules that had to give way to a new promise, and by how much:

- `refusals_are_right` allows `unavailable`, `void` for a report that the result's `redone` makes void, and `unknown_job` for a
  report sent before the job was first seen. The second checker never sent one that early; the first allowed it.
- `saved_is_counted`, `progress_holds_saved`, `lowest_attempt_counts` and `conflicts_are_flagged` skip void reports. A saved report of the
  redo's own generation must still count.
- `status_fits_coverage` uses rollout coverage, which is coverage when nothing is `unscored`.
- `listing_is_whole` excuses skipped jobs, but not repeats or disorder, if a page says `partial`. The last listing may not be partial.
- `interval_allows_for_missing`: version 2's `interval` already allows for missing shards, so widening it again would count them twice. Both
  intervals must hold the estimate with the missing shards at either end of the range, and the second must hold the first.
- Results of another estimator version, as in an upgrade, are not pooled again. The old README asked for the same release for that reason.

## Faults and trials

All 29 faults of the first keep their names. From the second: `pause_two` is `pause-two`; `lose_packets` is `lossy-peers`; `empty_disk` and
`old_disk`, with their two kills while copying, are `wipe-disk-interrupted` and `ancient-disk`; `delete_archives` is `delete-archives`; `rot_everywhere` is
`zero-pages`, and the trial `bad_pages_meet_backups_and_restores`; `tear.py` is `partial-writes`, `cut-logs` and `holed-logs`; `--upgrade-from` and `--and-back` are
`--older` and `--upgrade`. The rest were in both. The kills while copying now come 0 to 0.4 s after a reducer first answers, since the
share copied cannot be seen from outside.

The trials keep their names, but for three that named SQLite's kinds of page. `other_pages_rot` is `first_pages_rot`, which zeroes each
of the first six pages in turn. `an_index_page_rots_on_every_node` and `the_same_jobs_rot_on_every_node` are
`the_same_page_rots_on_every_node`, at three places. Results now lie in the archive too, so it accepts a loss that an operator is asked about,
and bounds it by half of the jobs, not by 30. Two trials add their fourth node after the damage, since a healthy one would now take its copies at once.
 New: `a_bit_flips_in_each_file` and `two_of_five_nodes_are_away`.

## What is promised, and what checks it

| Promise | Checked by |
|---|---|
| The five promises | The table in `docs/internals/checker.md` |
| A quorum is of one epoch; a returning replica takes part only once recovered | `saved_is_counted` and `same_bytes`, under the disk faults |
| "Running", "not found" and `unknown_job` need a quorum; `closed` a decided result | `never_running_again`, `never_lost`, `refusals_are_right`, with readers that stay at a cut-off node |
| 429 comes only before any accept | `refusal_leaves_no_trace`, `never_lost` |
| A redo races the seal, is safe to repeat, turns workers into shards once | `redo_is_recorded`, `redo_takes_the_right_shards` |
| A spooled bad report stays void | `void_stays_void` |
| Late reports are kept, and taken over as of acceptance | `heir_has_the_late_reports`, `counted_was_sent` |
| `from_job` keeps flags and seed, refuses other `params` or `seed`, honours `without_*` | `heir_has_the_counted_reports`, `wrong_calls_are_refused`, `counted_was_sent` |
| A failure is per report, and never looks saved | `receipts_add_up`; the saved reports of a 503 must count; the trial with five nodes |
| A partition with no quorum fails alone, and the listing says so | `listing_is_whole`; the trial with five nodes |
| `close` defaults to manual without `min_coverage`; `close(expect=)` waits 2 s | `one_spec`, `closed_for_a_reason`, `expected_shards_are_awaited` |
| `rollout_coverage` decides, and `progress.short` lists | `status_fits_coverage`, `rollout_coverage_is_right` |
| `peek` is no result; `explain` agrees | `status_fits_coverage`, `explanations_agree` |
| Checksums on everything stored | The five flip faults and the trial, through `same_bytes`, `never_lost` and `backup_is_whole` |
| Not checked here | The estimator's statistical targets, the scheduler's verdicts, named tokens and owners, search filters |
