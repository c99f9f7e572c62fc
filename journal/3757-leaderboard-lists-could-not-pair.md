# SWE-bench's leaderboard lists could not pair

No script. A lead from an independent test of published files, run by a model.

Two lists compared only with `--unpaired`, and one's spec refused the other.

**Cause.** A list names only what was resolved, so the reader made up every name.

**Fix.** Resolved instances keep their ids, and the others are "(unlisted)". Those all score 0, so any of them may stand for an instance that only the other side names. That gives just the pairs of the two whole reports. The spec of a list has no names, and a job that has names says which are unlisted.

**Tests.** The first three of `tests/formats/test_ordinary_files.py`.
