# A batch for many closed jobs had rivals that were not listed

**Script:** `core4-rival-resent-after-close`. **Found by** an independent test, run by a model, as a lead.

**How it showed.** One batch had a losing rival for each of 2,500 closed jobs. All were saved, but `conflicting` listed 1,073. Single rivals were listed, also after cuts and restarts.

**Cause.** A replica reads counted reports for half a second a frame, and kept the remaining rows without comparing them.

**Fix.** It has those rows sent again. A batch's time-out starts anew with each try that settles some.

**Tried.** Without the second part, that batch got 503 for as long as its sender repeated it whole.

**Cost.** It now takes 2.3 s. **Limit.** A replica that lacks a job's counted reports keeps a rival without listing it. A slow read did too, until [1523](1523-a-slow-read-hid-a-conflict.md).

**Test:** `test_every_rival_is_said_to_conflict_though_one_frame_has_no_time_to_compare_them_all`, in `tests/reducer/test_late_reports.py`.

Another lead was that a replica which missed a redo keeps the voided rival. It did not show in 72 jobs (`core4-missed-redo-keeps-rival`).
