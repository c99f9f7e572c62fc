# A quarter of the lab on nine nodes

**Question.** The lab had run only on three reducers that shared their cores. What does a draw cost on many reducers, and what did the changes of 2330 and 2331 gain there?

Commits `9db4261f` (before) and `b6abf18f` (after) took turns on 32 cores, each on a new seed:

```sh
clippool simulate lab --scale 0.25 --hold-s 25 --drain-s 0 --nodes 9 --reducers 2 --cluster-cpus 0-17
```

| Turn | Cores' wait for the host, s | Reducers' cores at about 6,000 draws a second | Busiest reducer after the zone's loss | Scores a second in the hold, of 5,000 | Running, of 100,000 |
|---|---|---|---|---|---|
| Before | 355 | 11.3 | 1.00 | 4,172 | 81,243 |
| After | 53 | 9.4 | 1.05 | 4,508 | 85,368 |
| Before | 90 | 11.3 | 1.05 | 4,389 | 83,486 |
| After | 46 | 9.9 | 0.95 | 5,263 | 98,133 |
| Before | 1 | 9.2 | 1.04 | 4,771 | 90,414 |
| After | 0 | 8.5 | 0.69 | 5,242 | 97,821 |

The runs were too short for any job to end, so they say nothing about latency or truth.

- A core handles 620 to 710 draws a second. The whole lab would need 28 to 32 cores, and has 24 once a zone is lost. The cost of a draw must about halve.
- After the zone's loss, one reducer filled its core in five runs of six, and the rate then fell in four. It is probably the task's one matcher, but none was profiled.
