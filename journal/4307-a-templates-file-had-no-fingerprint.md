# A template's file had no fingerprint

Found by an independent test of the connectors, run by a model: `clients-resume-misses-template-file`.

**How it showed.** A run was resumed with other hints in its prompts. One version scores 1 and the other 0, and the job was final at 0.5.

**Cause.** A log has only the path of a template's file, so neither its text nor the metadata that it names was hashed. And any text that began with a slash, as a comment in C does, passed for a path.

**Fix.** `inputs` also covers the local files that solvers and scorers take as templates. A text with a space or a star is a path only if it exists. Other tasks keep their hashes.

**What failed.** Reading them with Inspect's `resource`. An independent test of this fix, run by a model, found that a solver's `url_template` was then fetched (`again-tasks-url-template-is-fetched`). So a template in a bucket still has no fingerprint.

A model that reviewed it also saw that a file which only the workers have would fail every rollout. A job whose hash has no files now passes, as those of 0.14 do (`test_a_template_that_only_the_workers_have_is_no_difference`).

**Cost.** A run of 0.14 that has a text which only begins like a path is refused when it is resumed. The error says what to pass if nothing has changed.

**Test.** `test_the_inputs_hold_a_templates_file_and_metadata_that_only_begins_like_a_path`.
