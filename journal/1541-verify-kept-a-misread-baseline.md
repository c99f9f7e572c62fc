# `verify` did not notice a baseline that 0.7 had misread

**Found by** an independent test of the estimator, run by a model (`numbers5-compare-keeps-old-within`), and left open in [1319](1319-compare-kept-an-old-within.md).

**How it showed.** A goal said `better` against a baseline with `equal_groups`, where the job was worse. `verify` listed nothing.

**Cause.** It read the baseline from the job's spec, which holds it as the accepting release read it.

**Fix.** The verb fetches the baseline and its reports. If today's reading is another, it takes the job's last look again with that, and lists what is not borne out as `outdated`.
That goes for a result of any version, since a job can be open across an upgrade. If the baseline cannot be read, as during an outage, the verb says so.

**Tests:** `test_verify_lists_a_verdict_that_rests_on_a_misread_baseline` and the next two in `tests/client/test_audit.py`.
