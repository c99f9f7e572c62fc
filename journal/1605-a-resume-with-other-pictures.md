# A resumed Inspect run could mix in another run

**Found by** an independent test of the clients and connectors, run by a model: `sdk7-inspect-resume-mixes-other-run`.

**How it showed.** A run joined a job though it had other pictures, other metadata in its prompt template, another `max_retries` or `eos_token` for the task, or another `value_to_float`.

**Cause.** Pictures counted only if texts repeated. Arguments that end in `retries` or `token` were taken for operational ones. Inspect records a conversion only by its function's name.

**Fix.** Two new fingerprints, `inputs` and `options`, so that the old ones keep their values and open jobs carry on. A token of a vocabulary is a setting, also where logs are compared. So an open job with one raises `Conflict` once after the upgrade (`sdk9-upgrade-refuses-same-run`): its fingerprint cannot show which value it had. No fingerprint sees a template that is read from a file, or a change to code.

**Test:** `tests/formats/test_inspect_resumes.py`.
