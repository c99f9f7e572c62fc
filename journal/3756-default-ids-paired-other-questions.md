# Default ids paired other questions

Scripts: again-verdicts-inspect-disjoint-questions-paired and harness-inspect-jobs-pair-other-questions. Found by independent tests of the verdicts and of the connectors, run by a model.

Two logs of other slices of a dataset were paired, and the gate passed. So were two of the connector's jobs after a shuffle, or of two benchmarks.

**Cause.** Ids were distrusted only if a shared input had moved, since other questions look like a reworded prompt. A job had no inputs at all.

**Fix.** The words that most of a job's tasks share are its prompt. Without those, a reworded question keeps half of its words, and another does not. A job with default ids has its task's name, and hashes of its first 128 questions, in `params`. Past those, and for jobs of 0.13, two different fingerprints of as many samples are not paired.

**Tried.** Words alone paired "math 3" with "code 3", so the task's name is needed too.

**Limit.** Each assignment carries `params`, so larger shuffled jobs are refused and not paired. Their logs pair.

**Tests.** `tests/analysis/test_inspect_sides.py`.
