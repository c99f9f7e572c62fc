# A resumed Inspect run mixed two editions of its tests

**Found by** an independent test of the connectors, run by a model (`runner-inspect-resume-mixes-tests`, `runner-inspect-worker-rereads-answers`).

**How it showed.** A scorer read each sample's tests from its metadata. The tests were mended, the run was resumed, and it was final at 0.67, where the editions give 0 and 1.
And a worker graded a second model by an answer key that had changed on disk, though it had checked the job against the first.

**Cause.** Metadata and `files` were hashed only if questions repeated. A worker makes its task again for each model, and checked only the first.

**Fix.** `contents` hashes every field of a sample that the other fingerprints leave out, with the contents of its `files`. A path counts for nothing, since it differs between machines.
It is a new key, so older jobs keep their hashes. Each task that is made again is compared with the first.

**Cost.** Metadata that differs in each process, such as a time, is now refused. The error says what to pass, and a job for workers can leave `contents` out.

**Tests.** `test_every_field_of_a_sample_is_in_a_fingerprint_but_no_path_is` and `test_a_worker_refuses_an_answer_key_that_has_changed_since_it_first_read_it`.
`test_only_the_same_run_carries_on` had required that other metadata be accepted, and now requires a refusal.
