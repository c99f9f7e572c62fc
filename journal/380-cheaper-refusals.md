# Cheaper refusals, with the same promise

## The problem

At five times capacity, four submits in five are refused. A refusal asked the job's first replica, and then a second one whether the id was unused.
So it passed five queues, and took about 0.5 ms from accepted jobs ([280](280-pacing-admission.md)). A submit on its way to a replica that was killed got 503.

## What a 429 promises

That no such job exists, and that this submit will never make one. The checker and the seeded simulation hold both.

| Option | |
|---|---|
| Refuse where the submit arrives, and ask nobody, if the SDK says that it is the nonce's first try | Not built. A nonce rules out only this client's own tries. A harness that restarts and submits its open job again would get 429. Plain HTTP would gain nothing |
| Trust the first replica alone | Not built. It may have missed the job, and only a lease, so a clock, could rule that out |
| Collect the second reads into one message for each peer | Not built. With 12 reducers, a pair shares about 20 submits a second, so there is little to merge |
| **While refusing, send submits in rounds of 60 ms, and ask both replicas at once** | Chosen. One trip, and all reducers wake for it together |

Twelve otherwise idle reducers on 7 cores refused 2,000 submits a second for 8 s. One run each, on a shared host, less the idle CPU:

| | CPU for a refusal | p50 | p99 |
|---|---|---|---|
| Before | 960 µs | 1.3 ms | 7 ms |
| Both replicas at once | 987 | 1.2 | 6 |
| And rounds of 30 ms | 538 | 20 | 37 |
| **60 ms** | 493 | 36 | 70 |
| 120 ms | 494 | 70 | 216 |

The price is that in a surge every submit waits up to 60 ms, an accepted one too. Asking both at once saves no CPU, but two of the five queues.
An idle reducer pays for more wake-ups than a busy one, so the gain in a surge is smaller, and we did not measure it alone.

**A refusal is not nearly free.** With six reducers it costs 360 µs, half of it in the interpreter, and no function stands out.
At 2,500 refusals a second, twelve cores finished 565 jobs a second, where they took 650 with none refused.

## A submit in doubt is accepted

If the link to the first replica breaks after the submit was sent, that replica may hold the job and finish it when it returns. So a 429 could be false.
The next replica is now asked to take the job whatever the pace, and the bucket repays it. The limits on memory and disk still apply, and then the answer is 503.
A replica that is only silent gets no such treatment, or a slow cluster would take every job. So a paused or cut-off node still costs some 503s.

## The load

Its processes were counted from the calm rate, which is 0.8 of what a surge accepts, and its teams from the greater of two costs that add up.
Both now follow the surge. A profile showed that a worker's time goes to accepted jobs. At 5 x 615 its busiest process was 83% busy when the service kept up.
It still starves when the service collapses. A surge's progress lines now leave out refused jobs, which made every percentile infinite.
