# False wins in groups, and a ranking on a busy node

**False wins are under 5%.** Among 20 equal models in five groups, one batch of 400 sweeps had a false win in 6.8% ([2942](2942-ranking-on-spare-cores.md)).
We chose 20,000 fresh sweeps in advance, with 10,000 each from the seeds 30260000 and 30270000 (`python -m benchmarks.questions 10000 400 SEED false_wins`).
They had 401 and 386, which is **3.9%, with a 95% interval of 3.7 to 4.2%**. At that rate about one batch in 200 reaches 6.8%. Nothing was changed.

**A busy node gave the wrong error.** A node ranks only on idle cores, so that no close is slowed ([2290](2290-ranking-on-the-dashboard.md)). That stays.
Work that takes 0.3 s alone had not ended after 20 s beside one spinning process. At its limit of 60 s the node answered 413, "too large", even to a small question.
It now reads from the kernel how long the child waited for a core. If that is over half of the limit, it answers 429 and says why.
