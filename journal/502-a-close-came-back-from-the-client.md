# A client's `close` took effect twice

Script: `clients-stale-close`. Found by an independent test of the clients, run by a model.

**How it showed.** The SDK moved a `close` to another node. The first copy arrived after a `redo`, and closed the job without its reruns.

**Cause.** The request named no generation.

**Fix.** `close` and failures take a `generation`. The SDK reads the job's before a `close` ([528](528-a-retried-close-undid-a-redo.md)). For a failure, it learns it
by a dry run ([529](529-a-retried-failure-returns.md)). A request id
was the other way, but replicas would have had to store each. A request with no generation, as from the SDK of 0.5.1, is for the present one: a node
could not tell its late copy from a new call, until [902](902-a-request-whose-caller-has-gone.md). `cancel` is final, and a redo and a submit have ids, so their late copies did no harm already.

**Test.** `tests/reducer/test_generations.py` and `tests/client/test_stale_copies.py`.
