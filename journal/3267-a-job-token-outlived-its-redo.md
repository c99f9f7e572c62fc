# A job token outlived its redo

Found by an independent test of the listed bugs, run by a model: `listed-K28-job-token-outlives-redo`.

**How it showed.** A sandbox whose reports were voided sent them again with the new generation, and beat the honest rerun.

**Cause.** Nothing compared a job token with the redos of its worker.

**Fix.** A token's id has the generation of its worker's last redo. The id is already in each report's provenance, so replicas refuse the reports of an older token with no new format, in closed jobs too. A check at the receiving reducer would have needed a quorum's read for each report.

**Cost.** Making tokens, and a job token's failure, each take one more read of a quorum.

**Test.** `tests/security/test_job_tokens.py`, `test_a_redo_of_its_worker_ends_a_token_and_no_later_one`.
