# A pull passed for a rollout's file, and a rollout's file for a leftover

**Found by** an independent test of workers, run by a model (`runner-deploy-during-rollout-changes-code`, `runner-agents-file-graded-as-at-start`).

**How it showed.** After a pull during a rollout, a worker graded with the new code under its old version. And an answer that was copied into place with its old time was graded as the file that had been there at the start.

**Cause.** A file was the rollout's if it was newer than the rollout.

**Fix.** The process [watches its own writes](6210-a-version-is-all-of-a-projects-files.md).

**Tests.** `test_a_pull_during_a_rollout_changes_no_code_however_it_is_loaded` and `test_an_answer_that_is_copied_over_a_leftover_is_graded_though_its_time_is_old`.
