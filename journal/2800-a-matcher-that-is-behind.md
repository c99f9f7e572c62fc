# A matcher that is behind

**Problem.** [The whole lab collapsed](2501-the-whole-lab-on-many-machines.md): within two minutes, almost no rollout started.

**Cause.** The matcher read its letters in order, and answered each request with grants. A grant lapses after 1.5 s. Once letters waited longer than that, every grant was wasted, its worker asked again,
and its attempts fell silent and raised questions. Our guess had been that living workers looked silent. They did, but only as an effect.

We reproduced it in virtual time with 24 workers, by giving each grant a cost (`tests/scheduler/test_overload.py`). That takes 6 s, and we should have done it before borrowing machines three times.

| In virtual time, with a matcher that can make a grant for every other start | Slots in use | Longest wait of a letter |
|---|---|---|
| As it was | 0% | 28 s |
| It starts nothing while its letters wait over 0.3 s | 72% | 1.8 s |
| It answers requests with lots, with or without that rule | 99% | 0.5 s |

**Question for many machines.** Does that hold in the whole lab, which needs 66 cores, and what saturates next? The method is that of entry 2501. Each row is one run, on machines that differ between runs.

| Design | Draws a second | After a zone's loss | What limited it |
|---|---|---|---|
| 0.10.0 | 100 | 0 | The collapse |
| That rule, and a request is answered with lots | 4,000 | 13,000, with a matcher on a faster machine | A refused worker polls. 2,000 polls a second filled the matcher, and each got one slot at most |
| **Requests wait at their home for lots** | 14,000 to 21,000 | 8,000 | The hosts, at 0.7 to 0.95 of a core each, on older processors |

In the last design the matcher gets about 400 requests and 100 orders a second, whatever the fleet's size. It no longer gives each worker a pass: it lists the few that may have no lots.

We also considered a fixed window of open grants. It would need tuning for each machine's speed, which the wait of a letter measures directly.

## Other loops that feed themselves

None of these was measured by itself on many machines.

- **Questions.** Each job asked about each silent worker every 0.4 s, and a lost zone raises about 60,000 questions. A host now has 200 unread at most.
- **Late vouching.** A host that is behind with its quiet attempts took them for silent, and had their workers tell of them again. Its lease now grows by its own delay.
- **Leaving workers** told of every running attempt four times a second. With 4 s of notice, that was a fifth of all news in a small lab. They now do so once a second.
- **Hot hosts.** All homes sent their workers to the same first jobs, so one host got 1,600 grants a second and waited 1.8 s. Moving its jobs down their owners' queues did too little, since an owner may have no others.
  Lots are now spread over hosts, and none is lent for a host whose letters wait 50 ms.

A wrong figure: we believed that an idle reducer used 0.3 of a core on these machines. Our meter's first sample divided 45 s of work by 10. It is about 0.07.

## The first audit of a large lab

**Question.** No lab of 1,000 workers or more had been audited. At `--scale 0.4`, where the hosts have room, does a run that drains meet the targets?

It met those on truth and cost, and missed latency. In 17 of 1,119 results, 50 reruns counted without being listed, among 3.5 million rollouts. We found three causes.

| Cause | Fix |
|---|---|
| **Ours, an hour old.** A request that a host had partly refused reached the matcher as two parts with one number. The matcher took the second for a repeat, and the worker ran each assignment twice. The two runs raced | Such parts have no number, and a worker ignores an assignment that it holds |
| A new host asked about a quiet attempt that it knew only from a checkpoint. Its worker died just then, and 2 s later was not yet silent, so the matcher called it alive. The host concluded that the assignment had never arrived | A worker is alive only if it is heard 2 s after the question. A leaving worker gets the same wait |
| A slot's next draw began 1.0 to 1.3 s before its worker died, while the worker's one message was waiting for a busy host | None. It is the known limit on untold draws, and the slot's earlier draw is listed in its place |

**Latency.** A worker has one message in flight, and its answer waits for the slowest host that it names. So one busy host delayed the last score of every job. We considered answering early from the home.
The worker would then repeat its news to the very host that is behind. A job's last score now goes ahead in an *express* message, whose answer is ignored.

| `--scale 0.4`, jobs that closed in the 130 s from 20 s after the loss and gave up no draw | p50 | p90 | Audit |
|---|---|---|---|
| Before | 0.35 s | 1.18 s | 17 of 1,119 fail |
| With those fixes, express messages, and lots spread over hosts | 0.14 s | 0.55 s | 831 of 831 pass |

These are single runs on different machines and seeds, and we did not separate the two changes. Jobs that gave up a draw stayed at a median of 0.27 s.

About 1% of jobs wait 9 to 54 s by the lab's measure. Their last first draw has a finished stand-in, made because its worker lagged or it might hang, and the job waits until that draw is overdue. The measure ends the map phase at the stand-in.
Counting such a draw as given up would remove these figures. We left the measure alone, since that would flatter us and change nothing for users.

## The whole lab, audited

**Question.** What do its figures and its audit say, with a zone lost at the peak? This was `535bb083`, with a hold of 420 s and no drain. `docs/internals/lab.md` has the figures.

It ran 22,000 draws a second for 150 s. That fell to 17,500 once jobs were closing and workers were being convicted, and to about 10,000 on the six nodes that were left. All 2,023 results passed the audit.
When the run was cut short, 44 of the 2,541 last reads of open jobs got no answer. They had no time left to wait, and we did not check that this was the cause.

**What stops the rest.** The target needs 20,000 scores a second from 24 reducers, which is 1.2 ms of a core for each, with no slack. These machines take about 1.9 ms. The hosts' profile is flat:

| Work | Share |
|---|---|
| Hearing news, of which there are about three pieces for each score | 10% |
| Sweeps, mostly the comparison of workers' speeds | 8% |
| Serving workers' calls | 9% |
| Reading and writing peers' frames | 9% |
| Collecting garbage | 5% |
| Vouching for quiet attempts | 4% |
| Dealing | 3% |
| Reading large jobs again, probably after convictions | 2% |

Giving a worker only the jobs that its own home hosts would remove most frames. We did not build it: with 36 queues, a job of 4,000 rollouts would take about a minute to be dealt, instead of 2 s.
The five runs took about 65 core-hours.
