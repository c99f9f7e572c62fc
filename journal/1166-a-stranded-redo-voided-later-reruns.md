# A stranded redo voided a later redo's reruns

**Script:** `core3-hung-up-redo-voids-reruns`. **Found by** an independent test of [902](902-a-request-whose-caller-has-gone.md), run by a model.

**How it showed.** A redo reached only a replica that was cut off, and its caller gave up. Another redo was decided, its reruns were saved, and the job was told to close. After the heal the first redo acted.

**Cause.** A stored request waited for good.

**Fix.** A request says when its caller was last known to wait, by the shared clock. It lapses once a later one is decided, and a caller that still waits asks again.
Naming the generation was weighed and dropped: each decision would then make all other waiting redos lapse, and hundreds at once would take as many rounds.
The model needed no change, since any request there may be lost before it is decided.

**What stays.** With no later redo, a stranded one still acts, and undoes a `close` of its generation that has not ended the job. A call that got no answer may take effect, and this one voids only what its caller meant to void.

**Tests.** `test_a_redo_that_only_a_cut_replica_has_does_not_void_the_reruns_of_a_later_one` and the one after it, in `tests/reducer/test_redone_workers.py`.
