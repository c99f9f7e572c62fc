# A slow host held up its workers' other jobs

**Found** by an independent test of the scheduler under faults, run by a model.

**How it showed.** With 1.8 s of lag on one host, another job took five times as long in virtual time.

**Cause.** A worker has one message in flight, and its home answers only once all of its hosts have.

**Fix.** The home marks the orders of a host that takes 0.6 s and four times as long as most. For 10 s the worker then sends that job's news in messages of their own, which nothing waits for. Requests for work still wait for a slow host's assignments, so a job of one rollout a shard took twice as long beside one.

At first, the answer to one such message made a home expect a heartbeat while the other was still waiting, which started needless copies. A home now counts each worker's unanswered messages.

**Test.** `tests/scheduler/test_slow_host.py`, and the lost letters of `tests/scheduler/test_split.py`.
