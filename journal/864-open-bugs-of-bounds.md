# Open: overload, and the largest requests

These bugs are open. Each has a test in `tests/known_issues/test_bounds.py` that is expected to fail.

**Submits with neither 201 nor 429 in a surge.** A refusal needs a quorum, so it waits in the replicas' queues, and those grow when a node dies or returns.
These runs of `simulate surge --capacity 130 --times 5 --kill --cluster-cpus 0-3` shared their cores with other work, and came before [863](863-a-fenced-submit-got-503-in-a-surge.md).

| Surge | Unanswered | Normal after | |
|---|---|---|---|
| 120 s | 4,141 of 84,240, mostly around the kill | 25 s | Not valid: a process of the load was 132% busy |
| 30 s | 323 | 3.1 s | The failed tries came at the kill and at the return |

Neither collapsed. In most failed tries no node had answered within the load's 0.9 s, and the SDK had sent the submit to every node, which adds to the queues.
A plain load that sent each submit once, 700 a second to two cores with a node killed and restarted, got only 201 and 429. The run on twelve quiet cores was not made.

Four more surges of 30 s ran in turn afterwards, under a load average of 60 to 135 on 32 cores. Release 0.5.1 left 1,769 unanswered in one, and did not end within 120 s in the other.
This release left 9,899 in one, whose load was 136% busy, and 10 in the other. So the machine's other work decided these runs, and they do not rank the releases.

**A new cluster refuses jobs that it could hold.** It goes by a fixed guess of its speed until it has been busy. A higher guess would let a slow machine accept
what it cannot finish, and no measurement at start-up was tried. The other half of that report, queues of 5 s under a load just over capacity, is from an earlier
design of admission. In the unit tests' model, 1.02 to 1.3 times capacity gave queues of at most 0.62 s. It was not run on real reducers.

**A large `from_job`** still travels in one frame ([857](857-a-large-from-job-took-gigabytes.md)), as do the reports of an accepted result in a `Promise`.
Its table is filled in one step: beside 950,000 reports with 16 metrics, small jobs took up to 2.2 s, and 4 of 853 got 503 in three runs. If its proposer dies, the next waits 0.1 s for each MB.

**Other long steps.** A batch for 50,000 unknown jobs ([859](859-looks-and-unknown-jobs-held-the-loop.md)), and the result of a job whose redos list
1,000,000 ranges ([862](862-scattered-redos-weighed-on-every-message.md)), each stop other jobs for under a second. The 150 ms of a large close were not looked at.
