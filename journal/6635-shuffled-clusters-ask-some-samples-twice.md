# Shuffled clusters ask some samples twice

This was found by an independent test of the clients and connectors, run by a model. It is not fixed, and has [a test](../tests/known_issues/test_live_inspect_runs.py) that is expected to fail.

**How it showed.** An Inspect task had 30 passages of four questions with ids, and shuffled its dataset with no seed, which the manual allows. On two workers with no fault, 8 and 11 passages had a wrong score, at full coverage. A resumed `run` spoiled one passage in one of two tries. With a seed, all were exact. It adds noise, and the intervals held the truth.

**Cause.** `Plan.members` lists a cluster's samples in the dataset's order, so a rollout's number means another sample in each process. The fingerprints go by id, and ignore the order.
