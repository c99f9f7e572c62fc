# Only full comparisons show a win

**Problem.** Above 15 jobs, a ranking let the quick look of entry 2230 show wins. In five sweeps of 50 jobs it had 0 to 14 more than comparing every pair gives.

**Choice.** The quick look only picks pairs. A win needs a full comparison, or a chain of them. In all five sweeps that gave exactly the wins of comparing every pair.

| Pairs, CPU seconds and wins | The quick look | Chains (chosen) | Every pair |
|---|---|---|---|
| No groups | 50, 0.6, 868 | 351, 3.2, 866 | 1,225, 9.2, 866 |
| Equal, in groups | 25, 0.6, 0 | 0, 0.4, 0 | 1,225, 14.5, 0 |
| Groups | 72, 1.4, 2,743 | 828, 9.4, 2,735 | 1,225, 12.2, 2,735 |
| Missing shards | 56, 1.4, 1,409 | 527, 6.1, 1,406 | 1,225, 14.8, 1,406 |
| Liars | 79, 1.6, 2,011 | 665, 7.4, 1,997 | 1,225, 15.1, 1,997 |

**So the 2 s are missed, by more than before.** We had guessed that chains would leave 200 pairs. But a pair is compared if any of six tables needs it.
Its four inner poolings are three fifths of a pair's time. Two of those only want a skew, and are the next thing to replace.
