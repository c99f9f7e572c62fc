# lm-eval's cache gave every shard the first one's prompts

**Found** by an independent test of the connectors, run by a model: `team-lm-eval-cache-one-shard`. With `cache_requests=True`, a true 0.80 came out near 0.

**Cause.** The key of that cache leaves out the chosen documents.

**Fix.** The cache is never used. We read the other options of `evaluate` too. `log_samples=False`, `bootstrap_iters` and `limit` would have failed every shard, and now work. `samples` is refused. `fewshot_as_multiturn` was false, where a plain run has it true, so a chat model got other prompts.

**Test.** `tests/harnesses/test_lm_eval.py`.
