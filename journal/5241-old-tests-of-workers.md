# The old tests of workers, one by one

Files are in `tests/cell` unless a path is given. "Same" is a test of the same name, or nearly, with the same story and limits.
The old harnesses are ported as `labs.Lab`, `suspects.Faulty` and `suspects.Wave`. A `Wave`'s shard is one draw that gives the mean of 20 trials, which is what the old one reported.

| Old test | Now |
|---|---|
| **test_crosschecks** | In `test_evidence` |
| fails half its passes; allows no copies; false alarms; closes once cleared; half of its deadline; lost its controls | Same |
| evidence adds up over jobs | Same, as `[few shards]` |
| replays that are whole shards convict | `test_whole_shards_convict`. There is no second test to switch off |
| a check holds only the jobs that its worker has moved | Same name, with one job that it ran and one that it did not |
| a fleet's only job; too short to be sure; a sound suspect that differs from one control | `test_a_fleets_only_job_does_not_close_with…`, at 40, 60, 100 and 150 shards. At 40 it must now be convicted, where it was enough to be named |
| the effect of a worker's draws; a job's first draws wait; evidence grows with rollouts | Screening is gone. Its power is in `…convicted_within_400_rollouts`, and its caution in the next row |
| one impossible task | Same, on a fleet |
| loses a check no more often than its odds | `test_a_sound_worker_wins_no_more_often_than_its_odds_say`, at odds of 2 |
| quick outcomes do not convict; passes that time out | `test_scores_that_are_missing_convict_nobody`, `test_slower_workers_quick_outcomes_are_no_evidence` |
| one control alone convicts nobody | Each set has two controls. `test_of_two_workers_that_differ…`, `…check_that_has_lost_its_controls` |
| **test_screening** | In `test_evidence` |
| a broken worker that has most of the draws | `test_a_fleets_only_job…[60]`, with the same three seeds, and 0.06 for 0.1. Its sound scores are uniform |
| a wave that takes the slow outcomes | Same |
| no first draws are weighed with no standard | `test_a_worker_with_most_of_the_slots_does_not_set_the_standard` |
| **test_limited_checks** | `test_evidence::test_a_check_keeps_to_its_jobs_limit`, with a generator, since single rollouts convict before any check |
| **test_probation** | Same, in `test_probation`. The later job has 1,500 shards for 4,000, so a mended worker must return sooner. Of four ways to regroup a later job one is kept, since probation reads no later job |
| **test_reputation** | Same, in `test_evidence`, but for these |
| an honest fleet is seldom in doubt | `…seldom_holds_a_job`, on a fleet, with the same 15% |
| machines that differ in speed; loses its whole reports | Same, on 30 machines and 5 jobs for 60 and 10 |
| stored evidence on a metric that is not judged | `test_stored_evidence_counts_once_its_metric_is_judged` |
| a mended worker returns; a ban gives no probation | In `test_probation` |
| random fleets finish every job | `test_stalls::test_every_job_that_can_finish_does`, and `test_shares` for instant workers |
| **test_identities** | Same, in `test_evidence`, but for these |
| nor can it make that worker leave | A worker's row is keyed by its team too. `test_frames::test_a_worker_cannot_take_or_stop_the_draws_of_another`, and `…poses_as_another_worker`, whose workers share names and run ids |
| convicted for the team and then for all; for scatter alone | `test_a_broken_shared_worker_beside_a_teams_own_counts_in_no_other_teams_job`. The verdict for all may now wait for another team's first job, which cannot close with that worker |
| **test_digests** | `test_probation::…digests_find_its_metric`; `test_evidence::test_stored_evidence…`, `…loses_all_its_scores`, and the last row. `World` stores every verdict with digests |
| **test_small_jobs** | In `test_slow_fleets` |
| together show a slow worker; long draws are waited for; unlike jobs; it takes three | Same, on a fleet. The first has 1.5 for 2, and heavy tails too |
| a finding lapses | Trials end it: `…returns_though_all_jobs_are_small` |
| a matcher of release 0.10 | No such node can join |
| **test_many_slow_workers** | Same, in `test_slow_fleets`. The busy host is a leader that stands still |
| does not search all of its slow outcomes | `test_cost`: a turn has no Python for each draw |
| **test_labs** | Same, in `test_slow_fleets` and `test_waves`, but for these |
| a lost draw is no older than when its worker died | `World.audit` checks it in every test |
| messages queue for longer than a lease | `test_losses::test_a_leader_that_falls_behind…`, `…that_stands_still…` |
| free slots wait for each other | Slots wait for nothing: `test_dealing` |
| **test_waves_or_killers**, **test_restarted_workers** | Same, in `test_waves`, but for these |
| a wave over 3 s | **Changed.** Its deaths are evenly spread, since the old seed put five within 1 s, which frames now show to be sudden. Its draws take 130 s or more, so that none ends first |
| the workers of one host | **Changed.** It asserts one suspect row, and some unknown draw. `unknown_draws` is rounded up, and is 2 now that ages differ. It also runs with long draws |
| a node of format 12 | No such node can join |
| **test_crossed_faults** | |
| closes with its first draws or lists their loss | `test_unheard::test_every_rerun_is_listed_in_any_mix_of_faults`, `test_redos::test_a_worker_that_is_put_out…`, and `tests/seeded/tasks`, which crosses faults with bans and `from_job`. None allows for ties |
| a first draw counts while its copy is quiet; a copy that no checkpoint lists; a quiet draw is listed; stopped between two draws; lists a loss once | Quiet attempts, checkpoints and clearances are gone: each draw has a row before it starts. `test_unheard` has the same faults, as in `…the_lower_counts_whatever…` and `…dies_before_a_new_leader_hears_it…` |
| **test_bad_news** | A worker sends no counts or rollout numbers, only events of seats. `test_frames` has bad frames, bad hellos and garbage. Searches are in `test_cost` |
| **tests/record/test_scheduler** | Same file. The two tests of goals are one, since a leader now deals on whenever the replicas do not close a look |
| **tests/record/test_uneven** | Same file. Thinning keeps 400 on average, and not exactly |
| **tests/worker/test_reputation** | Unchanged, but workers with differing code no longer share a job: `tests/fleet/test_versions.py` |
| **tests/worker/test_crossed_draws** | Its first worker runs two rollouts at once, since a shard's come in any order |
| **tests/reducer/test_verdicts** | Unchanged, but the stale copy waits for a leader in place of calling `/v1/work/tell`. The test of nodes that know no local verdict is gone with those nodes |
| **tests/reducer/test_nothing_lingers** | Its first test looks in the leader, and also deletes the job after it was recalled |
| **known_issues/test_lost_draws** | Two stay. The later copy: `test_unheard::…the_lower_counts…`. The lost assignment: `test_waves::test_a_grant_that_is_lost_just_before_a_wave_gets_no_age`. The slow host: there are no hosts |
| **known_issues/test_waiting_jobs** | `test_evidence::test_a_job_that_waits_has_saved_every_score…`, `test_slow_fleets::…takes_nearly_all_of_each_job_is_found` |
| **known_issues/test_cells** | `test_slow_fleets`, with 7% for 5% where 0.15 took 6.4%, and with 1.5% on 0.15's own fleet |
| **known_issues/test_verdicts** | Five now run the scheduler (`scheduled.py`) |

Two other tests were changed. `test_shares::test_several_cannot_vouch…` allowed a quick worker 5 draws of each of two jobs. It now allows 10 of both, and no more of either than a sound worker gets.
`test_dealing::test_max_running…` waited for exactly 20 starts, which two starts in one step can pass.
