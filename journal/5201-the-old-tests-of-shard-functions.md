# The old tests of shard functions and first draws

Each test of 0.15's scheduler in this area, and what guards its promise now. Files are in `tests/cell` unless a folder is named. "Same" is the test of the same name, or nearly.
A test that has a `form` runs on rollout functions, generators and lists, with the worker's real logic. Its audit checks that each draw that began is counted or listed with a true age, and that no other is said to have run.

| Old test | New test, or reason |
|---|---|
| **test_first_draws** | |
| a_quick_outcome; rollouts_spread; a_slow_worker_holds_up_no_job; a_lone_death_keeps; a_rollout_that_always_fails; a_failing_worker; losses_that_await; every_lost_draw; a_generator_that_cannot_replay; a_generators_scores_and_losses | test_first_draws, same |
| a_function_that_returns_a_list; a_crash_loses_one_draw; a_new_scheduler_hears_of_first_attempts | test_first_draws: a_list_loses_all, an_error_loses_one_draw, a_generators_first_draw_counts |
| under_any_faults | test_runs: 24 histories in CI, and 300 were run once. tests/seeded and tests/faults/fleet have shard functions too |
| a_worker_whose_other_draws_show_it_slow; a_slow_worker_gets_only_trials | test_speeds: a_slow_workers_draws_are_stopped. test_first_draws: a_slow_workers_calls_are_stopped |
| a_worker_that_returns_in_time | **Changed.** A worker that has been given up loses its draws, with their ages, even if it returns before their stand-ins end (test_losses: a_worker_that_returns_after). Before that, test_policies: a_worker_that_is_heard_again |
| starts_that_a_new_scheduler_cannot_see; draws_that_were_never_saved | No draw starts unsaved. test_first_draws: nothing_starts_while, a_start_outlasts, a_grant_whose_worker_is_never_heard_again |
| a_job_closes_without_an_overdue_draw | test_failures: a_job_closes_without_overdue_draws |
| under_replicate; a_seeded_job_races; a_race_that_was_decided | test_policies and test_seeded, same |
| unaccounted_draws_widen; a_draw_that_the_deadline_cuts_off; a_lone_death_is_not_blamed; a_sound_workers_lost_draw | test_paying_once, same. The third failed, and `silence` was fixed |
| **test_paying_once** | |
| a_preempted_workers_draws; draws_that_a_wave_takes | test_first_draws: losses_that_await, a_start_outlasts. test_histories: a_zone_that_takes_the_leader |
| a_scheduler_that_another_has_replaced | test_histories: a_deposed_leaders_grant. tests/fleet/test_led_jobs: a_deposed_leader |
| a_rollout_that_one_replica_lacks | test_histories: a_score_is_kept_by_its_worker. tests/protocol/test_draw_replicas: the_seal_has_every_row |
| a_job_that_resumes_a_cancelled_one | test_resumed: each_keeps_the_age |
| a_start_outlasts; nothing_starts; a_job_that_adds_rollouts; seeded_is_checked; the_first_copy_of_a_list; a_list_that_dies | test_first_draws, same |
| an_assignment_that_died; a_job_whose_workers_all_got_a_sigterm | test_first_draws: a_grant_that_never_arrived, workers_that_get_a_sigterm |
| a_sound_workers_slow_draw; a_lost_draw_outlasts_a_redo; a_copy_of_a_redone | test_paying_once, same. The leader moves at the redo |
| a_list_adds_a_fair_sample | tests/worker/seated/test_shard_functions, same. The worker takes the sample now |
| under_any_faults | test_runs |
| **test_successes**, all 9 | test_first_draws, same. **Looser:** a_job_that_fails_everywhere checks the next job's slots, and no longer the workers' standing. **Changed:** a shard with no score is retried only if it is a list |
| **test_long_replays** | test_own_scores: only_a_mended_worker_returns, in each form |
| **test_own_scores** | |
| The first 4 on `replicate`; the 5 on hard shards; the_only_able_worker (the second) | test_own_scores, same. A liar 7 times as quick took 95% of the first draws and was not convicted, so a worker whose copy is outrun now gets the next first draw |
| blocks_in_which; bad_shards_in_every_block; nor_does_one_shard; shards_that_fail_everywhere | test_own_scores, the same worlds and times. Evidence has no blocks that wait for a retry |
| blocks_that_await_a_retry; they_are_scored_before; a_first_retry | test_own_scores: a_weak_worker_is_convicted_before. **Looser:** within 600 starts, where the goal's test had 2 s with retries turned off. That worker is convicted after 50 to 90 of its shards, and in 0.15 after 32 to 48 |
| shards_of_typical_length | test_own_scores, in a quarter of the time. **Looser:** one draw may be restarted, as test_hangs requires |
| news_from_before_a_redo | There are no tickets. test_histories: a_redo_stops_void_draws, a_retell_of_an_earlier_session |
| a_worker_that_the_team_redid; none_reruns_a_banned | test_paying_once, same. The second's worker is cut off and not paused, so its rerun waits for a slot. test_stalls: under_none_a_redone_rollout_waits has the cleaning up |
| **test_first_scores** | The 4 unit tests went with `late_workers`. The last is test_first_draws: a_new_fleets_slow_worker. **Looser:** copies start by 7.25 s, not 6.5 s. test_slow_fleets has more |
| **test_split** | One leader has a whole task, so there are no homes, hosts, matchers or letters |
| lost_letters | test_first_draws: lost_messages, under `none`. test_frames: lost_messages |
| the_loss_of_a_third; draws_that_die_with_their_hosts; two_hosts | test_first_draws: a_new_leader_lets_each_call_go_on, every_lost_draw. test_histories: a_fenced_leader, a_later_grant_that_resurfaces |
| a_wave_is_seen; a_new_matcher | test_waves. test_histories: a_zone_that_takes_the_leader |
| a_broken_worker; an_instant_worker; owners_get_equal_slots | test_evidence: whole_shards_convict. test_shares: it_gets_no_more. test_dealing: owners_hold_equal_shares, an_urgent_job |
| a_slow_workers_quiet_draws; a_machine_that_stands_still; the_quiet_attempts | test_first_draws: a_slow_workers_calls, same, the_calls_of_a_cancelled_job |
| a_draw_that_starts_while_its_stop; a_clock_that_overtakes | test_runs' audit. test_unheard: of_two_copies |
| letters_that_wait; draws_that_waited; starts_are_told_soon; a_lazy_worker | Each frame has every start and age, by the worker's clock. test_ages, and the audit |
| a_job_closes_just_as | test_overdue |
| long_draws_cost; a_shard_of_short_rollouts; one_hosts_jobs | No news passes between nodes. test_cost bounds a turn, and each rollout's row is a known issue |
| workers_that_every_job_refuses | test_stalls: a_job_that_always_fails_takes_little. test_first_draws: a_job_that_fails_everywhere |
| **test_delivery** | |
| an_assignment_that_never_arrived; the_question_is_repeated | test_first_draws: a_grant_that_never_arrived, a_grant_whose_worker_is_never_heard_again |
| an_older_workers_silence | No older worker is served |
| a_late_denial; never_starts; denies_no_attempt | test_first_draws: a_grant_whose_worker_is_never_heard_again. test_histories: a_deposed_leaders_grant. test_frames: a_draw_that_was_heard_to_start. tests/worker/seated/test_running: only_a_waiting_grant_is_denied |
| **test_whole_reports** | The scheduler sends no whole reports, and each row keeps its `uri`. tests/protocol/test_drawn: a_job_is_shown, a_resumed_job_keeps |
| **tests/worker/test_shard_functions** | |
| draws_are_told_apart; an_attempt_cleans_up; a_task_that_fails_to_load; a_score_is_read; errors_are_found; a_stopped_async_shard | tests/worker/seated/test_shard_functions, same |
| a_generator_gives_up_its_tail | There: a_stop_denies_the_rest_at_once |
| The 4 on names; a_from_job_gives_no_seed | tests/worker/test_names and tests/model/test_seeds_taken_over, same |
| **tests/harnesses** | Unchanged, but for a_killed_worker_costs_only. Its worker's unbegun grants may now be of any shard, and must be `preempted` |
| **known_issues/test_connectors**: an_lm_eval_job | Fixed, and moved to tests/harnesses/test_lm_eval |
