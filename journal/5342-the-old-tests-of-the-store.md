# The old tests of ages, redos, grants and the seeded net

`ages`, `unheard`, `redos` and `handover` are files of `tests/cell`. They run real workers' logic, and their `finish` holds every row against what its draw really did.
A matcher and a host are now one leader, so cases that told them apart, or a busy host from an idle one, are one case. "The same" is a test of that name.

| Old test | Now |
|---|---|
| **test_ages:** no matcher; the matcher stands still | ages: `no_leader`. Each age is within 1.1 s under its true one, as before. Grants in spare seats are listed too, with no age, so the count of 8 is of aged draws |
| a slot's wait; draws that keep killing; sudden waves | ages: the same. Ages are held to their true lengths |
| living workers say nothing; lost assignments of a busy host | ages: `say_nothing`, with a limit of 0.4 s for 0.8 |
| quiet draws go on ageing; their news cannot reach | ages: `long_draws_go_on_ageing`, `frames_cannot_reach` |
| dies alone with its host | ages: the same limit on the lean. Those draws now keep their ages, so they are not `unaccounted` |
| brief draws of an idle fleet | ages: the same, with no allowance for 0.05 s. Late news is not a case, since a frame carries its own clock. Nor is the median age, since an age is that of the last frame and is never extrapolated |
| **test_redone_losses:** the first eight, and `redos_take_away` | redos: the same, with the real `after_redos`. **`one_shard_each` failed:** a named shard's running draws were dropped unlisted. Fixed. "Saved whole" is a list function. That one redo suffices is the replicas' (`test_draw_replicas`, and the net's "wrong redo") |
| before format 12 | `test_older_losses`, since only stored lists lack their workers |
| a lone death | redos: the same |
| forgotten copies | Copies' scores are now kept, so stopped ones must keep their ages: [5221](5221-the-old-tests-of-policies.md) |
| old news repeats no attempt number | Numbers come from the table. `Agents.begun` and the net's "granted twice" check every draw |
| **test_random_faults**, **test_random_redos** | unheard: `any_mix_of_faults`; redos: the last test. The same seeds, with no allowance of 0.3 s. A worker cannot be unheard and still answered, so that fault is a cut |
| **test_clearance:** however long unheard; long draws; brief draws; a host that skips news | unheard: the same, and `leader_falls_behind`. A spare seat's grant may be listed with no age |
| waiting costs little | unheard: 93% of full slots, and not of a run without clearances |
| hears once of an end | Frames send nothing twice: `test_frames` |
| heard too late; a copy that starts while the first waits | unheard: `heard_too_late`, `of_two_copies` |
| **test_grants:** a copy that ran ahead; scores that could not be saved; a crash | unheard: the same under a new leader. For a resumed job: the net's `CancelRacesABatch` |
| hears before it has read; old news; an assignment after its reserve | `test_histories`: `draws_run_on_through_a_takeover`, `a_retell_of_an_earlier_session`; unheard: `heard_too_late`, `of_two_copies` |
| a shard that is left out starts afresh | The net resumes with `without_shards`, and checks each list |
| not `seeded` | `test_seeded` ([5221](5221-the-old-tests-of-policies.md)) |
| checkpoints until the longest deadline | No versions are left to overflow |
| **test_handover** | `test_evidence`: `a_new_leader_holds_the_job`; handover: all three, the same. **The first failed:** a new leader that got a job's last scores closed it before the suspect had called, at 0.28 for 0.5. Fixed |
| **test_unheard** | unheard: `dies_before_a_new_leader_hears_it` |
| **test_late_orders** (3) | unheard: `of_two_copies`. The lower number counts, which is fixed before either starts, so no clock decides. Reserves: `test_policies` (`heard_again`, `false_alarm`) |
| **test_held_upgrade, test_mixed_releases, test_older_readers** | No earlier node or worker runs beside this release. `test_stopping` and `test_running_draws` check the stop, the refusal and the listed draws |
| **reducer/test_relisted_losses** (7) | The same file, on rows. Nothing is listed anew, so the two on formats 10 and 11 are `test_older_losses` |
| **test_single_rollouts:** a ban; a new scheduler learns | `test_relisted_losses`; `test_large_claims` and `test_draw_replicas`' claims |
| **test_races_with_reports:** a trial's ticket | No report has a ticket. The net checks that a team's report is refused, and finds the planted `counts_a_trial` |
| **test_missed_deletions:** never scheduled | The same, on a claim. **It failed:** a leader loaded such a job. Fixed |
| **test_cut_links**, **test_cut_by_deadline** | The net's `LinkIsCut...` and `LastRolloutHangs...` |
| **test_job_errors:** a rule that raises | `test_goals`: `rule_raises` |
| **test_provenance:** a `from_job`'s failed shards | `test_older_losses`: `one_that_had_failed`. Only 0.15 noted a task's failures |
| Tests that faked a format below 14, in `test_provenance` (2), `test_absences`, `test_confirmed_close`, `test_verdicts`, `test_zones`, `test_shares_in_upgrade` (3) and `test_older_sdk` (2) | Deleted with those checks. `every_job_waits_until_the_cluster_has_been_upgraded` has the rule that is left |
| **seeded/fleet.py,** and tasks in `singles.py` | `tasks/`, which gained shard functions, `replicate`, `parity`, goals, groups, `without_shards`, peeks, liars and both planted bugs. It has no top-ups, and no garbled fragments (`tests/fleet/test_parity.py`) |

The net's oracle now allows four things, which other changes of this release made true: a copy is stopped once an earlier draw is scored; a draw is overdue sooner than 1 s just before a deadline;
a shard function's failure gives up the rest of its shard; and a redo that is repeated after its job's deletion gets `Conflict`. Its histories count no such stopped copy as a loss.
