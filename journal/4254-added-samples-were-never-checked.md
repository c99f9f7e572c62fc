# Added samples were never checked

Found by an independent test of the connectors, run by a model: `clients-added-samples-unchecked`.

**How it showed.** A pilot of 10 samples was carried on to 100. The right answers of the later ones were changed, and the run was resumed with no refusal. Its figure mixed both versions.

**Cause.** A `from_job` must keep its `params`, so only the pilot's fingerprints were kept. `compare` also took any two jobs with one pilot for the same questions.

**Fix.** One key of `params`, `with_added_shards`, may change in a `from_job`. It has the fingerprints of all of the new job's samples, and a resume, a worker and `compare` all read it. A workers' job gets it from `spec(old_params=...)`.

**Weighed, and not built.** A label could hold it, but labels part the jobs of a ranking. Letting a `from_job` add any key would let it add a model's option.

**Test.** `tests/harnesses/test_inspect_samples.py`.
