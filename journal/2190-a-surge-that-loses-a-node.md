# A surge that loses a node

**Problem.** After [1260](1260-a-surge-collapsed-when-a-node-died.md), a node's death or return in a surge still left hundreds of submits with no answer.
The goal at five times capacity: every submit gets 201 or 429, accepted jobs keep a p99 of 1.5 s, 70% of capacity finishes, and all is normal 10 s later. **It is still missed,** by much less.

**Method.** `experiments/overload/side_by_side.py` ran three trials at once on 32 quiet virtual cores. Each had three nodes of one reducer on three cores, and 1,000 workers on seven.
Over 110 s, that cluster had a p99 of 0.82 and 0.88 s at 80 jobs a second, and did not hold 95. So capacity was taken as 80. No hold of 300 s was run.

## The parts

- **First tries.** The SDK marks a try that has no unanswered one before it. Its 429 needs no witnesses, and for the next 0.25 s such tries are refused with no message.
  The next submit tells the replica how much was refused in its name. Otherwise it would take the surge to be over.
- **Room for a loss.** In a surge, a reducer's rate is divided by 1 + 0.3 × the share of jobs that it would inherit. That is 1.15 with three nodes.
- **Shares of a turn.** A busy reducer reads 100 reporters' sockets in a turn, and pools for a sixth of the time that the rest took, or 5 ms. Before, it read all and pooled for 15 ms.
- **Patience.** On starved cores, a lagging reducer got up to 5,000 pings a second, beside 2,600 batches. Its answer to a ping now says how long to wait.
- **A donor's time** for copies is divided among the siblings that are catching up. With one reducer to a node there is one, so no trial here shows what that gains.

## What each gains

One run each, with a surge of 60 s, 1 or 2% of results audited, and pooling fixed at 5 ms. A reducer's measured speed moved by a third within runs, so small gaps mean little.

| Capacity taken as 80 | Finished | p99, s | Unanswered | Refusing until, s after |
|---|---|---|---|---|
| All parts | 87% | 1.23 | 0 | 0.9 |
| Without patience | 77% | 1.78 | 0 | 1.9 |
| Without room for a loss | 94% | 1.58 | 0 | 2.7 |
| Without the limit on sockets | 89% | 1.93 | 0 | 15.1 |

Earlier runs took capacity as 95, which was too high, and had the firm speed below. None recovered in time.

| Capacity taken as 95 | Finished | Unanswered |
|---|---|---|
| No first tries and no shares. The load was starved | 46% | 2,582 |
| First tries, and no shares | 48% | 271 |
| The same, without patience | 49% | 125 |
| The same, with patience and without room for a loss | 66% | 198 |
| First tries, and the limit on sockets | 58% | 210 |
| First tries, that limit, and 5 ms of pooling | 49% | 4 |

So first tries and short turns are what answer the submits. Patience showed no gain until turns were short.

## The goals

Three runs each of the code as it stands, with every result checked. No result was wrong, and every job that got 201 became final.

| Trial | Runs | |
|---|---|---|
| A surge of 120 s | 81, 72 and 73% finished, at p99 1.61, 2.29 and 2.00 s. Of 51,840 submits, 5, 10 and 15 had no answer in time. One was normal after 21 s, and two were still refusing jobs after 30 s | **missed** |
| `benchmarks/slow_node.py` | p99 0.025, 0.024 and 0.024 s | met |
| `benchmarks/crowd.py` | All 40,000 were saved in 78 to 82 s, after about 25,000 tries that got no answer. The other team's p99 was 0.40, 0.35 and 0.44 s | met |

The last two were also met in one run before shares and patience. The surges differ from the table's in two ways, which were not separated: the node is dead for twice as long,
and pooling has its sixth. We suspect the longer catch-up. In a profile, catching up doubled the archive's writes, from 6 to 12% of the reducers' time.
In the short surges that stopped refusing at once, "normal" was often put off to 13 s by one slow job, which by its place in the schedule had 100,000 shards.

**Cost.** `burst` had p99s of 294, 270 and 277 ms, against 488, 260 and 266 before. `staggered --slow-share 0` had 96, 86 and 87, against 134, 58 and 85. Other changes lie between those commits too.
On one commit, `burst` had 279, 294 and 245 ms with shares and patience, and 326, 274 and 244 without.
At 95 jobs a second, one hold refused 4% of its jobs, where one before shares had refused none at a p99 of 1.24 s.

## Dropped, or not built

- **A firm speed,** which counts only a third of the time lost to small messages: 86% finished at p99 1.18 s, which is no gain, and it failed eight cases of the admission model.
- **A proven speed,** under which the estimate does not fall. The first table's runs had it. Without it, 88% finished at 1.36 s, so it was dropped. It may matter after a long catch-up.
  Both are in `experiments/overload/firm_and_proven_speed.patch`.
- **Giving the room back once the node has died.** The survivors' measured speed lags, so they let in more just after the kill, and closes then queued for 4.8 s.
- **Grants of bytes between reducers, and a connection for votes,** were not built. The most rows seen in flight were 2.1 MB, under the sender's window of 4 MB.

## Two smaller causes

**The automatic fence** starts an epoch 30 s after a death, which restarts every round in flight. With turns of 2 s, a submit then took 38 s. The fence now waits up to 60 s while queues are long. A return still restarts rounds.

**Fast cores.** A new reducer guessed one speed for every machine. It now times 3 ms of Python, and scales the guess up by that. Only the admission model shows the gain, since our machines score 1.
