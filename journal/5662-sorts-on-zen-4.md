# Sorts on Zen 4

**The problem.** In the whole lab, one line that sorts 35,000 keys took 5% of the leader, and `distinct` 3.4% more. At 440,000 keys a second that is about 100 ns a key. The same sort took 2.5 ns a key on the machine where the code was written.

**A wrong guess.** We took it for misses of the cache in the gather before it, and began to copy columns beside the seats. A profile by line gives that gather 1.3%.

The lab's machine was a Zen 4, and the other a Zen 5. numpy picks its AVX-512 sort on both.

| ns an item, for 40,000, on Zen 4 with numpy 2.4 | AVX-512 | AVX2 |
|---|---|---|
| `sort`, 32 bits | 31 | 5.5 |
| `sort`, 64 bits | 51 | 11.5 |
| `argsort`, 64 bits | 68 | 27.5 |

| Option | Why not |
|---|---|
| Replace each sort | There are dozens, in the leader, the replicas and the estimator |
| Turn AVX-512 off everywhere | Other processors run it well |
| **A node turns it off for its reducers on that family** | Chosen. No result's bits depend on it, which a test already checks |

Commands and the SDK keep numpy's own choice. `NPY_DISABLE_CPU_FEATURES` in a node's environment overrides ours.
