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

**Third question.** What do the whole lab's figures and audit say on the nearly final code, with a zone lost in a hold of ten minutes?
