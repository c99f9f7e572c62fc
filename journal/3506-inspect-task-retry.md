# Epochs that a task's retry ran again passed for first draws

**Found** by an independent test of what the code assumes of Inspect, run by a model: `contract-inspect-task-retry`. With `task_retry_attempts=1`, a true 0.5 was given as 0.75, with an interval that missed.

**Cause.** Lost draws came from Inspect's `error_retries`, which leaves out cancellations. The rerun of the epoch that had raised was dropped.

**Fix.** A run counts each start itself, and a failed rollout opens again when Inspect retries it. Workers refuse the option, since their job retries.

**The script is wrong in one step.** It calls `run` twice, and needs the job to be open after the first call. That held only because a score was dropped. The first call now finishes the job, so the second raises `Conflict`, as the manual says. The script with `exist_ok=True` added, and no other change, passes here and fails on 0.12.0.

An independent test of this fix, run by a model, agreed on the script. It also found a sample reduced over only some of its epochs (`again-tasks-task-retry-with-reducer`). A rollout with an epoch that started, and was not heard to end, now fails and is run by the next call.

**Test.** `tests/harnesses/test_inspect_options.py`.
