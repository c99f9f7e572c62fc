# Jobs piled up in memory behind a hung or full disk

**Found by** a model, from reading the reducer's code.

**How it showed.** In the simulation, a reducer whose disk hung held every job that the others closed, without bound.

**Cause.** It stopped voting, but still took each decision, and could neither log nor archive it.

**Fix.** It [stays out of new jobs](570-low-disk-takes-jobs.md), and copies them once its disk works.

**Test:** `tests/reducer/test_one_bad_disk.py`.
