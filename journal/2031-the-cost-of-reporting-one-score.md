# A process that reports one score: 0.1 s of CPU was not reached

**Problem.** An array job starts a process for each rollout. A trial on a heavily loaded machine measured 0.28 s of CPU for one with the SDK. The aim was 0.1.

Seconds of CPU, from 51 interleaved runs of each on a machine with a load of about 39 on 32 cores:

| Process | Median | Least |
|---|---|---|
| Python alone | 0.017 | 0.012 |
| `import asyncio, msgspec` | 0.111 | 0.075 |
| The same with `h11` | 0.115 | 0.080 |
| One report, before | 0.202 | 0.139 |
| **One report, without loading `uuid`, `multiprocessing` or our dataclasses** | 0.187 | 0.137 |
| That, with the garbage collector off | 0.177 | 0.123 |
| That, with `gc.freeze()` before the exit instead | 0.161 | 0.119 |
| That, with `os._exit` instead | 0.151 | 0.111 |

The trimmed imports were kept, and gain about 7%. They were not timed one by one, but `-X importtime` gave 4 ms for `uuid` and 5.5 for `multiprocessing`.
The report itself costs under 0.01 s: the rest is loading modules, and tearing them down.

- Freezing the collector at exit would skip the finalizers of a team's own objects, such as unflushed files. The command line does it, since it owns its process.
- Loading `h11` only behind a proxy would gain 4 to 9 ms. That import would run on the client's thread, and a fork during it could leave the child with a held module lock.
- With asyncio and msgspec alone near 0.1 s, only a client without asyncio could get there. It would need its own failover, retries and hand-over of the spool: a second sender. It was not built.

curl takes 0.009 s, so the guide recommends it for such processes.
