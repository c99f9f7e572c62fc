# A kept nonce hid a closed job

Found by an independent test of the clients, run by a model (`clients-submit-nonce-hides-closed`). After a `submit` that raised, the next
one took the closed job's id with no `Conflict`.

**Cause.** The nonce outlived its call, so the node answered 201 however long ago the job had closed.

**Fix.** Each call has its own nonce. A repeat is still safe while the job is open. The older test required the wrong answer, and was
replaced.

**Test.** `test_an_unanswered_submit_can_be_repeated_until_its_job_closes` in `tests/client/test_second_run.py`.
