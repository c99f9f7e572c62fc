# Another task's log fitted a job by its ids

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-report-takes-other-task`.

**How it showed.** Both tasks counted their samples from 1, so the wrong log counted: 0.5 for 1.0.

**Cause.** A printed spec did not keep the task.

**Fix.** It does, where ids are numbers. It does not keep the model, since one spec is meant to serve a baseline and a candidate.

**Test:** `test_a_log_of_another_task_does_not_fit_by_its_ids` in `tests/formats/test_inspect_resumes.py`.
