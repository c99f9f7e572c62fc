# Small loads drew fresh seeds

**Found by** a search for tests that judge a statistic with no fixed seed.

**Cause.** Five tests of `clippool simulate` gave it no seed, and asked that its gates pass. One gate compares the error of 3 to 20 jobs with a fault-free run's, and so few can have almost none.
On 1,500 seeds, with the crashed and slow workers' shards left out, the ratio passed its limit in 0.4% of the searches for capacity, and in 0.07% of two other loads.

**Fix.** Each has a seed. They are the first that were tried. The loads and the gates are the same.

`test_a_surge_and_a_search_print_their_figures` had once failed for another reason: the whole machine stood still for 14 s. That is not mended.
