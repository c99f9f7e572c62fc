# A proxy's 413 made a worker drop its scores

**Found** by an independent test of workers and clients, run by a model: `fleet-proxy-413-drops-scores`. Behind nginx, about 1,000 finished draws were run again.

**Cause.** A message's size ignored its errors' texts, and any refusal passed for the cluster's last word.

**Fix.** Errors count toward a message's size. A refusal that no node gave is no answer, so the worker keeps its scores, logs it and tries again.

**Test.** `tests/worker/test_proxied.py`.
