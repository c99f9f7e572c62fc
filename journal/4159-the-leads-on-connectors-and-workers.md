# The leads on connectors and workers

Independent tests of 0.12, run by a model, left these with no script. A model checked each against today's code.

| Lead | Outcome | Test, or why it is none |
|---|---|---|
| An outage in a job of two shards | Fixed (3858) | `test_an_outage_costs_a_job_of_few_long_shards_no_score` |
| A shard of only `None` is run again, and its worker blamed | None | A draw with no score is lost and rerun, as the third rule says, and a broken worker may give only `None`. With 5 to 70% of such shards, every job closed with all of the others and no conviction. It ran 1.1 to 5.4 times the draws. `test_shards_that_never_have_a_score_are_given_up_and_move_no_other` |
| A limit of 1 beside an absent `task_version` | Fixed (4156) | `tests/scheduler/test_limits.py` |
| A slow worker with most of the slots is never found | None, but for one case that is open | At 20 times slow, one with 57 or 80% of the slots was found in the first job. One of 128 slots beside two of 4 is found in jobs of 136 or 200 rollouts. Of two workers, the quick one may be the broken one, so neither is slow. **Open:** if it takes 95 of each job's 100 rollouts, its own draws are the standard, and jobs take 3 to 8 times as long as without it. Testing it against the others alone was not tried, since stopping its draws could swamp them. `tests/known_issues/test_waiting_jobs.py` |
| Once found, it would be idle | Fixed | It counted its own slots as quick ones. `test_a_slow_worker_with_most_of_the_slots_is_found_and_still_helps_with_a_long_job` |
| Sound fleets name an unvouched worker | None | It showed in 1 of 200 virtual jobs and none of 571 real ones. That worker's shards took under 0.1 s, and another had no score yet, which is just how an instant, broken majority looks. The name moves no figure |
| Ctrl-C in `inspect.run` | Fixed in 0.13 | `test_ctrl_c_ends_a_run_in_progress_as_it_ends_any_program` |
| Ids that look alike share a shard | Fixed | The reader quotes them. `test_samples_whose_ids_only_look_alike_are_shards_of_their_own` |
| Clusters that span groups give no groups | None | A shard has one group. The same log gives no groups either, and a note says so |
| `fewshot_as_multiturn` | Fixed (3510) | `tests/harnesses/test_lm_eval.py` |
| lm-eval's global seeds | Fixed (3862) | `test_shards_split_even_shuffled_documents_and_pair_only_with_the_same` |
| lm-eval's model loads within a draw | Fixed (3504) | `tests/harnesses/test_lm_eval.py` |
| An lm-eval group whose tasks weigh alike (3900, UX14) | Fixed (3866) | On a real worker, tasks of 61 and 14 documents gave the harness's own 0.5088 and 0.6933, with one or four documents a shard |
| A log's last rollout waits for the log, or for a later rollout | Fixed (4150) | `tests/harnesses/test_inspect_stages.py` |
| A crashing job's trials end other jobs' rollouts | Fixed (4154) | `tests/worker/test_crashing_jobs.py` |
| A handed-back trial is a failure | Fixed | It rested its worker for up to a minute. `test_a_trial_that_is_handed_back_is_no_failure_and_comes_again_when_it_asked` |
| Stale `is_failing` flags | Fixed (3221) | `test_a_job_that_fails_everywhere_leaves_all_slots_to_the_next` |
| A local conviction for scatter is not widened | Fixed | The cross-check compares distances from the mean. `test_a_conviction_for_scatter_alone_is_widened_too` |
| A wave makes suspects | Fixed (4155) | `tests/scheduler/test_screening.py` |
| A sound worker is checked first | Fixed (4155) | The same |
| A waiting job's last scores (3900, UX1) | Fixed for faults (4157). Open for a close or a cancel | `tests/scheduler/test_handover.py`, `tests/known_issues/test_waiting_jobs.py` |
| Random preemption makes false doubts | Fixed (3517), and measured (4158) | `tests/record/test_preempted.py` |
| Jobs with goals stopped closing | None that shows | Real nodes of 0.14 ran 15 at a time on 12 workers of 48 slots, with four preempted every 10 to 35 s, on three crowded cores. All 323 closed within 44 s. With three workers a little off, of which two were convicted and one doubted, all 248 closed within 48 s |
| `task_retry_attempts` on workers | Fixed (3506) | It is refused. `tests/harnesses/test_inspect_options.py` |
| A wait for `max_sandboxes` | Fixed (3504, 4150) | It is lifted, and a sample's time starts once it has its sandbox |
| A wait for `max_subprocesses` | None | It is a wait for the machine's cores within a sample, and the manual says that it counts |
| A requeued sample is not marked | Fixed, if the log has both runs | `test_a_sample_that_was_cancelled_and_requeued_is_a_rerun` |
| A retry's last log hides cancelled epochs | No fix is possible | We ran `eval_set` on an epoch that raised and one that was cancelled. The log that it kept has the first as a retry. The second has the same fields as an epoch that had never begun. The manual now says to keep the earlier log |

The lead that stopped estimates lean to quick outcomes is on the stopping rule, and was not checked here.
