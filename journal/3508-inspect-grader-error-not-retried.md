# A grader's error was saved as no score

**Found** by an independent test of the connectors, run by a model: `team-inspect-grader-error-not-retried`. An outage of 4 s left epochs unscored for good, and the job open.

**Cause.** A worker failed a rollout only if no scorer at all had scored it.

**Fix.** It fails a rollout that an error left without one of the job's metrics, by the test that a live run uses (`Plan.is_faulty`).

An independent test of this fix, run by a model, found that failing a rollout for any lacking metric let `score_on_error` replace a first metric that had been given (`again-tasks-second-grader-zeroes-first`). So only the first metric counts.

**Test.** `tests/harnesses/test_inspect_options.py`.
