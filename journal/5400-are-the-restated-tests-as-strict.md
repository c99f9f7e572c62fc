# Are the restated tests as strict?

A review of the tests that changed with the scheduler, from `43d4eea6` on, by someone who wrote none of them.

**Method.** Of 3,890 test functions, about 370 names are gone. Each was matched against the tables in 5201, 5221, 5241, 5263, 5280, 5300, 5342 and 5360.
Tests of workers, reducers, migration and the seeded net that kept their names were compared line by line, and those of the scheduler by their assertions and parameters.
Of the renamed tests, only a sample was compared. The new harnesses were not audited, and no bug was planted in them.

## Looser, and restored

| Test | What had changed | Now |
|---|---|---|
| A limit's equal shares | 4.5 of 6, for 5 | 5 passes: each owner runs 5.3 |
| An overdue draw's time | A range of 2.4 s, for ±0.1 s | ±0.1 s passes, with turns of 25 ms. With 50 ms, four seeds were 0.09 to 0.12 s late |
| A copy is a ready stand-in (in no table) | 101.5 s, for 101 | 101 passes, with turns of 0.1 s for 0.25 |
| A silent worker's draw gets no declared score (listed as the same) | It no longer asserted the listed time-out | Passes |
| A wave over 3 s | All eight cases had other times and lengths | Seven have the old ones. In the eighth, five deaths fall within 1 s, which is one moment by the documented rule, so it keeps even times |
| A host's wave | Any number of unknown draws, for 1 | At most 2, with exactly one suspect row. The count is weighted and rounded up |
| `stories.MENDED_FROM` | It skipped 81 steps of three stories | Only the 17 that differ, and each must differ. Their new answers are not pinned |
| An error in a limit's keeper | 5360 says that it is with the limits. It was nowhere, **and the error was no longer contained** | Fixed in `lending.py`. `fleet/test_keepers` failed before that |

## Looser, and the system fails the old limit

Each is now an expected failure in `known_issues/test_since_0_15.py`. The looser tests stay, as guards.

| Old limit | Measured |
|---|---|
| An error in one job holds up no other | While one job's load raises, a sound job of that task has no leader, whoever owns it |
| Each of three quick workers wins at most 5 of each of five jobs | 6, and 8 with turns of 0.25 s. The restated test also had two jobs for five |
| Waves cost under 1.4% extra rollouts | 1.58%. This expected failure had become a passing test, with another fleet and 1.5%, and had left the known issues |
| A slow worker's copies start by 6.5 s | Its restated test allows 7.25 s |
| A weak worker is convicted within 48 shards, which is 5201's figure for 0.15 | 108 |

## Rightly changed

| Test | Why |
|---|---|
| The seed shuffles the shards | Weaker, but no page promised an exact order, and a fixed one would give each worker the same shards. Looks keep theirs |
| A stall of 0.8 s, for 1.5 | A choice: starts must be back within 2 s. Both sides are still tested |
| Stopped copies keep their ages; `job.lost` | The old rule leans by 1.4 standard errors, and the new test allows 0.6. `job.lost` now agrees with a result |
| 7% for a small job's slow workers | Their first draws alone are 6.4%, so 5% could not be met |
| One of a sound job's first draws may restart; four may start while nothing can be saved | 0.15's manual has the first. The second is the spare grants, which are saved already |
| `failing_shards_cost_three_attempts`, `parity_carries` | The behaviour changed, and the changelog says so |
| `a_worker_that_dies_for_good` | A worker now holds its next grant, so the old staging has no meaning. It asserts exactly one interruption |
| The waits in `wholly_new_replicas` and `seldom_judged` | They end the staging, before anything is measured. The assertions are the same |
| `test_the_last_frame` | A notice of the close may follow that frame, and is now asserted too |
| The four allowances of the net's oracle | Each needs evidence from the run, and "sound worker convicted" is new |

**As strict:** `killed_in_its_grace_time`, `native_code`, `cut_off_hands_in`, `replicas_in_two_zones`, `fails_or_hangs_once`, `banned_worker_does_not_return`, `cell/test_resumed.py`,
`faults/test_remote.py`, and both tests of `tests/security`. A worker that claims another team is now only in `worker/test_teams`.

**Looser, and left:** `a_job_that_fails_everywhere` no longer checks the workers' standing, but keeps its limit of 7 s. Several of 5221's tests run fewer seeds or shorter times in CI.

**Gone, and in no table.** Besides the keeper's:

- `background.call` and the switch `CLIPPOOL_CELLS` are deleted with their tests, and so are two tests of what cells could not yet run, and one of checkpoints.
- Five of `cell/test_evidence` were renamed or merged there.
- `known_issues/test_ages` and one of `test_cells` are now histories of the net.

## Promises

`docs/promises.md` is unchanged, and `docs/limits.md` weakens nothing. The scheduling pages had these changes with no line in the changelog, which now has them:

- The first draw is the first to be granted, and not to start.
- A silent worker is awaited for up to 2 minutes, and not 5 s. One that returns after that loses its draws.
- A limit counts a rollout from its grant.
- A task has one leader, which an internal error or a stall of about a second interrupts.

Each line of the known issues has its expected failure. The line on a surge has one only for its 503s, as before.
