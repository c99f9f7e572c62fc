# Lost workers left the list early

This was found by an independent test of the dashboard, run by a model.

**How it showed.** A task's last workers, killed between jobs, vanished after 60 s and not 10 minutes.

**Cause.** Their scheduler holds the list, and retired after 60 s with no job and no frame.

**Fix.** A scheduler that has heard a worker stays until that worker is no longer listed.

**Tests.** [In virtual time](../tests/seeded/test_gone_workers.py).
