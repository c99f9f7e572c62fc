# The old tests of the worker

New tests are in `tests/worker/seated/` unless a folder is named. [5221](5221-the-old-tests-of-policies.md) has those of parity: `test_group`, and one each of `test_machine` and `test_long_uris`.

## Kept

`test_faulty_tasks`, `test_on_cluster`, `test_rollouts_on_cluster`, `test_credentials`, `test_teams`, `test_surroundings`, `test_notices` (now with `test_witness`), `test_outside_rollouts`, `test_loading`, `test_crashing_jobs` and `client/test_proxies` keep all tests that no table here names, unchanged. These were edited:

| Test | What changed, and why |
|---|---|
| `a_worker_killed_in_its_grace_time...` | A shard's rollouts come in a random order, so it notes which the first worker ran. The assertions are the same |
| `a_sigterm_to_every_process...native_code` | `attempt` now counts each rollout's draws, so a file marks the one run that sleeps |
| `a_worker_that_was_cut_off_hands_in...` | A leader that hears nobody gives nobody up, so it waits for `workers == 0`, and not for a failure. It also asserts a single call |
| `replicas_in_two_zones...` | A report is named after the worker that lost its first draw. So it reads each rollout's worker, and counts the calls |
| `failing_shards_cost_three_attempts...` | A rollout that is given up is unscored, so the shards are `short` and not `partial`, and the job has all its shards. A score out of range costs its rollout, and not its shard. `SystemExit` is an error, and not a crash |
| `a_shard_that_fails_or_hangs_once...` | A file marks a shard's first call, whose `attempt` is not 0 if its grant was taken back |
| `the_seed_shuffles_the_shards` | The seed now fixes the order of blocks of shards, and chance that within one (`cell/decks.py`) and among grants that go together, so it sets `max_running=1` and compares blocks. **This is weaker** |
| `only_workers_of_a_jobs_task_version_run_it` | No one job can now run on all three, so it waits for them to be listed. It also waits for the leader to have the last job |
| `a_banned_worker_does_not_return...` | The first worker is stopped, where it was killed, so that it is granted nothing |
| `a_banned_worker_that_starts_first...`, `a_teams_workers_are_dealt_only...` | The posing worker sends frames (`tests/worker/by_hand.py`) |
| `what_is_loaded_is_kept...`, `a_load_goes_on_while...` | On `Tenure` and `Patience`, with the same times |

## Restated or covered

| Old test | New test, or reason |
|---|---|
| **on_cluster:** `lying_fragments_never_count...` | `fleet/test_parity::no_peer_can_forge_a_frame_or_mix_two`. A worker sends scores, and no precision to lie about: `cell/test_frames::a_score_that_does_not_fit...` |
| `bad_calls_name_their_cause` | `fleet/test_gate::a_bad_frame_is_refused...`, `cell/test_frames::a_worker_cannot_take_or_stop_the_draws_of_another` |
| **surroundings:** `every_workers_code_is_noted...` | Rows name their versions: `fleet/test_versions`, through a takeover |
| **crashing_jobs:** `such_a_job_runs_only_alone...` | `test_neighbours::a_job_that_keeps_crashing...until_it_scores` |
| **loading:** the two with a process | `test_shard_forms`, same names |
| **long_uris:** `a_tell_fits_a_small_body`; **proxied:** `long_errors_are_spread...` | Frames are cut into pieces: `client/test_proxies::a_worker_behind_nginx...`, `test_machine::ends_that_fill_several_frames_all_arrive` |
| `a_refusal_that_no_node_gave...` | `client/test_proxies`, on a socket |
| **stage_clocks** | `test_stages`, whose second case needs the clock to go on from where it stood |
| **outside_rollouts:** `an_error_that_cannot_be_logged...`, `what_is_no_score...` | `test_rollouts`, and `test_shard_forms::no_score_is_an_error...` |
| `an_async_rollout_behind_a_plain_decorator...` | `test_running::each_form_scores_stops_and_times_out[wrapped]` |
| `a_first_score_is_a_shards_last...` | `test_shard_forms`, same name |
| **slots:** all eight | `test_shard_forms` has five, and `test_rollouts` those of long errors, loading and seeds |
| **rollouts:** `runs_just_its_range` | A grant is one rollout: `test_rollouts::a_rollout_has_its_jobs_fields...` |
| `many_run_at_once...`, `a_stuck_rollout...`, `the_two_forms...` | `test_rollouts`, and `test_shard_forms::a_shard_function_takes_no_concurrency` |
| `a_stopped_rollout_cleans_up...` | `test_running::each_form_scores_stops_and_times_out` |
| **machine:** `each_draw_is_told_once...`, `no_rollout_starts_in_a_tail...` | `test_machine::what_a_worker_tells_is_true...`, and `test_shard_functions::a_generator_waits_for_each_grant...` |
| `draws_are_kept_until_saved...`, `an_assignment_that_comes_twice...`, `thousands_of_slots...`, `a_draw_is_handed_back...` | `test_machine`, under like names |
| `a_worker_with_notice...`, `a_leaving_worker_waits...` | `test_machine::a_worker_with_notice_says_so_at_once_and_waits_out_any_outage...` |
| `a_list_is_one_draw...`, `a_generator_replays...` | `test_shard_functions::any_other_way_runs_them_together...`, and `cell/test_first_draws` |
| `the_time_limit_is_for_each_rollout` | `test_shard_functions::each_rollout_of_a_generator_has_its_own_time_limit...`, `a_list_earns_no_declared_score...` |
| `a_paused_worker_times_nothing_out...`, `a_long_pause...` | The process keeps the limit: `test_neighbours::a_process_that_stood_still_times_nothing_out` |
| `a_score_does_not_wait_for_the_answer...` | No frame waits for an answer: `test_machine::a_hurried_end_and_a_denial_go_at_once` |
| **client/test_what_is_a_score:** a shard function's frame and mask | `test_shard_forms`, its first two tests |
| **Known issues:** the four of `test_seated_worker` | `test_neighbours`, where they pass. The test of cores uses 0.2 s of work for 0.3 |
| A SIGTERM that reaches a subprocess first | Its rollout sent that signal itself. `test_neighbours::a_signal_that_reaches_a_subprocess_first...` has another's, up to 1.5 s early |
| An error in a later epoch | `harnesses/test_inspect_stages::a_later_epochs_failure...`, on a real worker |
