# A token that cannot read closed partial shards

**Found by** an independent test of the listed limits, run by a model: `listed-K43-blind-token-closes-partial-shards`.

**How it showed.** With a fleet's token, `clippool report` sent two of four epochs as whole shards, and the job was final on them.

**Cause.** With no spec, rows of single rollouts were refused only if all were of one epoch.

**Fix.** They always need `--whole-shards` then, as they do for a job with no `rollouts_per_shard`. A file of epochs 1 and 2 is the same whether or not another has 3 and 4, so only its sender can know.

**Test:** `tests/formats/test_parts.py`.
