# The pause when a node is added: tried, and not shown

[Performance](../docs/performance.md) lists a job of 1.2 s while a node is added, on separate machines, against a target of 1 s. See [192](192-separate-machines.md#adding-a-node).

**Tried.** Three local nodes took 40 jobs a second for 32 s, each of 200 shards and open for 2 s, and a fourth was added after 8 s. The machine's 32 cores had a load of 80.

| Longest, in s, in three runs | Before | While and after it was added |
|---|---|---|
| Submit | 0.14, 0.17, 0.07 | 0.35, 0.57, 0.24 |
| From the last report to the result | 0.15, 0.35, 0.12 | 0.37, 0.48, 0.33 |

No call took a second. Separate machines were not at hand, so their figure stands.
