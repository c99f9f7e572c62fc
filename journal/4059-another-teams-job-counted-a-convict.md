# Another team's `from_job` counted a convict

Found by an independent test of the core, run by a model: `record-other-teams-from-job-counts-convict`.

**How it showed.** Team b carried on a shared job of team a. It counted the scores of a's convicted worker, and did not name it.

**Cause.** A verdict held only for the jobs that its worker could run.

**Fix.** In a `from_job`, it also holds for each report that names that worker and its team, whether the conviction comes before or after the submit. A conviction that holds only for one team's jobs still reaches no other team's.

**Test.** `tests/reducer/test_verdicts.py`.
