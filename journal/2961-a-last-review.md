# A last review of 0.11's tests and riskiest code

The reviewer wrote none of it.

## Older tests that changed since 0.10.0

None is weaker in a way that would hide a fault.

| Change | Verdict |
|---|---|
| The test of hedging says `seeded` | The assertions are the same. The old form still passes, in 67 s, since an unseeded job must wait for its first draws |
| `zone_empty_disks` and the resizing schedules | Stricter: disks are now lost during a change of replicas too |
| `recovers_no_closed_jobs` has an aim of its own | The ordinary schedules lack that aim. But its seed also runs with no bug planted, so CI would still catch that bug |
| `partition.pml` | No property was dropped. An added slot counts as having a history in `everyone_recovers`, which excuses fewer runs |
| `test_rollout_memory.py` | The old form fails, since both of its jobs now fit and neither is refused. The new one still demands a refusal, and the test of the hard limit is unchanged |
| `test_known_answers.py`, `test_bound.py`, `test_limits.py`, `test_lost_draws.py`, `test_lots.py`, `test_slow_node.py` | Tighter, or only added to. The expected failure of `test_draws.py` now passes with the same world, seed and bound |
| `simulate agents` allows more time and rollouts | Only with broken workers, which it could not have before |
| Three known issues became limits | We agree. A hash cannot tell a lost repeat from a lost report, an empty member may not vote, and two models can send the same reports after a wave. The last proves that some bias must remain, and not how much |

## A ranking could hang its program

With another thread in a matrix product, `os.fork()` never returned: OpenBLAS stops its threads before a fork. Signals are blocked there, so Ctrl-C could not have helped.
It hung at the first try. The test suite sets `OPENBLAS_NUM_THREADS=1`, which hides it. Rankings in several threads also left the filters of warnings changed.

| Option | Verdict |
|---|---|
| Fork if the other threads are waiting | One can wake between the look and the fork |
| Fresh processes | Each costs 0.45 s (entry 2942) |
| Fork only if the program has one thread besides the SDK's | Chosen. Notebooks and `AsyncClient` rank on one core. Scripts, the command and nodes still fork |

Rankings were right in a daemonic pool worker, and beside a reporter with a spool, which saved all of its 2,000 reports. SIGINT, SIGTERM and SIGKILL left no process behind.

## A returning copy hid a crash

We ran 378 schedules of six jobs with lots forced on. Up to 3% of letters were lost and as many doubled, with slow links, deaths, cuts, a ban, limits and a move.
They had 131,000 rollouts, 25,000 slots from lots and 6,900 express messages. Every job closed, and one rollout was wrong.

A copy was taken never to have arrived, and so left the checkpoint. It had run, and its news reached the next scheduler. With no known start, it counted as earlier than every listed attempt,
so the first draw's crash was not listed. It now starts no earlier than the attempts that were dealt before it. Neither lots nor express messages were the cause.
If such news comes before the checkpoint has been read, the old order still holds. No schedule showed that.

After the fix, 193 new schedules had one rollout whose second draw counted. A new host takes all that an attempt began before its first news for the old host's, so a draw that began
1.2 s after the move came ahead of a copy's that began 0.8 s earlier. By reading, neither draw's outcome enters that choice, so it was left, and the manual now says so.

## The confirmed close

On three real nodes, a report that was handed over just before `close` counted in all 27 tries: from a warm reporter, a new reporter, and a new client. The new clients got the usual wait.
By reading, the close can miss a report that is made just after it, or a distant client's first, while that is still connecting. The 120 ms would have counted both. The changelog now names both.
