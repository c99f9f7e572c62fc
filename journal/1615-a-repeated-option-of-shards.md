# A repeated `--shard` kept only its last value

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-repeated-shards-option`.

**How it showed.** So did `--without-shards`, and a broken report beat its rerun.

**Cause.** They were single options, beside others that may be repeated.

**Fix.** They add up, and so does `--expect-shards`.

**Test:** `test_an_option_of_shards_may_be_repeated` in `tests/formats/test_parts.py`.
