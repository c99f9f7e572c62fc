# A stale worker asked other prompts

Found by an independent test of the connectors, run by a model: `clients-stale-worker-other-prompts`.

**How it showed.** A worker's samples had another `context`, which a template put in the prompt. The job was final with 0 for a true 1.

**Cause.** Only a live run had the fingerprint of pictures and of the metadata in prompts.

**Fix.** It is one of a plan's fingerprints, and one function compares them for runs and workers.

**Test.** `test_a_worker_refuses_other_prompts_and_other_added_samples`.

**Cost.** A workers' job of 0.14 has other `params`, so its `from_job` is refused unless `spec` gets `old_params`. An independent test of this fix, run by a model, showed that (`again-tasks-old-job-takes-no-more-epochs`). It is an upgrade step, since letting a `from_job` add or change keys would let other programs change their models unnoticed.
