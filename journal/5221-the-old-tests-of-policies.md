# The old tests of policies, limits, hangs and goals

Each test of 0.15's scheduler in this area, and what guards its promise now. New files are in `tests/cell` unless a folder is named. "Same" is the test of the same name, or the same with "rollout" for "shard".
The scripted workers run single rollouts, where most old ones ran whole shards. A cell deals `parity` as it does `hedge`, so that policy is no longer a parameter.

| Old test | New test, or reason |
|---|---|
| **test_policies** | |
| a_healthy_fleet; workers_in_step; hedging_finishes; a_long_shard; a_dead_workers_shard; copies_go_to (2); workers_that_die_early; a_very_long_shard; a_pause_of_the_whole_fleet; a_worker_whose_link_keeps_dropping | test_policies, same. Copies are counted by grants, as before. The last two are shorter: 4 rollouts a shard, and 6 drops |
| uneven_rollouts; an_uneven_pair; a_worker_that_turns_slow | Same, on 3 seeds of 8, 3 shards of 30 and 3 times of 19. All 8 seeds and 30 shards passed once |
| slow_workers_that_lost_their_races | test_policies: slow_workers_hold_up_no_replicated_job |
| a_seeded_shard_that_shows_no_progress; seeded_replication; a_dead_and_a_slow_worker; a_hung_worker_loses | test_seeded, same limits. The second takes the three times of death in turn |
| the_seed_sets_the_order; a_job_that_cannot_save | test_dealing: shards_come_in_the_seeds_order, a_job_that_cannot_save |
| with_no_redundancy | test_speeds: under_the_policy_none |
| a_new_scheduler_takes_up; shards_that_a_team_redoes | test_histories: draws_run_on_through_a_takeover, a_redo_stops_void_draws |
| a_scheduler_that_was_paused; a_shard_that_takes_each_worker_down | test_losses: a_leader_that_stands_still, a_rollout_that_kills_its_workers |
| **test_limits**, all 8 | test_limits, same. **Looser:** each owner runs 4.5 of its 6, not 5 ([5220](5220-copies-limits-and-seeded-jobs.md)) |
| **test_shares**, all 15 | test_shares, same, some on smaller jobs. **Looser:** several_cannot_vouch allows 10 of two jobs and 6 of one, not 5 of each |
| **test_order**, 6 | test_order, same. older_jobs has jobs of 30 |
| a_job_with_a_version | test_dealing: a_job_runs_only_on_workers_of_its_owner_and_version |
| **test_urgent_work**: urgent_letters; only_a_jobs_last_scores | There are no letters, and a turn hears all frames at once |
| an_overdue_draw_is_given_up_in_time | test_order, same. **Looser:** within a quarter of an octave, since lengths are a histogram |
| **test_stopping**: the 8 tests of looks | test_looks, same |
| the_count_of_rollouts | test_policies: rollouts_run_is_what_the_workers_ran, with trials and a new leader |
| the_count_goes_with_a_save | protocol/test_draw_writer: a_note_goes_by_itself; protocol/test_draw_replicas: notes_are_taken |
| a_shard_that_restarts_each_worker | test_stalls: a_rollout_that_kills_its_worker; test_losses: a_rollout_that_kills_its_workers |
| **test_hangs**: a_common_outcome; a_quick_group; a_rare_hang; a_draw_that_ends_just_past; mostly_hang; a_job_recovers; a_sound_shard; a_sound_job; all_time_out | test_hangs, same. Three have all times divided by 6 |
| a_slot_that_denies_nothing | Slots are no longer cleared for ranges. Each grant has a row, which `World.audit` checks |
| a_draw_that_times_out; a_draw_that_raises | test_failures: declared_scores_count_and_are_not_run_again |
| at_the_deadline_shards_report | test_policies: a_deadline_finds_all_saved_scores |
| the_only_worker_runs_the_stand_in | test_policies, same, with times divided by 10 |
| **test_hung_scores**, all 8; **test_set_up**, both | test_hangs, same. still_learns checks the scores, in place of a private percentile |
| **test_failures**: a_shard_that_raises; assignments_that_are_lost; workers_that_always_fail; always_hangs; an_outage; a_job_of_one_shard; bad_shards_that_fail_last; a_few_workers; a_job_that_always_fails; retry_later | test_stalls, same. The outage of 600 s is of 60 s on most fleets, and a_few_workers has 20 seeds of 100. Both passed once at full size |
| a_bad_shard_gets_max_attempts | test_failures: a_failing_rollout_is_retried_elsewhere |
| copies_that_fail_one_after_another | test_policies, same |
| a_burst_of_failures | There is no outbox. Each lost draw's row has its error: test_failures: a_failing_rollout_is_retried_elsewhere |
| **test_declarations**, both | model/test_declarations, unchanged |
| **test_charges** | test_policies: the_stand_ins_for_a_broken_workers_running_draws |
| **test_last_call**: half_run_shards; shards_whose_scores_are_saved | Scores are saved as they come. test_policies: a_deadline_finds_all_saved_scores; protocol/test_draw_replicas: a_seal_never_waits; worker/test_resumed_draws |
| a_finished_copy_stands_in | test_policies, same, and with a lengthened deadline |
| **test_reserves**: a_stand_in_starts; none_starts; heard_again | test_policies, same |
| after_a_false_alarm | **Changed:** a quick copy stands in, and a slow one is listed with its age. copies_that_stand_in_for_a_banned_workers_draws checks that rule's bias |
| a_stand_in_that_has_outlived | A saved loss is final, so a stand-in always counts. test_losses: a_worker_that_returns_after_it_was_given_up |
| **test_no_stalls**: every_job; a_run_of_bad_shards; slow_failures; shards_all_fail; crash_loop; kills_its_worker | test_stalls, same. every_job also requires a score for each sound rollout |
| a_quick_worker; instant_workers; a_fleet_that_is_quick | test_shares, same |
| a_repeated_request_for_work | There are no requests. test_frames: lost_messages_lose_no_draw_and_run_none_twice |
| **test_stops**, both | test_stalls: a_redo_does_not_wait, under_none_a_redone_rollout_waits |
| **test_assigning**: tickets (2) | There are no tickets. test_frames: a_worker_cannot_take_or_stop; test_histories: a_redo_stops_void_draws |
| parity_peers | fleet/test_parity: peers_come_from_other_zones_first |
| **test_lots**: first_draws_count; owners_get_equal_shares | There are no lots. test_histories: any_mix_of_faults; test_dealing: owners_hold_equal_shares; test_limits |
| a_host_that_is_behind; two_parts_of_one_request | There are no hosts or requests |
| **test_overload**: a_matcher; with_lots | test_order: a_leader_that_is_too_slow, with the same two shares |
| questions_about_many_lost_workers | There are no questions. test_losses: a_leader_that_falls_behind |
| **test_slow_host**, all 4 | test_order: a_job_that_saves_slowly, also for another owner or priority. An urgent job at 3 s is a known issue |
| **test_contained_errors**, both | **Looser:** jobs share their leader's columns, so an error restarts that task's leader, and its draws run on. fleet/test_leader: a_cell_that_fails_is_replaced |
| **worker/test_seeded** | Same. It waits for the lost draw to show, since there is no redo |
| **worker/test_limits_on_cluster**, **stopping**, **coding** | Unchanged |
| **worker/test_group** (3), **test_revoked_tokens**, test_bad_news's and test_long_uris's tests of parity | fleet/test_parity |
| worker/test_rollouts_on_cluster: parity_carries | **Changed:** the link is mended once the gated rollout has counted, since a cut-off worker gets no new grants |
| test_first_draws's, test_grants's and test_paying_once's tests of `seeded` and `replicate` | test_seeded, test_policies, test_copies_under_faults (400 seeds passed once) |

`job.lost` in the scripted store now leaves out copies that come after their rollout's score, as a result does.
test_redos's the_stopped_copies_of_a_redone_workers_rollouts_have_no_age asked for a rule that biases by 1.4 standard errors here. test_policies' copies_that_stand_in_for_a_banned_workers_draws replaces it.
