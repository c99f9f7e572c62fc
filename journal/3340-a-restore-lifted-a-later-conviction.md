# A restore lifted a later conviction

Found by an independent test of the operator's tools, run by a model, with `operator-restore-lifts-later-conviction`.

**How it showed.** A backup had an old `clear` of a name. Restoring it freed a team's worker of that name, which the rebuilt cluster had convicted since.

**Cause.** The restore compared only rulings on the same subject, but a `clear` covers every team.

**Fix.** It first moves each later conviction of that name into the restored ruling's turn.

**Test.** `tests/backup/test_ledger_copy.py`, `test_a_restored_clear_lifts_only_earlier_convictions_of_a_teams_worker`.
