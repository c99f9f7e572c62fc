# `resend --to` brought back a sandbox that was left out

**Found by** an independent test of the SDK, run by a model: `sdk-resend-brings-back-left-out-sandbox`.

**How it showed.** With a job token, a broken sandbox's reports counted in the job that was submitted without it.

**Cause.** The node checked the name that the sender gave, and put the token's name in its place afterwards.

**Fix.** `are_left_out` checks the name that would be stored, for reports and rollouts alike.

**Test:** `tests/client/test_resend_moves.py`.
