# `resend --to` moved only the passes

**Found by** an independent test of the SDK, run by a model: `sdk-resend-moves-only-passes`.

**How it showed.** It said that it had saved 800 reports, moved 231 passes and deleted the rest, so a true 0.3 ended as 0.497.

**Cause.** It kept for the new job only what the old one called conflicting, and that depends on the score.

**Fix.** All that the spool has of the closed job goes on, failures first, unless that job calls it void. The script now moves 800 of 800 and ends at 0.289.

**Test:** `tests/client/test_resend_moves.py`.
