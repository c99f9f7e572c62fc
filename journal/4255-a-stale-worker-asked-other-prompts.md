# A stale worker asked other prompts

Found by an independent test of the connectors, run by a model: `clients-stale-worker-other-prompts`.

**How it showed.** A worker's samples had another `context`, which a template put in the prompt. The job was final with 0 for a true 1.

**Cause.** Only a live run had the fingerprint of pictures and of the metadata in prompts.

**Fix.** It is one of a plan's fingerprints, and one function compares them for runs and workers.

**Test.** `test_a_worker_refuses_other_prompts_and_other_added_samples`.
