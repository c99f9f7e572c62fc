# A wave cut the sound workers that took over

**Found.** Script `draws-wave-cuts-sound-workers`, from an independent test of lost draws, run by a model.

**How it showed.** After a fleet was replaced under new names, the result named the new workers, and gave about 1.0 for a true 0.5.

**Cause.** The old workers had finished only quick passes. Lost draws could explain an effect of 0.25 at most, and only if they were preemptions. The reading that believes a cut worker also kept the correction for age that was made without it. The test for false losses had a like fault: it took half of the stand-ins at most to be censored, which a wave makes untrue.

**Fix.** The limit grows with the share of draws that a worker's shards lost, for any cause, if so many losses could give its lengths. Past that, a worker that losses could explain is a doubt, and is not cut. Step 4 excuses a thinned worker, the reading gets its own correction, and false losses are judged against the other workers' stand-ins.

**What did not work.** Dropping the limit would excuse a quick worker that scores 0 in any job with slow passes and some preemption. More slack for workers that run stand-ins changed nothing: the names that were left came from the test for false losses. Raising the limit for rollouts with no lengths let broken workers count, as `again-verdicts-lost-draws-excuse-broken-workers` showed, so those keep the old one.

**Test.** `tests/pooling/test_replaced_workers.py`.
