# The upgrade to 0.16 stops the cluster once

**Problem.** Format 14 replaces the scheduler and the store of single rollouts. A node that rolled from 0.15 would have to speak both designs.

| Option | Cost |
|---|---|
| Roll from 0.15 | The old scheduler's 20 messages and its rows stay in the source for a release. |
| Stop once (chosen) | One outage, and workers are upgraded with it. The upgrade from 0.4 to 0.8 already worked so. |

## How it works

`OLDEST_PEER_FORMAT` is 14. A reducer waits while it hears an older one, and its claim then raises the map to 14. So no reducer votes at a lower format.
That mechanism existed, and three things were missing.

- **An old program could open a folder that the new one had written.** The map kept it from voting, but it would replay records that it half knows, and judge the archive by its own rules.
  The log's blocks now have format 4, with the layout of 3, from just before the claim. An old reducer opens its log first, and exits with "needs a later release".
  So the new program must store nothing in a new form before `prepare`, since a waiting node may go back.
- **A claim overrode an operator's hold,** left from an earlier upgrade. Dropping the hold would break its promise, so the node waits and names `upgrade finish`. That command now works although every node is outdated.
- **A node that missed this upgrade would have held the next one open unnamed,** because `outdated` skipped formats below the cluster's.

## Tests

`test_stopping.py` has the upgrade from real releases. `test_rolling.py` rolls to a copy of the source whose format is one higher.
Old releases are now compiled to bytecode once. Where `PYTHONDONTWRITEBYTECODE` is set, each of their processes used to compile the source again. That gain was not measured.

| Was | Is |
|---|---|
| Rolling under load from each of 0.9 to 0.14 | A kill under load from 0.9, 0.10, 0.14 and 0.15, with the same checks of saved reports and bytes. The fixtures cover every release. |
| `test_a_job_from_before_keeps_its_meaning...`, `test_only_a_job_from_after_the_last_nodes_upgrade...` | `test_a_job_of_0_9_keeps_its_meaning` |
| `test_the_old_release_gets_no_vote...` | `test_an_old_program_that_starts_late...` |
| `deploy/test_held_upgrade.py` and `test_going_back.py`, from 0.9 | The same, from this release to the next |
| Certificates of 0.9 through a rolling upgrade | The same after a stop |

These were deleted, since they checked only a mixed cluster:

- `test_a_restore_loads_no_job_that_a_running_node_cannot_read`
- `test_release_0_9_reads_a_result_with_a_rerun_from_a_held_upgrade`
- `test_the_checkers_reporters_run_on_the_old_sdk`
- `test_a_node_of_the_release_before_founds_the_same_ledger`
- The `upgrade` mode of `benchmarks/crossed_draws`

## Left to delete

- Every comparison of `known_format` or of a heartbeat's format with a constant below 14, and the tests that fake such a format. Keep those in the commands and the supervisor that can meet a ledger from before the first claim.
- `test_older_sdk.py`, with `model/older_causes.py`. The loads in `test_stopping.py` keep their old SDK through the upgrade, so they must then change SDK at the stop.
- Nothing tests the checker's `--older` with `releases.NEXT`.
