# A job existed after its last submit got 429

Script: `known-K7-job-exists-after-429`. Found by an independent check under overload (journal 420), run by a model.

**How it showed.** A node that was cut off answered 503, and kept its proposal. The repeat got 429 elsewhere. When the link came back, the proposal won.

**Cause.** A refusal read a quorum, and fenced nothing.

**Fix.** `protocol/refused_ids.py`: the replicas that confirm a refusal will not vote for an older proposal of that id, and a proposer that all others fence
off withdraws it. Deciding each refusal in the register was rejected: it would cost two syncs for each refused job, under overload. Answering 503 whenever a
replica is away would break the promise of a 429.

With three proposers, the model showed that a proposer must not withdraw a value that it proposed after a prepare, since that rests on its own promise.

**What was left,** until [903](903-a-429-outlasts-a-second-fault.md) and [904](904-the-sdks-429-left-a-try-behind.md). Fences are in memory, and go by wall clocks. A replica that restarts fences every id up to its peers' latest refusal. But a second
fault can still let the earlier submit through: the others lose their fences together, or one is down when the first returns, so that the value may have been chosen, or the first's clock is ahead by more than the time between the two calls. A request that is still on its way to a node cannot be
told from a repeat after `Retry-After`.

**Test.** `tests/reducer/test_refused_ids.py`, and the model's `WITHDRAW`.
