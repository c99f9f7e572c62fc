# Three leads on workers and connectors

An independent test of the connectors, run by a model, left these with no script. One half of the first is fixed. The rest are open, in `tests/known_issues/test_connectors.py`.

**A SIGINT to every process.** It ended rollouts' subprocesses, and 6 passes of 96 got `score_on_error`. The worker's witness knew only SIGTERM, and now knows both. None of 96 got that score. The test is `test_a_witness_tells_of_each_signal_once_and_is_replaced_if_it_is_killed`.

**A SIGTERM that reaches the subprocesses first.** With 50 ms until the worker's own, 8 of 96 got `score_on_error`. With no pause, none did.
Take an agent that kills its own subprocess, and a machine that is about to signal its worker. Until that signal, the worker sees the same in both, and the first has earned the declared score.
Holding every outcome back would only move the pause at which this begins.

**Fewer epochs of uneven clusters.** A cancelled `from_job` had a coverage of 0.38, for a true 0.43. The old job's word that a rollout is planned (entry 4251) is carried on, and nothing takes it back.
So a small cluster keeps its old size, up to the new largest, until it is complete and reported whole. That errs low. A fix needs a new kind of row, and none was tried.

**lm-eval pairs documents by number.** Two datasets of one size give the same spec, so nothing can refuse to pair or to carry on their jobs.
The cure is a fingerprint in `params`, as Inspect's jobs have. But a `from_job` must have its source's `params`, so every earlier job would then be refused. None was tried.
