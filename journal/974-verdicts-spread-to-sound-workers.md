# A verdict on a default name banned sound workers

**Found by** an independent test of workers, run by a model: `workers3-ban-hits-named-old-workers`, `workers3-failover-bans-old-siblings` and
`workers3-second-ban-frees-renumbered-worker`.

**How it showed.** One worker of a machine was banned. Its sound neighbours were banned too once they restarted, or fell silent while the scheduler moved, and `clear` did not
free them. A repeated `ban` freed the broken one.

**Cause.** [A verdict spread](964-whose-worker.md) to each default-named process that seemed to have started on that machine afterwards.

**Fix.** The spread is undone, with the fields `host` and `started_ms`, which no release has. A verdict holds for a name, as in 0.6.0.

**Why not narrower.** Better dates would mend these three scripts. But every sound worker of the machine would still be banned at its next restart. Two histories: `HOST-2` is
banned, all workers stop, and one starts as `HOST-1`. It is the broken one, or a sound one, and its messages are the same. A broken worker under a new name is convicted again by its scores.

So the third script still fails: it expects the spread. A default name now [stays with its device](1284-a-default-name-moved.md).

**Test:** `tests/scheduler/test_identities.py`. The open bug is in `tests/known_issues/test_workers.py`.
