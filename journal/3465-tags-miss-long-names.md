# Tags missed long names

**Found.** Script `public-tags-miss-long-names`, from an independent test of public result files, run by a model.

**How it showed.** Tasks with ids of over 100 characters were left out of their tags.

**Cause.** Specs hold cut names, and tags looked up whole ones.

**Fix.** They look up both.

**Test.** `tests/analysis/test_awkward_scores.py`.
