# One team's conviction voided another team's reports

**Found by** an independent test of workers, run by a model: `workers-conviction-hits-other-team`.

**How it showed.** Two teams each had a `worker-0`. One was convicted, and the other's job lost all 30 reports.

**Cause.** Verdicts went by the bare name.

**Fix.** A conviction records the team of the worker's token, and holds for the jobs that this team may report to. An operator's ban or `clear` is for
the name in every team.

**Test:** `tests/reducer/test_verdicts.py`.
