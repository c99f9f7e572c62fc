# Shuffled clusters ask some samples twice

This was found by an independent test of the clients and connectors, run by a model. Its test is in `tests/formats/test_inspect_carried_on.py`.

**How it showed.** An Inspect task had 30 passages of four questions with ids, and shuffled its dataset with no seed, which the manual allows. On two workers with no fault, 8 and 11 passages had a wrong score, at full coverage. A resumed `run` spoiled one passage in one of two tries. With a seed, all were exact. It adds noise, and the intervals held the truth.

**Cause.** `Plan.members` lists a cluster's samples in the dataset's order, so a rollout's number means another sample in each process. The fingerprints go by id, and ignore the order.

**Fix.** A cluster's rollouts follow its samples' ids. A new job says so with `cluster_order` in its `params`, and an older one keeps the dataset's order, which its saved rollouts have.
