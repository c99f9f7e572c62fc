# Loads left doubts on the shared cluster

**Found by** running one case of each test that uses the shared cluster, all in one process, so that each met what all the earlier ones had left.
`test_compare_pairs_shards_and_leaves_out_a_liar` got a wide interval, and passed alone.

**Cause.** The loads of `clippool simulate` name their workers `w0`, `w1` and so on, and some of those lie. The cluster goes on doubting them, as it should: after seven loads it doubted seven.
Dozens of other tests report as `w0` to `w19`, and that one as `w1`. Whether they met a doubt depended on the load's seed, and on which process ran which test.

With `w1` doubted, its comparison had the interval ±4.5 in place of -0.05 to -0.04. The dashboard's tests and `test_honest_evaluations.py` left doubts about `w0` and `liar` too.

**Fix.** Each test of `clippool simulate` and of those evaluations, and each file of the dashboard's tests, has a cluster of its own.
